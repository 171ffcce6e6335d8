# A forged snapshot took quadratic time to decode

- **Found by:** a model that tested the guards against hostile input.
- **How it showed:** a hostile node supplied 32 MiB of invented reservations. The joining node was still at height 0 after 120 s, and `ledger positions` outlasted its timeout.
- **Cause:** the state is built before its hash can be compared. Each reservation had a segment of its own, and each insertion scanned the segments of its payer twice.
- **Fix:** a payer's segments are a sorted map with a running count. The other parts of the decoder were read for the same mistake, without a find. With the same forgeries the node was ready after 14 s, and the report took 0.5 s.
- **Cost:** none measured: a reservation took 0.85 to 1.5 µs against 1.0 to 1.6, in three runs on a busy host.
- **Test:** `expiries::decoding_a_forged_snapshot_takes_a_bounded_number_of_comparisons_per_reservation`, at 64 MiB. With a scan it counts 2,075 comparisons for each of 4,096 reservations.
