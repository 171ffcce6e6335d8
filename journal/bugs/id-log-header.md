# A damaged header of the id log was never repaired

**Found by** a model that tested the core on real nodes.

**How it showed.** After a flipped bit in the first bytes of an `ids-*.pages` file, the rebuild logged success, but `damaged_id_log` stayed and `verify ledger` failed.

**Cause.** The repair opened the file by its header, and checked its size, before it overwrote any page.

**Fix.** It writes a damaged header anew with the salt of the executor's open handle, and also appends the pages of a truncated file.

**Cost.** None known: it runs only in that repair. For a deleted file, see `deleted-id-log.md`.

**Test.** `history::the_rebuild_repairs_the_header_and_the_end_of_a_file_of_the_id_log`.
