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
