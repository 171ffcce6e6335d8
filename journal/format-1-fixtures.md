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
