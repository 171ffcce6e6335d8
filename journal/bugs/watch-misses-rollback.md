# A running `ledger watch` missed a rollback

- **Found by:** a model that compared the banks' answers with the stream, across a resumption from a backup under load.
- **Symptom:** The command waited until the new era had regained its height, and went on without an error. It had printed 8 transfers that were rolled back, and it skipped the first 7 of the new era. Its later cursors were valid, so a restart showed nothing either.
- **Cause:** Only the block of `--cursor` was compared with a chain tag. Within a run, the position was a bare height.
- **Fix:** The position (`StreamPosition`) has the previous block's chain tag. Each query for summaries starts at that block, so one answer of f+1 nodes links the two. That also covers a return of all nodes to copied directories, which starts no era. While the ledger is shorter than the position, the client updates its cluster file, and fails at once if the previous block's height now belongs to another era.
- **Not taken:** Failing whenever the height falls. Nodes that restart lag for a moment, and f hostile ones can lower the height to that of the slowest correct node.
- **Cost:** One more summary per query.
- **Test:** `resume::running_watch` in `dimora`.
