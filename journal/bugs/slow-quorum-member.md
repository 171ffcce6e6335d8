# A slow node that the quorum needs was taken for an overload

**Found by** a model that ran the cluster on separate machines, and again on one host (`watchdog`).

**How it showed.** With f nodes down and one more with syncs of 400 ms, waits grew without end: 49 s after 50 s, with seven nodes at 8,000 requests/s.

**Cause.** The baseline of the time to a certificate stopped at 300 ms. Anything longer counted as a queue, so the banks' shares shrank and never grew back.

**Fix.** Above 300 ms the baseline is what the least recent round trips and syncs of the acking nodes add up to. The longest wait was then 5.6 s. With a memory of 10 to 20 s instead of 2 to 4, the shares collapsed first, and it was 28 s.

**Cost.** A disk that slows down under the load itself lowers the shares later.

**Test.** `slow_clusters::slow_node_that_the_quorum_needs_is_no_overload`.
