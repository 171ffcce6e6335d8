# Requests waited for two hostile primaries, and the test missed it

- **Found by** a model that made the first receipts after a stall earlier. `held_lanes` then failed, although the longest wait had fallen.
- **Symptom:** Beside full hostile lanes, 4 to 12 or more requests per run got no certificate during one primary's stall, and so waited through the next one's too: 8.3 to 9.3 s in four seeds. The test counted only requests with a receipt, and ended while the block that held those was still being executed.
- **Cause:** After 1 s without a block, acks fell to a quarter of the executor's speed. An equal share of that was less than the busiest correct lane's load.
- **Fix:** They fall to half, as in any overload. The quarter was meant to keep the next block small, which [a correct successor now does itself](../view-opening.md).
- **Cost:** See the table there. A hostile successor's single block is larger.
- **Test:** `lowered_share_does_not_make_a_request_wait_for_two_primaries` now runs 5 s longer before it counts, and fails with a quarter.
