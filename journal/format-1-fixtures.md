# Fixtures of the first release

Commit 96ac404 is released, so what it stored must open for ever. `crates/dimora/tests/fixtures/write-cluster` ran that binary with four nodes through
administration, a node's key change and revocation, two ended views, a reservation and backups, and killed it under load. The result is 1.5 MB.

- **Time.** A fixture written at the real time changes its meaning as it ages: the reservation expires after a day, and the ids after a week. So it was
  written 600 days in the past under `faketime`, with an id window of 100 years. The reservation is then always overdue and the ids always present.
  The price is that no committed test accepts a transfer that was pending across the upgrade; that was tried by hand (`review-slips.md`).
- **Ports.** The cluster id does not cover addresses, so the tests move the nodes to free ports. An address that a command has set is in the ledger and
  cannot be moved, so the fixture has no `set-node-address`.
- **What it caught.** Minutes after it was added, the rule that revoked keys count for nothing made stored receipts fail. That is intended, and it forced
  the renewal step into the test and the changelog.

Test processes chose their ports from the process id, and two checkouts on one host collided. A test now holds a listener on the last port of its block.

## The second release

The same script wrote `format-2` with commit b6509b0, and the same tests run on both. In it node 1 prunes and node 2 archives, since both leave files
that a default node has not.

## The third release

The script wrote `format-3` with commit 2d7b256. It adds what the next rules are most likely to misread: a suspended bank's `not_found`, a feed cursor,
a numeric text id and an XML payment (neither has a guard or its customers in the record), and `no_progress` evidence of 503 to 525 ms, which a
ledger with a threshold of 600 ms would replay differently.

- **`no_progress` was hard to provoke.** A successor under SIGSTOP gave `unreachable` in all four runs. It has to answer and still not propose, so
  `strace` delays its syncs by 2 s.
- **Id runs** start at 1.1 million ids, which no committed directory can hold. `crates/dimora-storage/tests/fixtures/format-3` has three, written by that
  release's `write_fixture` with a memtable of 12 records.

## The fourth release

The script wrote `format-4` with commit 486e590, and then continued a copy of that cluster as `format-4-resumed`. The copy has what only that release
stores: a cut-off, an auditor, a batch, a second bank key, details keys, a return, guards, a pin, and an era whose record rolls a payment back and repeats a
sealed funding and a suspension. It is a fixture of its own, because a resumption changes the receipts and balances that the shared tests expect.

- **The first attempt resumed the wrong cluster file.** `node init` writes absolute paths, so the copy's nodes read the original's.
