# A near follower's crash limits a busy bank

**Found by** a model that killed one of three real nodes that were 10 ms apart, so that the quorum needed a fourth at 270 ms.

**Symptom.** A bank with 100,000 transfers/s was refused for 34 s, and waited up to 3.3 s. With the fourth node at 330 ms nothing was refused.

**Cause.** The ack pacer takes a certificate's delay above the baseline for a queue, and the baseline followed the measured route only above 300 ms.

**Fix.** The round trip to the current quorum is a lower bound of the baseline at any value. On real nodes nothing is refused any more, before or after the crash.

**Cost.** An announcement's round trip can exceed the real one by up to 50 ms, and an overload's queue is that much longer.

**Test.** `follower_crash_beside_a_route_of_270_ms_limits_no_busy_bank`, which also has routes of 190 and 330 ms.
