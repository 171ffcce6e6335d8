# An unreadable spare journal held every vote for 5 s

**Found by** a model, by reading. A test then showed the retries.

**Cause.** A group commit reads the header of `journal.spare` for its salt, and every read was retried until it counted as damage.

**Fix.** That file's reads are not retried. After an error the commit creates a new one, as it did after the 5 s.

**Cost.** None known: nothing in the file is needed.

**Test.** `device_errors::a_group_commit_does_not_retry_an_unreadable_spare_journal`.
