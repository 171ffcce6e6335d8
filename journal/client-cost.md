# The client library's cost per request

**Problem.** A request was to cost a bank 20 µs, with signing and the receipt's check, and one client was to use many cores. The testbed's generator took 22 µs without
signing. Nothing measured a single client, so the example `client_benchmark` now runs one against 13 imitated nodes that answer with real proofs.

All figures are from a virtual machine of 32 AMD EPYC processors without AVX-512, with **one transfer per request**. The versions alternated three times.

| threads of one client | before: 1,000 requests/s | µs each | after: 1,000 requests/s | µs each |
|---|---|---|---|---|
| 1 | 36, 34, 38 | 27.6, 29.1, 26.5 | **58, 63, 63** | **17.3, 15.9, 15.9** |
| 4 | 172, 123, 122 | 20.6, 27.2, 27.7 | 134, 177, 216 | 26.0, 20.6, 17.3 |
| 8 | 172, 135, 147 | 29.1, 33.7, 31.7 | **255, 256, 267** | 24.1, 23.3, 22.8 |
| 16 | 133, 132, 126 | 40.4, 42.0, 41.8 | 250, 271, 283 | 26.6, 25.2, 25.0 |

| change | why |
|---|---|
| Submissions within 1 ms share a write | A multi-threaded runtime otherwise makes one system call per request, at both ends. The first after a pause is not delayed |
| One submitting thread passes on the requests of all | The threads queued for the dispatcher's lock, and 16 were slower than 4 |
| The proofs of a message share their hashes | Neighbouring leaves have most of their 12 levels in common. Each path is still compared in full, since a bank archives it |
| A certificate's f+1 replies are one batch | It matters to a small bank, which has one certificate per request |
| Reader, writer and the watch on the cluster file are separate tasks; three allocations fewer | Each wake-up polled all three, and each allocation is a cache miss when its receipt arrives |

They were measured in two groups only, and the first run used a benchmark that checked each receipt twice. In it, the first, third and fourth change took one thread from 33 and 37 µs
to 19 and 21, and left 8 threads at 131,000 to 151,000/s. So the scaling is from the second.

## What stands in the way

**Signing** is 12.8 µs on that machine. On one with IFMA, best of 200: aws-lc-rs 8.7 µs, graviola 8.3, commonware 7.2 and ed25519-zebra 17.9. A gain of 1.5 µs on some
processors does not justify giving secret keys to a library with an alpha interface. Eight signatures per vector would be several times faster, and no library offers that.

**Several threads** cost 17 to 27 µs, which misses the target, and one client levels off near 270,000/s. The cause of that limit was not traced. The imitated nodes have 5 threads, and may be it.

**The generator** fell only from 21.9, 21.6 and 23.8 µs per presigned request to 18.4, 20.4 and 21.0, at 200,000/s with a lateness p99 of 2.1 to 2.4 ms. Its profile is flat: no function
but AES-GCM, at 7%, has over 3%. About a third of the requests come from banks that send fewer than one per millisecond, so each has its own TLS record, write and read, on a
connection whose state has left the cache. The prototype's 5 to 8 µs would need fewer connections, which would also spare the nodes work that real banks cause.

| tried or computed | result |
|---|---|
| transparent huge pages for generators and nodes | none: 22.6 and 23.0 µs against 21.6 and 23.8 before the changes, and 19.5 and 20.8 against 20.4 and 21.0 after |
| a write interval of 4 ms | about 1 µs less, for 2 ms more latency (computed) |

On separate machines one generator thread was 94% busy while 6 of 8 cores were idle. A host without nodes now starts up to one generator per two cores.
