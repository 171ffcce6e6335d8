# An archive that hangs blocks the maintenance

**Found by** a model that tested the archive on real nodes.

**Symptom.** With the server of the archive's FUSE mount paused, the node went on voting, but segments stayed on the data disk, no alert fired, and SIGTERM did not end it within 15 s.

**Cause.** One thread moves, scrubs and repairs segments and measures both disks, and its calls to the archive have no timeout.

**What failed.** The attempt set `dimora_archive_available_bytes` to 0 before each measurement, and waited only 5 s for that thread at a stop. On the paused mount the gauge
still kept its value, and the process still ran 15 s after SIGTERM. It is not merged. A fix needs the archive's I/O on a thread of its own.

**Fixed later**: see `../storage-layers.md`.

**Test.** `the_maintenance_continues_while_the_archive_hangs`.
