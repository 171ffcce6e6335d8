# Execution in three stages

## The problem

`execute` was a node's busiest thread: 70% at 350,000 single transfers/s, and full between 760,000 and 1,050,000/s in requests of 100. A transfer cost it 1.2 to 2.3 µs, of which the account changes are a small part. It also encoded every checkpoint. The first attempt, at the end of this page, was removed again.

## The design

| thread | work |
|---|---|
| `prepare` | fingerprints, the keys of guards, returns, decisions and markers, and their probes in the id indexes |
| `execute` | the rules, the accounts and their turnover, the id log's records and the memtable |
| `seal` | the running hashes, the trees of the books and of the pending transfers, the state hash, the outcome tree, the queue of the history |

No hash changed for this, under any rule version. Four things differ from the first attempt:

- **There is one path.** Every block passes all three threads, with or without a backlog. The first attempt used its thread only under a backlog, and so never lowered the load of a node that kept up.
- **A posting is written once.** The sealer and the history read the same row. Before, the history had two queued entries of its own per transfer, so storing the postings for a second stage was pure overhead.
- **The sealer has a copy of the books.** `execute` copies each changed book once per block, and encodes nothing. The running hashes, about 200 bytes per account, have left its cache.
- **Sealing is a queue of steps that any thread may run.** `Ledger::state_hash` runs what is queued, so the ledger's interface stayed synchronous for the simulator, the verifiers and the tests, and no thread waits for one that may have stopped.

A checkpoint is one more step in that queue. `execute` clones pointers, the sealer encodes the books at that height, and the checkpoint's thread streams the snapshot to its file in pieces of 1 MiB. A checkpoint that is due while the previous one runs no longer stops execution, until four intervals have passed.

## Measurements

Four nodes on an idle 32-core AMD EPYC, data in memory, presigned, 1,500,000 transfers/s offered for 6 s in requests of 100, three alternating runs each:

| | saved per second | p99 | `execute` | `prepare` | `seal` | cores of all nodes |
|---|---|---|---|---|---|---|
| one stage | 764,000, 868,000, 1,049,000 | 5.0 to 9.9 s | 92 to 95% | 8 to 9% | | 9.7 to 10.8 |
| three stages | 1,480,000 to 1,485,000 | 111 to 153 ms | 65 to 72% | 36 to 38% | 43 to 45% | 12.6 to 13.6 |

The second build also has the changes of [reservations.md](reservations.md), and other work of half an hour. The nodes' CPU time for the same 9 million transfers was 79 to 111 s before and 76 to 83 s after.

On 13 separate machines with single transfers, `execute` took 2.3 µs per transfer before. After, it took 0.85, `seal` 0.85 and `prepare` 0.35.

The storage benchmark runs the three stages one after the other, so it shows their sum. These are nanoseconds per transfer in three alternating runs on a shared host. The newer build also keeps the turnover, tags each fingerprint and logs the outcomes.

| | 2d7b256 | all three stages | `execute` alone |
|---|---|---|---|
| 150 requests of 100 per block | 838, 792, 735 | 900, 692, 706 | 464, 342, 350 |
| 5,000 requests of one | 1,241, 1,299, 1,435 | 1,151, 1,187, 1,328 | 553, 576, 655 |

So the turnover's cost is won back, and the total is hardly lower: the gain is that less than half of it is serial. Small blocks were not compared, and there the copy of the books weighs most.

### Each change by itself

The storage benchmark with `--skip-log`, on four virtual processors of a shared host with a load average of 25 to 50. Its noise is about 15%. Times are nanoseconds per transfer.

| change | requests of 100 | requests of one |
|---|---|---|
| one stage | 1,155 | 1,678 |
| three stages: prepare + execute + seal | 176 + 481 + 322 | 191 + 676 + 617 |
| forced inlining, and a set of the suspended banks in place of each bank's flag: execute | 547 to 587, then 456 to 533 | no difference that the noise leaves visible |
| the outcome tree with 16 SHA-256 inputs at once (AVX-512): seal | not measured | 705, then 584 |

The last gain also shows in the samples of SHA-256: 690 ns per transfer before, and 450 + 105 after. The library takes only inputs of one length, which leaves and nodes have, and entries do not.

## What stands in the way

The limit for the serial stage is 50 to 70 ns, from a loop over decoded rows with an id table. In the cluster it takes 430 to 480, which would allow about 2.1 million transfers/s (computed). The profile of requests of 100 is flat:

| part of `execute` | ns | why it stays |
|---|---|---|
| the rules, the accounts, the record and the posting, inlined into one function | 180 | about 560 instructions run per transfer, and the worst cache miss, the payee's book, is 12% of them. A second path for plain transfers would write the rules twice |
| the memtable of the id index | 85 | one cache miss per id in a table of 16 MiB, already loaded in groups |
| parsing the transfer | 55 | rows from `prepare` would replace it by reads from another core's cache. Not tried |
| hashing the pages of the id log | about 30 | the chain's digest is in the checkpoint's list of page files, so moving it needs a deferred digest there too |

SHA-256 is the largest part of all three stages together: 4.6 blocks per transfer in requests of 100, and 8.4 in requests of one. Rule version 4 could shorten an outcome's leaf and a tree's node to one block each. That saves what the SIMD tree saves, and changes every verifier of receipts, so it was not built.

These steps on `execute` still grow with the number of banks, though not with the transfers: the daily close, an operators' command, an extract, and the copy of two arrays of under 50 bytes per bank at each checkpoint.

## The first attempt

### What was built

The commit "Seal a block on a second thread while its successor executes" has it, with tests, and the next commit removes it. `Ledger::apply_block` leaves a block's postings and the encodings of its changed books. A `StateHasher` turns them into the same state hash under every rule version. It moves to the thread `execute-seal` with each block and comes back, so a checkpoint or an extract only waits for that job.

### Measurements

The storage benchmark ran with `--skip-log` on four virtual processors of a shared host, whose load average was 45 to 120. Builds alternated, nine runs each. Cells are elapsed nanoseconds per transfer, as least / median / greatest. "Backlog" is `--queued-block-count 50`, which also prepares the next block's id lookups. The first row has neither that nor nonces, so the rows differ by more than the second stage.

| design | 5,000 requests of one per block | 100 requests of 100 |
|---|---|---|
| one stage | 1,311 / 1,650 / 2,359 | 678 / 933 / 1,215 |
| every large block on the second thread, no backlog | 1,491 / 1,760 / 1,984 | 1,075 / 1,157 / 1,347 |
| the same, backlog | 792 / 1,168 / 2,187 | 565 / 653 / 983 |

The committed design uses the thread only for a block whose successor is queued, and otherwise hashes after each request. It ran later, on a busier host:

| design | 5,000 requests of one per block | 100 requests of 100 |
|---|---|---|
| one stage | 1,517 / 2,072 / 2,338 | 939 / 1,089 / 1,577 |
| no backlog | 2,003 / 2,218 / 3,220 | 1,077 / 1,246 / 1,573 |
| backlog | 1,071 / 1,558 / 2,047 | 875 / 1,101 / 1,485 |

The ledger alone, in one stage, took 8 to 11% longer than before the split, because each posting is stored and read again.

### Decision

Not kept. With a backlog it gains 1.3 to 1.4 times for single transfers, and 1.0 to 1.4 for large requests. Without one it costs 7 to 14% more, which is the normal case. The host's noise was as large as these effects, and no cluster ran with it. Measure it again on idle cores, with a cluster whose `execute` is full.

Wrong guess: that hashing was half of the serial time. On a host with a shared cache, the first stage waits mostly for memory: the payee's `is_suspended`, its account, its turnover and the id index. The prototype also settled plain transfers in place and precomputed fingerprints, and neither was tried here.

### Also tried, without a gain

| change | result |
|---|---|
| touching the banks of the next 128 transfers first | 1,085 against 1,168 ns for single transfers, and 733 against 653 for large requests |
| a book's first account and turnover inline | 776 against 717 ns, and 638 against 698, in the ledger alone |
| an outcome's leaf without an allocation | 134 against 139 ns for one result, and 5% slower for 100 |

So the turnover's cost is only partly won back ([repeat-checks.md](repeat-checks.md#cost)).
