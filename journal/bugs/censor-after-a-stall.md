# A stall gave a censoring entry node three seconds

**Found by** a model that wrote `audit/stall-then-censor`. A bank waited 2.6 to 3.0 s.

**Cause.** A node's report of slow receipts counted for 10 s, and a censored bank gets no receipt that would lower its latency.

**Fix.** A bank without receipts asks again every 500 ms, and a prompt pong ends the report. Reports of closed connections do not count.

**What failed.** By itself this let a small bank wait 2.9 s beside another's large requests in the simulator, which the later resend of those ended (`large-requests-resent-while-relayed.md`). Asking every 500 ms even while receipts arrive added to the load of `copies-near-the-capacity.md`.

**Gain.** 1.31 and 1.33 s in two runs.

**Test.** `censoring_entry_nodes_after_a_stall_delay_a_bank_at_most_1500_ms`.
