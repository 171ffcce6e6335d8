# Late messages looked like slow clocks, and nothing settled

**Found by** a model that simulated starved processors (`starved-processors.md`).

**How it showed.** When every node read its messages 2.5 s late or more, each primary resigned after about 20 s and nothing settled. Each node also reported that its own clock was wrong.

**Cause.** A peer's clock was taken as of the arrival of its announcement. All peers thus seemed 2.5 s behind, the primary proposed their median, and the proposal arrived 5 s old.

**Fix.** An announcement may be as old as the echo in it. That age, less 1 s, now explains a reading behind the node's own clock. No reading is raised above that clock, so voters admit the same times as before.

Transfers then settled, but `lag` replaced a primary every 40 s, for two reasons:
- Some unprepared proposal was always about to expire, and then no proposal counted until its commit. The prepared ones now count, as the documents said.
- The excess latency ended at 5 s, the age at which a time expires. It is a round trip, so it now ends at 10 s.

Dating proposals ahead by the latency was rejected on paper: f nodes and one slow node could make a correct primary date them so that the others must wait.

**Result.** With delays of 3 to 4.5 s no view ends in 180 s of the simulator, and 730 to 850 requests settle, against 21 before.

**Cost.** On a link with a round trip of over 1 s, a clock that is behind by less than that is not reported. Beside a correct node with a round trip of 10 s, hostile claims can now raise the excess to that; the rules of P3 ignore it.

**Test.** `overload::processors_that_fall_seconds_behind_end_at_most_one_view`.
