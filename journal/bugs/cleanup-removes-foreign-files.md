# A cleanup removed the owner's files

**Found by** a model, trying an operator's slips on a later version of the code.

**How it showed.** A start, a backup or a restore deleted files such as `notes.tmp`, `staged-notes.txt` and `rebuild-plan.txt`.

**Cause.** It went by the prefix or the suffix alone.

**Fix.** The rest of the name must be one that the store writes.

**Cost.** None.

**Test.** `file_system::no_cleanup_removes_a_file_of_the_owner`.
