# After one failed write, a repaired segment stayed unreadable

**Found by** a model that checked a record of requests against the promises.

**How it showed.** The repair published the segment and could not write its table. The node never executed again, although its disk was whole.

**Cause.** The log kept the old file open, and the scrub, which opens files by name, found nothing to repair.

**Fix.** The log takes a published segment even without its table. The scrub also closes an open segment that another file has replaced, and a gap whose blocks it finds.

**Cost.** None.

**Tests.** `transient_errors::repair_and_rebuild_leave_every_block_and_entry_readable` in `dimora-storage`.
