# Layers of the store, and an archive that hangs

**Problem.** Counted by `use` paths followed through re-exports, 62 files of the crate were in one import cycle, even after the
file names had moved to `layout.rs`. `ReadableState` had 16 public fields under one mutex. One struct ran eight tasks on one thread, so
an archive that hung stopped the scrub, the repairs and SIGTERM (`bugs/hung-archive-blocks-maintenance.md`).

**Cycles.** Two edges held nearly all of it together: the lowest error type named `VerifyError` in the verifier's main file, and the
options named `Owner` in the file that inspects directories. With those, the space check and the backup's options in files of their own, and the
parts below, the largest cycle has 4 files.

**State.** The mutex covered four things that never change together: the history, known damage, retention and the durable checkpoint.
Only the replacement of the history needed a lock across two fields, and `HistoryStore` now owns that step.

**The archive.**

| option | verdict |
|---|---|
| Only a thread for the archiver | Not enough. The scrub, repairs, statements, the block server and even a checkpoint's headers read the archive, and the archive's list took a file's metadata under the log's lock |
| A timeout on every call | A slow archive, such as one that uploads a file at each sync, would never take a segment |
| One lock between the archiver and repairs | A hung archiver would hold it |
| **A thread for the archiver, whose calls wait until the stop; 10 s for all other calls; a claim per segment** | chosen |

A call that has timed out may still take effect, so no other starts until it has returned. That also bounds the blocked threads.

**Why the earlier attempt did not end on SIGTERM, probably.** An exit closes every file, and a close on FUSE waits for the server even after SIGKILL.
We saw that with a paused server that implements `flush`, and not with bindfs. The node kept the last eight segments
open, so it now closes idle archived ones. With a file in use at the moment of the hang, the kernel still holds the process.

**Measured** on four local nodes with the archive on a paused bindfs mount: payments went on, an idle node reported `stalled_archive` after 17 s,
it resumed by itself, and SIGTERM ended it in 1.2 s.
