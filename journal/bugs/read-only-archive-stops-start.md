# A read-only archive refused every start

**Found by** a model that tested the archive on real nodes.

**Symptom and cause.** The start failed with "cannot open segment-747.log: Read-only file system", since the node opened every file for writing.

**Fix.** On a read-only file system a file is opened for reading. The start also tolerates that error when it cleans the archive and writes its identity.

**Tests.** `a_node_starts_with_a_read_only_archive`, `only_a_read_only_file_system_is_opened_without_write_access`.

**Cost.** On a read-only data disk, the error comes at the first write instead of the first open.
