# Refusals of reads or of old ids made a client fail its new payments

- **Found by:** models that tested the client and the nodes' limits on running processes.
- **Symptom:** On an idle cluster, 60% of a gateway's new payments failed as `overloaded` while it sent a file of old ids. With 30,000 reads/s, 17 to 40% of the same client's payments did.
- **Cause:** Every limit answered `Overloaded`, for which the client backs off from the whole node and shrinks its send window.
- **Fix:** Wire version 5 has the refusal `RateLimited`, for the limits on reads, on old ids and on restricted writes. Earlier clients still get `Overloaded`. The request goes on to the next node, and once f+2 limit it, it waits in a queue of its kind, with a window that follows the receipts. A client cannot tell old ids from new ones, so a write joins that queue only after f+1 nodes have refused it. If fewer refuse, the node that delivers the receipt becomes the entry node, so a hostile one gains one round trip.
- **What failed:** At first a read that found the other nodes' send windows full stayed parked, and each refusal scanned all of those. The test of a burst of 12,000 reads took 32 s instead of under 1.
  With the new refusal alone, 6 to 27% of the payments still failed beside 30,000 reads/s on a busy machine. The reads counted in the client's one measure of a growing backlog, and waited in front of the payments whenever a back-off had just ended. A limited kind now has its own measure, and waits behind the others for 2 s after a back-off.
- **Open:** On three saturated cores, 12.5, 3.3, 0.8 and 0.8% of the payments still failed beside 30,000 reads/s, in the last two runs within one second. The likely cause is that the nodes were really overloaded: reads that the nodes have not limited share one queue with the payments (`reads_that_overload_the_nodes_before_their_limit_applies_fail_no_payment`, expected to fail). The file of old ids fails none.
- **Cost:** A new wire version. A write with old ids is uploaded to f+2 nodes before it waits.
- **Tests:** `tests::rate_limits` in `dimora-dispatch`.
