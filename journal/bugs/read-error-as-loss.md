# A passing read error in the history counted as a loss

**Found by** a model, with a test. It was a regression against b6509b0. On four real pruning nodes whose history runs returned `EIO` for 20 s, `incomplete_history` was
still there 45 s later, and an account with exactly 64 entries was refused a statement by date.

**Cause.** A query, a merge, the scrub and a start each raised `lost_height` for a read error, and that is durable. While it covers a stored block, an absent entry
may be lost instead of pruned, so the node gave no bound on its time.

**Fix.** A read error only marks its run, in memory. The mark reports `incomplete_history`, starts the rebuild and keeps the run from merges, but does not decide what is pruned:
a lookup that meets the error is not ready, and one that does not has read the truth. The scrub removes the mark once it has read the whole run, and repeats its pass with a back-off until then.
On the same nodes the problem ended 4 s after the error, and the statement was served. With a lasting error, a node reported it and rebuilt its history from a peer's blocks.

**Cost.** A restart forgets the mark until a read meets the error again. A query's read error counts in `dimora_outdated_disk_events_total`, as the scrub's does.
A loss that is already recorded stays. The first start after b6509b0 is in `read-error-at-the-upgrade.md`.

**Tests.** `device_errors::a_start_after_a_read_error_has_passed_reports_no_loss`, `pruned_entries_keep_their_bounds_after_a_read_error` and `a_read_error_in_a_merge_*`.
