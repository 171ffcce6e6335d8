# An unreadable sector was not treated as damage

**Found by** models, in the areas `core`, `operator` and `review`.

**How it showed.** With `EIO` on one sector, a node never started if the sector was in the active segment, the id log, a run,
`checkpoint` or `identity`. In a sealed segment the scrub logged a warning, repaired nothing and raised no alert.

**Cause.** Only wrong bytes and missing files counted as damage. Disks report a bad sector with `EIO`, and so do btrfs and ZFS for
every flipped bit.

**Fix.** `RecordFile` reads the range again page by page after `EIO`, `EBADMSG` or `EUCLEAN`, and reports damage if a page fails
twice. A scan skips such pages, and never takes an unreadable last commit for a torn one. A segment that the scrub cannot open or
rewrite counts in `dimora_damaged_segments`.

**Cost.** This alone also took passing errors for damage: see `passing-read-errors.md`.

**Test.** `device_errors::an_unreadable_sector_anywhere_heals`, for every sector of every file.
