# A copy is as untrusted as a peer

## Problem

A restore was a file copy after `verify ledger`, and verification checked consistency and not agreement.
With one hostile owner of four, each of these was reproduced on real processes:

- 20,000 blocks that only the hostile node had signed were "valid". The restored node took their digests as
  certified, and a transfer signed with zeros emptied an account.
- A snapshot with another node table was "valid" with a note. The node did not halt as the note promised,
  because it checked the next certificate against the forged table.
- An altered reference in the checkpoint's history was served by the restored node, which made f+1 pages.
- An interrupted backup was "valid", with 802,000 of 3,200,001 transfers.

## Decision

The restore writes a new directory from what one certificate covers, and copies nothing else but the id
pages, which the state hash covers. Blocks are written in the compact form, which has no field that a digest
does not cover, so there is no list of fields to normalise.

| question | options | chosen |
|---|---|---|
| where execution starts | always the checkpoint; always block 1 | block 1 if the copy has it, since the old restore replayed that far to verify. It then needs no trust in any derived file. `--skip-verification` starts at the checkpoint, because a year of blocks takes days |
| a copy's history | drop it; match it with f+1 peers; check the running hash | the running hash, from the newest chunk backwards, so the check stops by itself at the first pruned block. Dropping it would lose all history of a cluster that prunes as its disks are replaced. Matching needs a peer protocol that does not exist, so history from before the hash is only rebuilt from the log |
| a copy's evidence | keep what verifies | dropped. A primary can offer its own valid resignation in place of the evidence against it |
| a copy put in place by hand | refuse; restore in place | in place. A format 1 node that has lost its journal looks the same, and its start needed no manual step |
| certificates under a revoked key | drop; keep | kept only if the restore's own execution from a proved state gave that header. Nodes sign stored headers again for old receipts, so a forged one would become a genuine receipt |

## Telling a copy from the node's own directory

The first idea was "no journal, so a copy". A hostile owner just adds a journal, and the victim's statements
are public. The identity therefore needs a proof that nobody else can make. A signature is one, but the
restore command has no key, and a restored directory would be executed twice. The inode number and birth
time of the identity file are the second: no copy tool sets them. They do not survive a move to another disk,
and the signature does, so either counts.

Two copies of the identity were not enough. The simulator flips up to dozens of bits in a directory of about
eight files, and three of its quick seeds hit both. The node then took its own directory for a copy and refused
it as damaged. Ed25519 signatures are deterministic, so the node now accepts a damaged file that still has more
than half of the bytes of its own signature.

A format 1 journal names no writer. Its checkpoint lists all nodes' statements in ascending order and only the
writer's are appended, so any statement out of that order names it. A journal that ends right at a checkpoint
names nobody, and is accepted for any node.

An archive can be terabytes and outlives its data directory. Checking its chain at every scrub would cost CPU
for ever and leave it trusted until then. The data directory lists the archived files instead, and any other is
just a repair source.

## Backups

A file-by-file update would break the only backup while the next one runs. New files are staged under a prefix
and count from one commit record; readers resolve the staged names, so the backup is whole even if nobody runs
the command again. The restore uses the same mechanism. Files without a name (`O_TMPFILE`) would leave nothing
after SIGKILL, but need one descriptor per segment, 8,000 per terabyte.

A fixed reserve of 15% on the node's own disk would refuse a 1 MB backup on any developer's full disk. The reserve
is the ledger's size plus 256 MiB, up to 15%.
