# Updates of the cluster file

## Problem

An update was a command with the operators' signatures, and a member got it as a new file. Four faults followed, each seen on a 4-node cluster:

- A command that was signed and then cancelled loaded as an update, and a payment to "Gamma" went to Beta.
- One hostile operator and one removed operator's key made a file with other node keys.
- `admin submit` with a file that was one command old wrote a file with a gap, which accepted a revoked key again.
- After a revocation, banks with the old file refused every receipt that held the new key.

So an update needs a proof that it was executed and that none is missing before it, and members need to get it without a step. The hard part is the existing ledgers: they keep only each command's digest, and their blocks may be pruned.

## Options

Only the last was built. The others failed on paper.

| option | why not |
|---|---|
| the command's own block receipt, with a new outcome that names the previous update | old commands have the old outcome, which names nothing, and their Merkle paths are gone with the pruned blocks. They would need a second mechanism |
| f+1 nodes sign a snapshot of the members at the upgrade | it drops the operators' signatures, so one hostile node and one revoked key could take over a stale client |
| chain the digests of the members, and not of the commands | a suspension and its resumption cancel out, so a file could lack both |
| a cumulative hash over all commands | two groups of nodes that recover different lists from old files, which differ by such a pair, would never agree again |
| **f+1 nodes sign (previous command, command, height) outside agreement** | one mechanism for old and new commands, with no change to the ledger's state |

A node takes a command from its blocks, its cluster file, a peer or a repeated submission, and checks it against the digest in its ledger. It signs a list only if applying it gives exactly the ledger's members. That test replaces knowledge that a pruned node lacks: whether command 7 was a funding or a revocation.

## Updates without receipts

The first plan ignored them. That is a downgrade: a file that lists a revocation would trust the stolen key again until the receipts arrive. They now grant nothing and still revoke. For the same reason, a key that such an update replaces does not count in the receipts that extend the file, or its thief could skip that update.

## Push, not fetch on failure

Fetching when a receipt fails to verify costs a round trip while the receipt waits, and never teaches a client about a revocation, since the thief's receipts do verify. A client now names its last update as its first message, and the node sends later ones before anything else. A server with an unknown key is asked for updates only, which lets a file that is older than every key catch up.

## Measurement

`benchmarks/key_change.py` has 6 gateways pay 50 times per second each, with their own files and no step, while a key and an address change. The table has the longest wait in ms, the errors and the duplicates of three runs. The machine had 32 cores at a load average of 75 to 93, the old binary was a release build and the new one a development build, and each pair ran at the same time. So the small figures are mostly noise.

| phase | before | after |
|---|---|---|
| steady | 137, 44, 55 | 127, 58, 62 |
| `set-node-key` | 161, 67, 55; 1, 0, 1 duplicates | 196, 61, 54 |
| `revoke-node-key` | 8,111, 10,882, 8,926; 386, 259, 208 errors; 235, 482, 320 duplicates | 64, 88, 302 |
| the worst later phase | 10,075, 10,219, 9,642 | 63, 118, 295 |
| errors and duplicates in all phases | | 0 |

The wrong guess was that the updates would suffice. The first run with them still had one duplicate, at `set-node-key`: the node stopped with a request that it had ordered, and the resend was ordered again. Draining the node cannot work, because its peers cut it off at the same block. Nodes now answer a resend from the receipts of the last 2 s. That is safe only since each call has its own nonce.

## Addresses

Two mistyped addresses stopped a 4-node ledger for good, because the correction needed the lost quorum. Checking the address before sending cannot work, since the node moves only afterwards. Keys are pinned, so every former address is dialled too, 250 ms apart, and a working link is kept. Clients do the same: with every address mistyped the operators could otherwise not submit the correction.

## What is open

- Old updates need f+1 nodes that still have their first key. Accepting them on the operators' word would bring back the forged file.
- A client that reaches only a hostile node does not learn of a revocation.
- Loading a file checks m + f + 1 or more signatures per update, one by one. With 2,400 registrations after genesis that is about 17,000 (computed).
