# Old ids are read before they are ordered

**Problem.** A request is admitted whole, so the limit of `old-id-limit.md` lets each entry node pass one request of 8,192 old ids at a time. With four cold nodes on one disk
all banks then waited 5 s for those reads. The limit bounded the mean, and not the longest wait.

| option | verdict |
|---|---|
| refuse a request that exceeds the limit, and let the client split it | A resend of a large request after an outage would be refused for ever in every program that does not split, and a linked chain cannot be split |
| entry nodes take turns | One request still stops all banks for over a second |
| read when the batch is stored | That is 100 to 200 ms ahead, and the reads take seconds |
| ack a batch only after the reads | The lane's other banks wait instead |
| **the entry node holds the request until a quorum has read its keys** | Chosen |

The entry node sends the keys to all nodes, and passes the request on once it and 2f peers have answered, or a timeout after its own reads. Each node keeps the results in memory, since the
scenario evicts the page cache every second. A result has the cover of its view, like a prepared block's, so the block searches only the runs that were written since. A stale or forged list of keys
therefore costs time only.

The thread looks up 128 keys per turn and then pauses as long, so that a hostile peer gets at most half of one thread and a short queue on the device. Such a peer can still order old requests
in its own lane, as before.

**Measurement.** `large/old-ids-large-requests.toml` with 60 million ids, 1,000 single transfers/s and 16,000 offered ids/s in requests of 8,000, on four shared cores and one virtual disk.
The builds alternated. The generator's lateness was 2.4 to 4.0 ms at p99.

| | other banks' longest wait, ms | their p99, ms | old ids answered |
|---|---|---|---|
| before | 1,651, 1,582, 1,051 | 1,190, 1,311, 861 | 32,050, 40,050, 32,043 |
| after | 203, 317, 333 | 78, 123, 109 | 56,035, 40,053, 40,054 |

Six earlier runs at ten times the load showed nothing: other work took the cores, the generator was up to 2.3 s late, and both builds waited 1.6 to 29 s.

**Left.** Only transfers start a prefetch. Resolutions and queries of old ids have the general limits.

On a quiet 32-core host with 200 million ids, at the scenario's own rates, the longest wait was 402 ms in one run, where it had been 4.97 s.
