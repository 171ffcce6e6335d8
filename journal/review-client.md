# Review of clients, offline verifiers and the bank service

The review read each way into a client or an offline verifier, and tried what it suspected on loopback clusters of 4 nodes.

| suspicion | test and control | result |
|---|---|---|
| A cluster that replaced most first keys cannot prove its old updates | The format 1 release replaced and revoked all 4 keys, and this one took over its data. Without a digest `verify ledger` and `verify receipt` failed; with it both passed, a restored node voted and a payment settled. Kept as `unproven_updates::a_cluster_without_its_first_keys_*` | fixed |
| An auditor has an old cluster file and no nodes | `unproven_updates::an_auditor_*`, with and without the digest, and with a truncated file | fixed. One signature under an unproven key used to make a genuine ledger invalid. The first fix let a restore cut the blocks that need such a key, with only a warning; it now refuses |
| A revoked key alone proves stored evidence | `format_1::a_revoked_key_alone_*` signs a complaint of 60 s with the revoked key, which the signature check accepts. The control is the genuine file | fixed |
| An entry node withholds updates from single commands | `cluster_file::an_entry_node_cannot_withhold_*`. Before the fix the file got the update through a correct entry node, and stayed old through the hostile one | fixed in the CLI and the gateway |
| One unregistered key grows the debt that all of them share | `fair_shares::reconnecting_does_not_grow_*`: 500 connections left 11.7 MB used, against a bound of 4.3 MB now | fixed. The first version of the test read the members' gauge and could not fail; its control run showed that |
| A statement by date fails somewhere between the search and the file | `pruned_statements::*`: pages, camt.053 and the gateway, for empty and non-empty periods. The control is a period that starts in the pruned part | refuted |
| A node signs again a header that it has not confirmed | read only: a certificate enters the log after the node's own execution matched it, or in a restore under unrevoked keys | refuted |
| An old receipt answers a new call | read only: each call has a nonce, and the cache of recent receipts is keyed by the request's digest | refuted |

## Where the acceptance lives

| option | why not |
|---|---|
| a field in the cluster file | whoever forges the file sets the field, and the cluster id still matches |
| a file beside the cluster file | a node that shares the path would stop signing receipts for the old updates, because its owner once ran an offline check |
| **an option, a variable and a key of `node.toml`** | the setting stays for good, but each party chooses it and no file can |

The digest ends at the last update without a receipt, so it survives later updates.

## Evidence

Counting only the unrevoked signatures would reject most genuine evidence from before a revocation: it has exactly 2f+1 complaints, and they cannot be signed again. The ledger holds the item, so f+1 nodes confirm it instead. An auditor without nodes gets `revoked_key`.

## Withheld updates

The entry node is a hash of the bank's key, so a hostile one was the only node that a bank's single commands ever heard. With one stolen key it could have forged that bank's receipts for as long as the file stayed old. Asking all nodes first costs each command a handshake and a query to the slowest of 2f+1 nodes, and the connect timeout if the bank's network drops packets to more than f. That was not measured.

## Open

- [The second review](review-client-2.md) settles short library programs, and two provable lists on a pruned ledger.
- f+1 former node keys and m former operator keys of one period can fork a file from that period. Only the digest of `cluster show` reveals it.
