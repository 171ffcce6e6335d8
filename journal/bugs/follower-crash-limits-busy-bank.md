# A near follower's crash limits a busy bank

**Found by** a model that killed one of three real nodes that were 10 ms apart, so that the quorum needed a fourth at 270 ms.

**Symptom.** A bank with 100,000 transfers/s was refused for 34 s, and waited up to 3.3 s. With the fourth node at 330 ms nothing was refused.

**Cause.** The ack pacer takes a certificate's delay above the baseline for a queue, and the baseline follows the measured route only above 300 ms.

**Open.** No fix was attempted. The suggestion is to make the measured route a lower bound of the baseline at any value.

**Test.** `follower_crash_beside_a_route_of_270_ms_limits_no_busy_bank` is expected to fail. With a tenth of the load and of the lanes' budget, the bank waits 1.6 s in the simulator, and 0.8 s at 330 ms.
