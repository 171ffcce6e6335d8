# Review of the carried journal and the saved headers

One suspicion was run, with a control. The others were decided by reading.

## A false header from a certificate that the node has not executed: confirmed, open

`Reader::read_header` prefers the stored certificate, and a renewal signs its header. A repair stores a
peer's certificate without executing the block, if f+1 keys that the node then counts have signed it.

The trial removed the first segment of 12 blocks, repaired it from a source that certified each genuine block
with another state hash, and opened the store with a cluster file that revokes one of the signers.

| source | the certificate verifies after the revocation | `read_header` of block 1 |
|---|---|---|
| genuine headers (control) | no | genuine |
| false headers | no | false |

So f hostile nodes and one stolen key get a signature under a current key, which makes f+1. That breaks T2. By
reading, an adopted archive and the blocks before a restore's checkpoint have the same fault.

| option | why it is not enough |
|---|---|
| verify the certificate before signing | renewal exists for the certificates that fail this check |
| store no certificate from a repair | it leaves the restore open, and catch-up from such a node needs certificates |
| record the heights whose certificate no execution has confirmed, and sign those only after an execution from block 1 | it closes the fault, but needs a new file, and a pruning node can then renew none of them |

The last is the intended fix. Until then the threat model states the limit and the remedy.

## The saved headers: no fault found

Only the executor of the node's own state, a rebuild from block 1 and a restore from a proved state add one. A
copy's files are set aside. A header must match the digest of the block in the log, and its height must be agreed.

## The carried journal

| suspicion | result |
|---|---|
| it contradicts a vote or an ack | no: the journal is ahead of the new log, which recovery treats as damage to the log. The node starts a new epoch of its lane |
| it acks batches that it lacks | it repeats its last journaled statement, and extends an ack only once it has written the batches again or they are certified |
| the marker stood for a true loss | the command tests the marker. Once the node has removed it, the journal holds `DataLost` or the floors. The guide wrongly said that the command always fails then |
| an old journal | the probe finds it, like any old disk. One that no reachable peer can see counts among the f faults |
| another node's journal | the start is refused if the journal names its writer. One that ends at a consensus checkpoint does not, and only the probe remains |
| the blocks after the backup are lost | **confirmed in the guide.** It deleted `data.old` once the node votes, and with its journal the node votes before it has caught up. If the other holders were restored too, that was the only copy (P1). The guide now waits for a settled transfer and an equal height |

No simulator run covers a restore that keeps the journal.
