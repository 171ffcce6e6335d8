# Second review of the ways into storage

It settles what `review-storage.md` and `review-procedures.md` left open, and reads restores, repairs and
backups again. Tests are in `crates/dimora-storage/tests/storage` unless another crate is named.

## Renewal without a stored certificate

A node signed an old header again only from that block's certificate, and a stop between a block and its
certificate lost it for good: 145 of 600 blocks could not be renewed after a run with kills.

| option | verdict |
|---|---|
| fetch the missing certificates | after a power loss no node may have one, and after a revocation those of the peers no longer count, which is when renewals are needed |
| sign the header that the bank presents, if its old signatures verify | a revoked key would be a trust anchor |
| store every header | 112 bytes per block, 1 GB a day at 100 blocks/s, nearly all of it a copy of the certificates |
| **store the headers of blocks without a durable certificate, before each checkpoint** | chosen |

The last blocks before any checkpoint still wait for their certificates, so a file per checkpoint would never
be empty. A file covers 4,096 heights instead, and the next checkpoint filters it again and removes it once it
is empty. A restore keeps a header only from a proved state, because a forged checkpoint can converge on the
genuine state through other outcomes. The history's rebuild supplies the headers of blocks that were fetched
after a snapshot, and replaces a damaged file.

`headers::*` tests a power loss at every operation, a forged file in a copy, and a damaged file. The procedure
tests of the CLI now have every receipt's header signed again.

## Other suspicions

| suspicion | trial | control | result |
|---|---|---|---|
| a start with a key that only the ledger refuses has migrated, restored or created the directory | `owner_key::*`; `node_replacement` in the CLI | a logged key change that succeeds lets the new key start | fixed: the key is checked against the checkpoint first. A key command after the checkpoint is executed in a scratch directory, since only execution shows whether it succeeds. A node that executes the replacement of its key writes a checkpoint, so an ordinary start need not read the log twice |
| a repeated backup of a pruned log replaces intact history | `backup::a_damaged_history_*`: a damaged run, a run that the node has dropped, and both copies of `history` | the same source without damage; a new directory; a backup from block 1 | fixed: it is refused. Keeping the earlier history would not help, since a restore follows the running hashes back from the newest entry |
| a backup from block 1 takes a damaged run and then fails `verify ledger` | the same test | | fixed: it leaves the history out |
| the same for a damaged id log or evidence file, after which `--skip-verification` failed too | `backup::a_damaged_id_log_*` | | fixed: it leaves out that evidence, or the checkpoint with its id log |
| a repair drops intact certificates: those of the previous segment's last blocks, and those of the blocks that it fetches | `headers::a_repair_keeps_*`, with a peer that has none | | fixed. It was a second cause of failed renewals |
| `staged-*` files stay after SIGKILL | `backup::a_backup_that_is_killed_*`, `a_start_removes_*` | | the next backup or restore removed them already, and now a start does too. Unnamed files would leave nothing, but need a descriptor for each of thousands of segments, and NFS has none |

Refuted by reading: a header that a node derived from a forged block is not signed, since renewal waits for a
commit certificate and compares the header with the logged block; a repair from a hostile peer cannot end in
the next segment's parent; a repeated backup from another node's directory stays one chain.

## Why the checkpoint is not signed

A signature on the checkpoint would make a forger leave that file out. Forged segments below it would still
change what history pointers resolve to, and a forged id run would still hide an id, so the node would still count
as hostile. A restore also runs without the key. Closing the case takes a keyed tag on every record, on the
hot path. The threat model states the limit instead.

## Limits that remain

- Blocks that `96ac404` executed without storing a certificate have no header until a restore from block 1.
  Neither has a block whose own certificate record is damaged, or lost with its segment and not supplied by the peer.
- A checkpoint that finds its file of headers damaged replaces it. If the node restarts before the rebuild ends,
  the other headers of that file stay lost.
- A start recovers the directory before it refuses the key if the checkpoint or the log is damaged, or after a
  kill between the key's replacement and its checkpoint. A refused start can create an empty directory.
