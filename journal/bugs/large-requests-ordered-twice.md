# Large requests are ordered twice

**Found by** a model that sent requests near 2 MB to 13 real nodes, at under 30% of their links of 400 Mbit/s.

**Symptom.** Each transfer was ordered 2.0 to 2.3 times, the throughput halved, and small banks waited up to 7.8 s. Nothing was paid twice.

**Cause.** The entry node needs 460 ms to upload such a batch to its peers. The client resends after 300 to 500 ms, and a second node holds the copy for at most 300 ms, whatever its size.

**Open.** No fix was attempted. The suggestion is to add the upload's time to both delays.

**Test.** `large_requests_on_links_with_spare_capacity_are_ordered_once` is expected to fail. With a tenth of the sizes and of the links, 41% of the ordered requests are duplicates in the simulator, and none in small requests.
