# A full archive disk raised no alert

**Found by** a model that tested the operator's tools. Only a warning in the log showed it, until the segments had filled the data disk too.

**Cause.** The node measured only its data disk.

**Fix.** It exports the archive's size and free space, and `DimoraArchiveLow` applies the data disk's rule to them.

**Cost.** One `statvfs` a minute.

**Tests.** `maintenance::sealed_segments_move_to_the_archive` in `dimora-node`, and `deploy/alerts-test.yml`.
