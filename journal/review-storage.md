# Review of the ways into storage

An independent reading of restores, backups, repairs, archives and the directory's identity. Tests are in
`crates/dimora-storage/tests/storage` unless another crate is named.

## Faults

| suspicion | trial | control | fix |
|---|---|---|---|
| A restore checks history pointers in the copy's log, and the node resolves them in the rewritten one. No digest covers a block's request counts or a batch's request table, so the two can differ | three snapshots with a redirected table entry, and 56 single-byte changes of `history`: the restored nodes served 30 entries with another payer, id, amount and reference | the same changes with genuine tables: none | restore and verification compare the index with the batches (`request_index.rs`) |
| An archive's identity holds the same signature as the data directory's, and archives go to other owners | a foreign directory with that signature was used unchecked | the data directory's signature still counts | the signature covers the purpose |
| A start with a key that only an unproven update names is refused after it has signed the identity | the old key and cluster file were then refused too | a listed new key still locks them out | only a key that the cluster file or the ledger lists signs |
| A repeated snapshot copies the id log unchecked | one flipped bit in the source replaced the intact copy, and the command succeeded | a backup from block 1 still succeeds and restores | new files are checked against the checkpoint's digests |
| The format 1 journal of a recovering node holds only its peers' statements | the released binary ran 14 s on an empty disk without a quorum; the new one refused that directory as node 1's | directories of voting nodes start, and swapped ones are refused | such a journal excludes no node (`journal_writers.rs` in the node) |
| A repair moved a peer that lacked a block to the end of the order | by reading: two correct peers that each lack another block always lead to the hostile one | | the supplier moves to the front, and a failed round shuffles the order (`peer_source.rs` in the node) |
| Reaching a certified state does not prove the checkpoint. Once id records have expired, a forged one can swap two equal transfers and converge. Entries of rule version 1 have no running hash, and a certificate under a revoked key was kept if it matched that execution | by reading; the test checks the rule and builds no converging checkpoint | execution from block 1 keeps both | neither is kept until a certificate has proved the state |
| A restore used the cluster file as it was, although the nodes knew a revocation | by reading | the test restores with the genesis file and with the current one | it asks for updates first |
| The JSON of `verify ledger` counted uncertified blocks beside `is_valid` | documented behaviour | | they count only in `uncertified_*` |

## Refuted

- A power loss at every operation of the format 1 migration keeps the votes, the height and the history.
- A running executor that meets a damaged id log and then a damaged block waits, and resumes after the repair.
  The simulator's "execution waits for block" was its driver taking that wait for a failure.
- By reading: names in a manifest or commit record reach only listed files; a batch's digest covers its requests'
  signatures; a restore checks id pages against the state hash and builds its own index, so no copy drops an id.

## Limits that remain

- **Files written over a directory that keeps its identity.** An overwrite in place keeps every attribute that
  survives a crash. Only a keyed tag on every record would tell it from the node's own write. A tag on the
  checkpoint alone would not, since history points into segments. Keyed salts fail too: backups publish them.
- **A forged format 1 directory with a journal.** That format holds nothing secret, and an honest one may have a
  checkpoint above its last certificate. Only a replay from block 1 could check the state, which takes days
  and which a pruned log cannot do.
- **A format 1 journal that ends at a checkpoint** has the same form on every node. Treating it as lost would
  stall a cluster in which f+1 end that way. The first start binds it, so a swap cannot be followed by a swap back.
- **History of rule version 1 on a restored pruning node** is never served. Matching it needs a query between nodes.
