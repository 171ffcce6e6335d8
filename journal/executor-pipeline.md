# A second stage of execution

## The problem

`execute` is a node's busiest thread, and about half of its time is hashing on which no outcome depends: the accounts' running hashes, the tree of the books and the outcome tree. A prototype that moved those to other threads had gained 2 to 3 times. A transfer with a dated UUID must not cost more than on 2d7b256.

## What was built

The commit "Seal a block on a second thread while its successor executes" has it, with tests, and the next commit removes it. `Ledger::apply_block` leaves a block's postings and the encodings of its changed books. A `StateHasher` turns them into the same state hash under every rule version. It moves to the thread `execute-seal` with each block and comes back, so a checkpoint or an extract only waits for that job.

## Measurements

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

## Decision

Not kept. With a backlog it gains 1.3 to 1.4 times for single transfers, and 1.0 to 1.4 for large requests. Without one it costs 7 to 14% more, which is the normal case. The host's noise was as large as these effects, and no cluster ran with it. Measure it again on idle cores, with a cluster whose `execute` is full.

Wrong guess: that hashing was half of the serial time. On a host with a shared cache, the first stage waits mostly for memory: the payee's `is_suspended`, its account, its turnover and the id index. The prototype also settled plain transfers in place and precomputed fingerprints, and neither was tried here.

## Also tried, without a gain

| change | result |
|---|---|
| touching the banks of the next 128 transfers first | 1,085 against 1,168 ns for single transfers, and 733 against 653 for large requests |
| a book's first account and turnover inline | 776 against 717 ns, and 638 against 698, in the ledger alone |
| an outcome's leaf without an allocation | 134 against 139 ns for one result, and 5% slower for 100 |

So the turnover's cost is only partly won back ([repeat-checks.md](repeat-checks.md#cost)).
