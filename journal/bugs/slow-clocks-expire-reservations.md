# Slow clocks expired reservations early, and an outage made others late

**Found by** a model that tested the `core` area on real processes.

**Symptoms.** After the clocks were 2 h slow for 3 s, a reservation with an hour left expired at once. And one
that was made under fast clocks gained the length of any outage before their correction.

**Cause.** Rule version 2 took every fall of time for the end of a forward error. It undid the newest steps,
genuine outages included, and rewrote the reservations that followed them. Nothing moved them back.

**Fix** (rule version 3, `timeline.rs`). One jump cannot be classified: "outage, then slow clocks" and "fast
clocks, then a correction" give the same stamps. So nothing is rewritten. The ledger keeps the jumps, and at each one
selects the cheapest explanation in which the present is right. A reservation keeps its segment, and its expiry is
corrected when it is compared. A fall therefore no longer rehashes the reservations, which took 1.6 s for a million,
and no longer depends on the 256 open steps.

**What failed**, in 5,000 random histories against true time unless it says argued:

| attempt | fault |
|---|---|
| undo a fall when time returns (argued) | a repeated forward error looks the same, and then misdates the right period between the two |
| bound an error's outages by any later segment | an outage longer than the error cancelled the correction |
| use each explanation at once | a second slow error made the first look right, and released reservations early. Now a jump lowers an expiry by no more than time falls |
| apply that bound only at falls | 240 histories released early |
| no upper bound on a slow error | in 36 histories a default expiry gained an outage |

**Second find**, by a model that tested this fix on real processes. If the slow clocks were corrected by a restart, or in two steps,
the rise counted as an outage and a reservation was still released early. Counting such a rise only if the fall had reversed an earlier step
was not enough: another model showed that the right period between two slow errors looks like that. Now, under any explanation, an expiry moves back
by no more than time is still below its peak. So a reservation of fast clocks gains from an outage after their correction, up to its signed
expiry, and the random histories allow that.

**What remains.** A reservation of fast clocks keeps its remaining lifetime and not its signed expiry, as the documents promise; the two differ if the
payer's clock was right. If that clock was fast too, the signed expiry would let it settle late, and the ledger cannot tell the two payers apart.
`a_reservation_of_fast_clocks_lasts_until_the_expiry_that_a_right_clock_signed` is expected to fail.

An error that builds up in rises of at most 10 s is still confirmed. Keeping ids 15 minutes longer and letting time fall that far was written and run.
Ledger time then follows the correction, but right clocks that turn slow give the same stamps, and an attempt that had expired seven minutes earlier settled
(`an_expired_attempt_does_not_settle_while_the_clocks_are_slow`). No rule can pass both, and a rejection is the smaller harm.
`ledger_time_follows_the_correction_of_a_gradual_error` is expected to fail.

**Cost.** 41 bytes of state per jump, for the last 512, and 8 per reservation in a snapshot.

**Tests.** `dimora-ledger/tests/ledger/true_time.rs`: `a_reservation_keeps_its_expiry_through_slow_clocks`,
`a_reservation_of_fast_clocks_gains_nothing_from_an_outage_during_the_error` and the random histories, which fail under version 2, and
`a_reservation_keeps_its_expiry_however_slow_clocks_are_corrected`.

The model in `model.rs` at first copied a reservation's times from the ledger. It now derives them itself (`model_timeline.rs`), and catches each of
five planted changes: to the bound by the peak, the segments at the upgrade, the reservation time, the limit of an id window and the cost of an error.
