# The checkers counted an expired reservation until its release

**Found by** a model that read both checkers after `expired-reservations-keep-cover.md`. A history in the audit's tests confirmed it.

**Symptom.** A payment or a read between a reservation's expiry and its `release` entry was reported as an overdraft or a wrong read. That takes more expiries than one block releases.

**Cause.** Both checkers, and the audit's model of the stream, derived `reserved` from the entries alone.

**Fix.** They free the cover at the start of the first block whose time has reached the expiry. Each block from then until the release has some `release` entry, so its time is known, and no tolerance is needed.

**Cost.** They apply that rule to every ledger, so a backlog of expiries under rule version 4 is now reported.

**Tests.** `reservation_holds_cover_until_its_expiry_and_not_its_release` in `audit` and in `dimora-testbed`, and `test_stream_frees_the_cover_of_a_reservation_at_its_expiry`. Each still catches a payment that is 1 too large, or 1 ms too early.
