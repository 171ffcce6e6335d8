# Files that are deleted or replaced under a running node

**Problem.** A deleted file stays usable through its handle, so the node noticed nothing until its next start. Two fixes
had covered the id log alone, at checkpoints (`bugs/deleted-id-log.md`, `bugs/id-log-replaced-by-copy.md`). Still open were
a crash before that checkpoint, a history run, which the scrub read through its handle and so found intact, and every
other kind: the journal, the active segment, id runs, the checkpoint and the identity.

**Options.**

| option | verdict |
|---|---|
| The scrub opens each file by name | It notices within a pass, which is an hour apart and takes days on a large log. It then needs a rebuild from block 1 for data that the process still holds |
| A check and a copy in each owner of a file | Six owners on four threads, each with its own swap of handles |
| A second hard link per file | It survives a crash at once, but `rm ids-*` or `rm *` takes both, and tools count the space twice |
| Link the open inode again | Linux refuses `linkat` for an inode without links |
| inotify | Linux only, and the simulated disk could not run it |
| **One wrapper of `Disk`** | chosen |

**Design.** `RestoringDisk` sees every open, rename and removal of the store, so it knows which file each name should
be. A check compares device and inode numbers, where the earlier fix compared sizes and so missed a replacement of
equal length. It copies a lost file from its handle while writes to that file wait, and moves every handle to the copy.
Opening a lost name returns the open file, so a replacement is never read. The few files with fixed names stay open
for this purpose.

**What went wrong in the design.**
- Without a lock across each operation on a name, a reader can open a segment, the retention remove it, and the reader
  then register it, so the check would bring back a pruned segment. `the_renames_and_removals_of_the_store_itself_are_no_loss`
  runs checks beside real threads. A removal holds the file open until the lock is released, since freeing its blocks is the slow part.
- A rename first checked its source, which could be deleted right after that. `files_are_restored_while_the_store_writes_them` met this on a busy
  host, as a failed replacement of the journal. A rename that finds no source now restores it and repeats.
- One shared descriptor for the copy would let one thread consume the writeback error of another. Each handle gets its own.

**Cost.** One `fstat` per open, one more open per rename and removal, a shared lock per read and write, and per second one
listing and one open of each open file.

**Left.** A crash within a second of the deletion loses the file, like any damage; a page file then comes from a peer (`page-repair.md`). Copying onto a file keeps its inode,
and is damage too.

## Assumptions of `FileDisk`

| assumption | finding | change |
|---|---|---|
| Listing a deleted directory fails | rustix returns no entry | an empty listing of a directory without links is `NotFound` |
| A new descriptor sees an earlier writeback error | not once another has reported it | four descriptors are opened at the start, and the first error is final. One descriptor under a mutex would make the journal's sync wait for a checkpoint's |
| Root may change an owner | not without `CAP_CHOWN`, or for an unmapped id | the file stays with root, with one warning |
| A directory follows a remount | its descriptor stays on the old mount | documented. Following the path could write into an empty mount point |
