# A catch-up after a slow period was ten times too slow

**Found by** a model that tested the watchdog on real processes.

**How it showed.** A catch-up took 32 to 77 s instead of 2 to 7, and the peers counted hits of `block_ranges`.

**Cause.** The slow period left one peer with by far the lowest wait total, so it got all 8 ranges. Its queue holds 4, and each dropped range cost a
timeout.

**Fix.** A node asks one peer for no more ranges than that queue holds. Both use one constant.

**Not taken.** Wait totals that decay would return ranges to hostile peers at a fixed rate.

**Cost.** With a single source, 4 ranges are in transit instead of 5.

**Test.** `catch_up::earlier_timeouts_do_not_make_the_ranges_overflow_the_queue_of_one_peer` in `dimora-sim`.
