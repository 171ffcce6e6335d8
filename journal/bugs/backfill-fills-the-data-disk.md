# A joined node filled its data disk with older blocks, and stopped

**Found by** a model that checked a record of requests against the promises.

**How it showed.** A node with an archive fetched the older blocks faster than it archived them, and exited 11 times in 90 s.

**Cause.** They all went to the data directory, and only a node that prunes checked its space.

**Fix.** Once the local log is at its size they are written to the archive, which then paces the fetch. On every node they leave a reserve on the data disk.

**Cost.** Repairs wait while the maintenance thread writes to a slow archive.

**Tests.** `backfill::older_blocks_go_to_the_archive_without_the_archiver_and_never_fill_the_data_disk` in `dimora-storage`.
