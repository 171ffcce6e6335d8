# The log that is kept for a slow peer fills the disk

**Found by** a model that let one of four pruning nodes run for 0.1 s in every 4 s, on disks of 150 MiB.

**Symptom.** A healthy node exited with a full disk in two of two runs, and the ledger stalled.

**Cause.** The optional hold ended at the same reserve of 15% as the required waits. A checkpoint or a merge can take more before the pruner deletes a segment.

**Fix.** A node keeps segments for a peer only while the free space is at least the size of all its files, which bounds any rewrite. In two runs no node exits, and the peaks are 78% and then 96 to 98%, against 76 to 78% and 96 to 97% without the hold.

**Cost.** On a fuller disk a lagging peer needs a snapshot as early as before the hold existed. While a peer lags and under half of the disk is free, the pruner measures the files.

**Test.** `node_keeps_no_log_for_a_lagging_peer_unless_its_files_fit_twice`.
