# A passing read error was taken for damage

**Found by** a model, testing the fix of `unreadable-sector.md`, which had caused it.

**How it showed.** One second of `EIO` at a start set intact journals or segments aside, and the ledger did not resume. A copy to
the archive or to a backup got zeros for the unreadable pages: the archiver then deleted the intact segment, and the backup cut
its last blocks.

**Cause.** The second read followed the first at once, and a copy ignored the result.

**Fix.** A read is repeated for 5 s, and its error counts as damage only if the device then reads back a new file of 64 KiB. Otherwise
it stops the node, as before. A journal that cannot be read refuses the start. A copy fails on an unreadable page, and the
archiver reads its copy back before it deletes the original.

A second tester broke the first version twice. It probed `identity`, which btrfs keeps in its cached metadata, so an outage of 20 s
still passed for damage. And the tools had no such rule, so a short error on a backup's `history` made the next run drop its runs.
Such an error now fails the command (`a_read_error_in_a_backup_*`), unless the node has the file (`backup-drops-damaged-history.md`).

One unreadable segment also stopped all archiving, and is now skipped until it is repaired.

**Cost.** A bad sector delays one read per file by 5 s, and one in the journal needs a manual step. Errors that last longer and
spare a new file still count as damage in any other file.

**Test.** `device_errors::a_start_waits_for_a_passing_read_error`, `an_outage_of_the_device_is_no_damage` and
`an_unreadable_segment_is_neither_archived_nor_backed_up`.

A third model emulated a write-back cache, behind which the new file stayed readable through an outage, and pruning nodes stalled again. The probe now needs both the
identity and the new file (`an_outage_behind_a_write_cache_is_no_damage`). btrfs behind such a cache passes both: see `outage-discards-state.md`.
