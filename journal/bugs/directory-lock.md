# A lock on the cluster file's directory hung commands and gateways

**Found by** a model that tested the clients on real processes.

**How it showed.** Under `flock DIRECTORY`, `transfer send --timeout 2s` never ended once an update arrived. Each update blocked one thread of a gateway.

**Cause.** Writers of the cluster file and of the details secret excluded each other by a lock on the directory, without a timeout.

**Fix.** They lock the file itself, check that it has not been replaced, and wait at most 2 s. The first details secret is created without replacing another.

**Cost.** A process that holds a lock on the cluster file itself delays a thread by 2 s per update, and causes the warning that the file is out of date. A program of release 0.3.0 and a later one do not exclude each other.

**Tests.** `stale_files::foreign_locks_block_no_command`, and `concurrent_writers_keep_every_key_while_the_directory_is_locked` in `dimora-client`.
