# An archive that took no segment raised no alert

**Found by** a model that tested the `operator` area, as a lead from reading.

**Symptom and cause.** `DimoraArchiveLow` rests on the free bytes. An archive that is read-only or out of inodes has those, so only
the log showed that segments stayed on the data disk.

**Fix.** `dimora_archive_available_bytes` is 0 while the last move has failed.

**Test.** `an_archive_has_no_available_space_while_moves_fail`.

**Cost.** A move that fails for the data disk counts too. After a longer failure, the alert's trend can last for up to six hours.
