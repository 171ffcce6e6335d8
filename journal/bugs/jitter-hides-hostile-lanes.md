# Hostile lanes passed their queue off as jitter

**Found by** a model that attacked the allowance for jitter in the simulator, with two of seven lanes full and downlinks of 80 Mbit/s.

**Symptom.** Banks waited 4.1 to 5.4 s in three seeds, against 2.6 to 4.2 s without the allowance. At 64 Mbit/s it was 4.1 to 6.4 s against 2.5 to 5.1.

**Cause.** The hostile lanes' large batches interrupt the correct lanes' certificates. Those gaps were deducted from the delay that lowers the limit on acks, so the limit fell late.

**Fix.** Jitter is deducted only while no lane has over twice the rate of the (f+1)-th busiest. The waits are 1.4 to 3.4 s, and 1.3 to 4.9 s at 64 Mbit/s. Removing it from the admission window too gained nothing.

On 7 real nodes behind one shared link of 1,000 Mbit/s, banks then still waited 7.4 to 8.8 s, against 7.0 to 7.7 s before the allowance. The round trip of the last seconds, which had become the baseline, included the link's queue.
So while messages wait on most links, the baseline takes the least round trip of minutes, and no jitter is allowed. That gave 6.7 and 6.8 s, and 2.9 and 3.3 s at 600 Mbit/s, where the earlier code had 3.0 to 3.4 s.

**What failed.** The round trip of minutes at all times was as good on real nodes, at 5.1 to 7.1 s. It failed this bug's test with 4.5 s, and a test of the shares of accomplices, and was not kept.

**Cost.** A correct lane that is that much busier than the others gets no allowance either.

**Tests.** `hostile_lanes_that_fill_the_downlinks_delay_no_real_client_beyond_the_bound`, whose waits lie near its bound in every version, and `queue_on_the_links_counts_neither_as_route_nor_as_jitter`.
