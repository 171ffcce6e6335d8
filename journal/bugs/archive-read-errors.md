# Read errors kept an archive from being used

**Found by** a model that tested the storage fixes: the first two on real nodes, the others by reading.

| how it showed | cause | fix | test in `device_errors` |
|---|---|---|---|
| With a full archive disk, one bad sector refused every start | The probe took `ENOSPC` for an outage | A full disk skips that probe | `a_bad_sector_in_a_full_archive_refuses_no_start` |
| A moved archive was not read behind a local segment with a bad first page | The scrub reported the whole range, and never tried the archive | It tries the archive first | `a_moved_archive_is_adopted_behind_an_unreadable_local_segment` |
| After an outage during its adoption, a segment stayed unread until a restart | Every error counted as "does not fit", for good | An outage fails the step, and each pass tries rejected segments again | `a_moved_archive_is_adopted_after_an_outage` |
| A damaged local segment displaced the intact unchecked one of its name | The archiver renamed that file before it read its own | It checks its own first | `a_damaged_segment_does_not_displace_an_unchecked_one_in_the_archive` |

**Cost.** Each pass reads a segment that does not fit again.

**Open.** The segments of a moved archive before a block that no node can read stay unread (`a_moved_archive_is_adopted_before_a_segment_that_no_node_can_read`,
expected to fail). Only a certificate could prove them, and a stolen key could then put forged blocks into the log.
