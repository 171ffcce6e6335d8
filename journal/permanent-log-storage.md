# Storing the permanent log

**Problem.** Markers, permanent guards and pins never expire, and a false "absent" pays twice. They need all that protects the id log: checksums,
digests in the state hash, the scrub, repairs, and checks of backups and snapshots.

| option | verdict |
|---|---|
| Keep them in the id log with a distant expiry | Compaction would copy each every two windows, and dated transfers would search them |
| The history's key-value index | Its runs are the only copy, and no digest covers them, so a snapshot could leave a marker out |
| A second index that is generic over its record | Planned first. The ledger then gave both logs one page format, which made it needless |
| **A second instance of the page files and the index** | chosen. Everything outside the index sees one list of page files |

**Decisions.** Damage discards only the index of the log that has it, since a rebuild reads the whole log. Each log has its own budget for the checks at a
start, or a large id log would leave the other unchecked. In the permanent log an entry without a page is damage, where the id log takes it for an expiry.
Only the id log prepares a block's lookups, so a dated transfer never touches the other index.

**Measured** before the sharded index, with `benchmark --skip-log --transfer-count 6000000 --directory /dev/shm`, six alternating runs on a host with a load of 60 to 95:

| build | ns per dated transfer on the executor's thread | median |
|---|---|---|
| 2d7b256 | 907 to 1,216 | 1,031 |
| with the ledger's new rules | 817 to 1,321 | 980 |
| with the permanent log too | 953 to 1,161 | 1,028 |

The noise exceeds any difference. An undated transfer took 1,921 to 2,144 ns, and 2,722 ns against 1,458 ns for a dated one over 30 million transfers.

**Found on the way.** The changed checkpoint shifted the mutation test's draws, which then forged an entry count of 2^64 - 1 and made the ledger
overflow. A snapshot with such a count is now refused.
