# A node with a full archive could not start with a new key

**Found by** a model that tested the `operator` area.

**Symptom.** After the guide's key replacement, every start failed with `cannot write identity: No space left on device`
and named the data directory, whose disk had space.

**Cause.** A start signs the archive's `identity` with the current key, and failed if it could not. The last free bytes
were held by the temporary copy of a segment, which a failed move left behind.

**Fix.** A start goes on with a warning if the archive has no space for its identity, of which only the node number
is ever checked. An archive that has no identity then gets it before its first segment. Any other error of that write names
the archive. A failed move removes its temporary files.

**Tests.** In `full_archive.rs`: `a_node_starts_with_a_new_key`, `a_failed_move_leaves_no_temporary_file`,
`an_archive_that_was_full_at_the_start_is_named_before_its_first_segment` and `another_write_error_at_the_start_names_the_archive`.

**Cost.** A full archive keeps the signature of the old key until a start finds space.
