# The speed of customer details

Details made a pacs.008 import 4 times slower, and the feed and camt.053 13 to 22 times. Nothing had been profiled.

| finding | change |
|---|---|
| X25519 dominated the sender and the reader: two HPKE seals per payment, and one opening | one key exchange per recipient key serves many payments, and a reader caches its result. The ciphertext's length is unchanged |
| a node read and hashed a whole request of 500 kB for each page of 128 details | pages of up to 384 |
| fetching, opening and writing a page did not overlap, and used one thread | three pages at a time, converted on several threads |
| validation cloned the tree, and matched patterns without a DFA | neither |
| `transfer send` spent 40 to 80 ms in aws-lc's collection of CPU jitter entropy | the build turns it off, and aws-lc seeds from the kernel |
| a JSON page waited for an ordered read | the gateway reads the next page ahead, unless it is the last |

100,000 pacs.008 transactions with 727 bytes of details, 4 nodes and the command on 4 cores of a host with a load average of 30 to 47. Three alternating runs, in seconds.

| | before | its CPU | after | its CPU | the nodes' CPU after |
|---|---|---|---|---|---|
| import | 12.5 to 13.1 | 30 to 33 | 6.0 to 6.4 | 5.3 to 5.8 | 4.8 to 6.5 |
| the payee's feed | 7.9 to 10.5 | 14 | 2.9 to 3.6 | 3.7 to 4.0 | 3.2 to 3.5 |
| the payee's camt.053 | 11.4 to 14.0 | 16 to 17 | 2.3 to 3.7 | 4.1 to 4.3 | 2.9 to 3.2 |
| `transfer send`, median of 21, ms | 68 to 72 | | 24 to 28 | | |

## What stands in the way

Without details the feed took 0.7 s, so it is still 4 to 5 times slower. Half of the processor time is the nodes': f+1 of them send the same 1.2 kB, and each reads a whole request to find a part of it. An offset per transfer in the log's index, or one copy and f hashes, would lower that. The other half is spread over JSON, validation and XML.

## The nodes' cost

`dimora-testbed` with `banks.details_bytes`, 4 nodes, 2,400 banks and the generator on 4 cores of a busy host, presigned, one transfer per request, 12 s, data in memory. Three alternating runs.

| offered per second | details | settled per second | µs per transfer and node | bytes on a node's disk | p99, ms |
|---|---|---|---|---|---|
| 20,000 | none | 19,900 | 25 to 26 | 156 | 61 to 120 |
| 20,000 | 900 bytes | 19,700 to 19,900 | 30 to 35 | 1,382 to 1,476 | 103 to 2,072 |
| 40,000 | 900 bytes | 17,100 to 23,900 | 31 to 38 | 1,669 to 1,961 | 15,000 to 23,000 |

The four shared cores end at about 24,000/s. Beyond that, resent copies are stored too, which adds up to 40%. Details of 900 bytes become 1,200 of ciphertext, of which 160 are seals and 117 padding. Each node receives every transfer, so 1 Gbit/s ends at about 90,000/s (computed).

## Other paths

A million entries in JSON pages, read by Python, take 6.0, 8.5 and 11.9 s against 3.4, 4.8 and 6.5 s as one CSV export. They took 9 times as long as the library. The first `local start` with 2,400 banks takes 4.1 to 4.4 s against 5.5 to 5.8 s, with the data in memory; the earlier 25 s did not recur.

A million undated text ids import in 35 to 38 s. A lane acks at most 131,072 operations/s, each such id weighs 3 or 4, and a file uses one lane. 400,000 of them took 5.1 s on 2d7b256, 9.2 to 10.0 s with and without notes, and 12.7 to 13.9 s a few commits later, when the nodes' admission had changed. That last step was not bisected. Spreading a file over lanes would lift the bound, but its requests could then execute out of order.

## Reading without hashing

A profile of the payee's feed and camt.053 had the nodes' readers as the largest part. To return one page, a node copied each request of 500 kB five times, hashed it,
and decoded all of its transfers. It did so once for the entries and once or twice for the details.

| change | gain by itself |
|---|---|
| `StoredTransfers` locates a transfer in the bytes that were read, under the log's checksum | the nodes' CPU for the feed fell from 3.6 to 1.8 s, and for camt.053 from 5.1 to 2.4 s (one run each; 2.6 and 3.4 s in a second, under the profiler) |
| the schema's children are found by name, and the XML writer scans a path or a text once | not timed apart |
| an entry's details become JSON on the converting threads | not timed apart |
| a cache of recent requests on the node | not built: reading and the checksum are now a small part |

`benchmarks/customer_payments.py`: 100,000 payments, 4 nodes and the readers on 3 cores of a host with a load average of 80 to 120. Three alternating runs, in seconds.

| | 2eb2549 | now | now, without details |
|---|---|---|---|
| camt.053 | 3.4, 4.0, 5.3 | 2.6, 3.6, 3.3 | 0.7, 1.0, 0.9 |
| `/v1/credits` | 2.8, 5.6, 3.6 | 2.3, 2.9, 3.2 | 1.0, 1.1, 1.2 |
| `/v1/messages` | 3.8, 5.7, 5.9 | 2.5, 4.1, 4.0 | 1.3, 1.5, 1.5 |
| CSV | 2.2, 3.7, 3.9 | 2.0, 3.0, 2.5 | 0.4, 0.6, 0.6 |
| import, which did not change | 5.4, 8.3, 7.4 | 6.3, 8.4, 7.8 | 1.2, 1.6, 1.7 |

So the feeds are 2.0 to 2.8 times slower with details, and camt.053 3.6 to 4.0 times. No function but `memmove` has over 4% of what is left. An entry with details is
about ten times as large, and f+1 nodes each send it, so the next step is one copy and f hashes, which changes the client protocol.
