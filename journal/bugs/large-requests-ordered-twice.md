# Large requests are ordered twice

**Found by** a model that sent requests near 2 MB to 13 real nodes, at under 30% of their links of 400 Mbit/s.

**Symptom.** Each transfer was ordered 2.0 to 2.3 times, the throughput halved, and small banks waited up to 7.8 s. Nothing was paid twice.

**Cause.** The entry node needs 460 ms to upload such a batch to its peers. Three delays ignored that. The client resent after 300 to 500 ms. A second node copied a stored request at once.
And every peer fetched the batch 50 ms after its owner had acked it, so the links carried each request five times.

**Fix.** The client gives a node the time to relay a large request. A node holds its resend for 1 ms per kB, up to 300 ms.
An uncertified batch is fetched only once the largest batch of the last 10 s could have crossed an uplink of 200 Mbit/s, and after at most 1 s. The master's primary does not wait for that.

| `overload/large-requests.toml`, cumulative | small banks' longest wait | duplicate requests | sent between nodes |
|---|---|---|---|
| the client's delay; three runs, and one for the last two columns | 3.8 to 7.5 s | 32% | 6.7 GB |
| no fetch of an uncertified batch for 1 s; one run | 1.05 s | 5.4% | 2.0 GB |
| the final delays, with the hold; three runs | 0.77, 0.85, 1.05 s | 4.4, 5.6, 6.6% | 2.1 to 2.3 GB |

The hold's gain is within the noise. The scenario's limits of 1 s and 5% were met in one run of three. The remaining duplicates are nearly all small requests that stood behind a large one for over 500 ms, and their copies are what ends that wait.

**What failed.** The client's delay alone passed in the simulator, whose links give a batch to all peers at the same moment. Delaying the fetch of certified batches too gained nothing.

**Cost.** While any lane has large batches, a lost batch that its certificate needs is fetched up to 1 s later. A hostile lane can keep that state.

**Tests.** `large_requests_on_links_with_spare_capacity_are_ordered_once` and `large_batches_in_transit_are_not_fetched`.
