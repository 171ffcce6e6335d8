# Fault tests that changed with the design

| test | change | reason |
|---|---|---|
| `one_flipped_bit_changes_no_answer` | It required that one of 24 random flips is reported as a loss. It was first made to try up to 200 seeds until one was, which is a search for a pass. It has its 24 seeds again, and a directed test requires a report for each of 24 flips in the journal | damage to the log no longer costs votes |
| `restart_before_the_origin_is_delivered_reports_no_loss` | a budget of 32 KiB instead of 4, and 3 s more | admission now counts unexecuted bytes |
| `resend_is_ordered_although_a_hostile_owner_abandons_its_certified_batch` | only one node knows the certificate, and it waits 1.7 s instead of 0.65; the old setup is a test of its own | an owner can no longer abandon a batch whose certificate has spread |
| the same test | the witness may take one resend after the epoch ends. It must get none before, and that one within 300 ms, and the receipt follows within 1 s | a bank now sends digests, so no node holds a copy that it could queue by itself. The old form had every node drop the request for ever |
| two tests in `lost_certificates.rs` | they expect one resignation instead of no view change | the master's renewal is gone |
| `node_replies_to_a_recent_block_that_arrives_with_its_certificate` | each reply is due in the step in which its block is executed and has a commit certificate | f+1 replies no longer suffice to sign |
| `flooding_peer_is_throttled_by_its_cpu_budget` | the budget refills at 0.01% of a core instead of 32% | on an overloaded host the node never got the third of a core that reaches the limit |
| the watchdog's new-view timeouts | 500 ms instead of 600 | the timeout changed |

A second reader compared these with their earlier forms:

| test | change | verdict |
|---|---|---|
| `floor_retreats…` | 50 rounds to return instead of 30 | **Looser, restored.** The floor again gains at least 1 Mbit/s per sample. That has not run on a full link in combination with the increase by time |
| the fetch window's test | removed with the rule for shared delays | **Lost, restored** for today's limits of 50 and 100 ms |
| `distance_that_rises_in_two_steps…` | lost its load, and was then removed with the drain | **Lost, restored**, with the backlog limits of the test of one step |
| `loss/empty-disk.toml` | the quorum needs the vote after 20 s instead of 12; catch-up has its own limit of 10 s | Stricter on catch-up. **Still looser on the vote**, which awaits 1,024 blocks, and now has a limit of 17 s. One run on one host caught up in 9 s and voted after 14.0 s |
| `large/old-ids.toml` | the generator does not resend an old id that is over the limit; the replaying bank's waits count | Stricter on waits, with fewer resends. Neither form requires that any old id is answered |
| `stall_causes_no_resend…` | two connections may open in the first 350 ms, and none later | As strict, since no request is late by then. The rate is higher, and the limit on lookups lower |
| `busy_bank_opens_one_more_connection…`, `healthy_cluster…` | 9 connections instead of 4; 6 instead of 5 | As strict: exact counts that follow the design |
| `long_outage_reuses_its_connections`, `refusals_of_every_node…` | at most 6 connections instead of 5; exactly 9 instead of at most 6 | Higher by design: f+1 standby nodes, and a refusal needs 2f+1 nodes. The limits on later submissions are unchanged |
| the abandoned resend above | one resend is admitted | The old property is gone by design. The new form is stricter in time, 1.3 s against 2 |
| the simulator's caps | a round trip of 1 s in the window model, and 4.5 s of retransmission | **Looser, kept.** 4.5 s matches the control connection's timeout and redial. A TCP bulk connection has 10 s, and the model delivers a message that a redial can lose |
| the simulator's QUIC default | also TCP's least timeout of 50 ms instead of 200 | Milder under packet loss, as the product's default is. Seeds draw both transports, and the faults of the bulk channel apply to both |
| `customer_payments.rs` | references with an underscore | As strict. With packed references the search could not have found a leak |
| `sign_lock` | takes the record, and gives the proposal a time | As strict. The control still shows that the lock counts without a revocation |
| the watchdog's overtake | detected within 600 ms instead of 1,200 | Stricter |
| a stall in the cooldown | named `LagIntegral` for a while | It expects `Lag` again, within the same time |

## Tests that failed on a busy host

| test | cause | change |
|---|---|---|
| `gateway_answers_429…` | twelve payments did not always reach the limit | it sends at least twelve, and goes on until one is refused |
| `feed_forgets_the_counts_of_an_earlier_era`, 8 of 24 runs | a poll delivered the entries before the nodes began to withhold them | they withhold from before the payments |
| `blocked_udp_is_named…`, 6 of 100 runs | another socket held the UDP port with the number of a node's ephemeral TCP port | test nodes listen on a fixed port of a random loopback address |
