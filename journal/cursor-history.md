# A cursor identifies the history that it counts

**Problem.** A cursor was one entry count per currency. In a new cluster, or after all nodes had returned to copied directories, it was
refused while the account was shorter, and skipped credits once it had grown. A model found it from public reports of other systems.

| option | why not |
|---|---|
| The cluster id alone | Copied directories keep it |
| The hash of the block that the feed has read | It refuses a cursor whose entries have survived the rollback, and nodes prune old headers |
| A running hash per account in the ledger | It costs every transfer, and the state has only the newest value |
| An era number alone | Nobody starts an era when directories are copied back |

**Decision.** A position has three hashes of 4 bytes: of the account, of the balance, and of its entry with the block's height and time. They guard
against accidents, since f+1 nodes vouch for the entries. Separate hashes let the error name its cause, and keep a check where the entry is
pruned: a quiet account's cursor must go on working, and the next entry still shows the balance. An era leaves the cluster id and the
surviving entries as they are, so it needs no new form. Its rolled-back cursors fail with the same `rolled_back`.

A check only at the start was not enough: a gateway's feed runs through a restore of the cluster. So each page of a feed starts one entry early,
which costs no query.

A statement's `after` has the same fault, but it is a documented number. JSON pages gain a `cursor`, and statements accept one. Time bounds
need none, since pins are rolled back with the entries.

**Limits.** A cursor of an earlier release cannot be checked, and gains its hashes with the next event. If the nodes have pruned the entry
at a cursor's sequence number, a rollback that leads to the same balance there is missed.

**Cost.** 25 more characters per currency, and one query per currency when a feed starts. `account watch` printed 200,000 credits in
0.94 to 1.33 s before and 1.15 to 1.41 s after (3 alternating runs, 4 cores of a shared host).

**Tests.** `cursors::*` in `dimora-client` and in `dimora`, and `stored_cursor_keeps_its_checks`.
