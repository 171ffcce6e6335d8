# Hostile lanes passed their queue off as jitter

**Found by** a model that attacked the allowance for jitter in the simulator, with two of seven lanes full and downlinks of 80 Mbit/s.

**Symptom.** Banks waited 4.1 to 5.4 s in three seeds, against 2.6 to 4.2 s without the allowance. At 64 Mbit/s it was 4.1 to 6.4 s against 2.5 to 5.1.

**Cause.** The hostile lanes' large batches interrupt the correct lanes' certificates. Those gaps were deducted from the delay that lowers the limit on acks, so the limit fell late.

**Fix.** Jitter is deducted only while no lane has over twice the rate of the (f+1)-th busiest. The waits are 1.4 to 3.4 s, and 1.3 to 4.9 s at 64 Mbit/s. Removing it from the admission window too gained nothing.

**Cost.** A correct lane that is that much busier than the others gets no allowance either.

**Test.** `hostile_lanes_that_fill_the_downlinks_delay_no_real_client_beyond_the_bound`.
