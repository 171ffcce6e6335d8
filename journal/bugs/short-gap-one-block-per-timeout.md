# A short gap of large blocks takes one timeout per block

**Found by** a model that let a node miss 14 blocks of 8,000 transfers, and restarted its peers, which then had them only on disk.

**Symptom.** The node caught up after 5.4 to 7.1 s, instead of 2.4 to 3.5 s before retries were shortened.

**Cause.** Only the retry after a timeout of 400 ms fetches a gap that is too short for parallel ranges, and a range of large blocks holds one.

**Fix.** Once a retry has arrived, the next range is requested at once, up to the target height at the timeout. One range is in flight, so a busy link gets no further copies. Three runs take 2.3 to 2.5 s.

**Cost.** None was measured.

**Test.** `short_gap_of_large_blocks_takes_no_timeout_per_block`.
