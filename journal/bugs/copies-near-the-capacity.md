# Near the capacity, copies kept the latency above the resend delay

**Found by** the model that ran 750,000/s on 13 machines. Once the latency had passed 500 ms, it stayed at 700 ms and 650,000/s settled. The nodes sent 17% more receipts than there were requests, and four lanes stayed nearly empty.

**Causes.** Each of 2,400 banks sent four samples to five nodes unless all six of its nodes reported slow receipts. And a bank never returned to a node that had been late once.

**Fix.** After 500 ms of slow receipts, the resend delay is twice the latency, up to 1 s (`resend_delay.rs`). A hostile node can feign that, so the bound is what leaves a sample and a move within 1.5 s.
A node that a bank has left is probed after 5 to 10 s, and four times later each further time (`router/demotion.rs`).

**What failed.** With a second node before the other three, a model that feigned slowness on real processes had a bank wait 1.51 s. A bound of 925 ms did not help. Counting large requests as slow receipts delayed the detection of a slow uplink. Counting samples that skip older requests gave colluders 1.7 s instead of 1.15. Counting no samples at all kept a bank at 550 ms from adapting, since all of its requests are samples.

**Gain and cost.** The next run held 750,000/s for 45 s without copies, with other changes too. A hostile entry node can delay a bank by up to 1 s instead of 500 ms until a probe finds it. A censor that answers probes gets three or four more turns in the first ten minutes.

**Tests.** `steady_latency_under_a_second_causes_no_copy_and_no_ping`, `entry_nodes_that_feign_a_slow_cluster_and_then_censor_delay_a_bank_at_most_1500_ms`, `bank_returns_to_the_entry_nodes_that_were_late_once`, `bank_returns_ever_later_to_a_node_that_censors_it_again`.
