# Batching in the gateway

## Problem

A bank's systems send one transfer per HTTP request. Every node verifies every signed request, so signing each transfer alone spends the cluster's CPU on one bank. Waiting to fill a request adds latency. The target is 20,000 transfers/s with under 5 ms added at p99.

## Measuring the added latency

Subtracting the p99 of a direct client from the p99 through the gateway does not work: the ledger's p99 varies between runs by far more than 5 ms. Each response carries the ledger's share in `Server-Timing` instead, from signing to the verified receipt, and the load generator subtracts it per request. What remains includes HTTP in both processes and the generator's own lateness, so it overstates the gateway's share.

The first generator opened a connection whenever none was idle. On a busy host that fed on itself until it reached the gateway's limit of 16,384, and then hung: further connections waited in the listen backlog behind idle ones. The gateway now closes a connection beyond its limit, and the generator opens a fixed pool first.

## Results

`benchmarks/gateway.py`, 20,000 transfers/s for 15 s, with 13 nodes on the same idle 32-core host. The first two rows ran alternately; the third is a single later run on newer node code.

| design | threads in the gateway and the generator | added p50, ms | added p99, ms | gateway cores |
|---|---|---|---|---|
| no batching | 2 | 2.0, 1.8, 4.5 | 10.9, 11.1, 59.4 | 1.7 |
| sleep 1 ms after each request | 2 | 3.7, 3.5, 4.0 | 18.5, 14.2, 27.9 | 1.1 |
| 1 ms interval | 8 | 2.4 | 5.14 | 1.2 |

We expected the batching delay to dominate. It does not: without any batching the p99 was still 11 ms. Our explanation is that a block answers about 500 requests at once, and two threads need several milliseconds to write those responses, as the generator does to read them. The third row changed the timer and both thread counts together, so it does not say what each gained. Tokio rounds a 1 ms sleep up to the second tick, which an interval avoids.

Batching stays because it lowers the total: in the alternating runs the p50 from request to response was 40 to 43 ms with it, and 49 to 70 ms without.

That one run missed the target by 0.14 ms, and the miss did not reproduce. Later the same gateway and node code gave an added p99 of 3.80 ms over 15 s, and with faster nodes (commit 3a4000a) 3.36, 3.32 and 3.19 ms. The gateway's code for this path did not change, so we attribute the difference to the host.

To see where the time goes, we timed each stage with temporary headers, in alternating runs of 4 s. The second design sends a batch as soon as it has ten transfers (commit c8a8baa). Each cell is the p99 in milliseconds, of two runs:

| stage | 1 ms interval | ten transfers or 1 ms |
|---|---|---|
| the generator starts the request late | 0.39, 0.34 | 0.57, 0.41 |
| the transfer waits for its batch | 1.13, 1.15 | 0.80, 0.76 |
| from the receipt until the handler runs | 0.87, 0.87 | 0.88, 0.85 |
| HTTP and sockets, in both processes | 1.82, 1.57 | 1.97, 1.79 |
| added in all | 3.29, 3.00 | 2.96, 2.78 |
| from request to response | 56.9, 53.9 | 58.8, 55.8 |

Most of it is the burst of responses after a block, which scales with the speed of the cores. The second design gains 0.3 ms here, at least doubles the signatures that the cluster verifies, and was no faster in total, so the interval stays.

Waiting for the previous receipt before sending the next request, as group commit does, needs no timer, but it would add up to a whole wide-area ordering time. It was not built.

A transfer that asks for its receipt is never batched, because a receipt discloses its whole request, and a bank hands receipts to third parties.

## A quadratic statement page

The same benchmark showed 45 ms beyond ordering for a page of 1,000 entries, on a small ledger and a large one. It looked like a delayed TCP acknowledgement, but the time grew smoothly with the page size. The node decoded a request from its start for every entry, which is quadratic in the 1,000 transfers of an import's request. Decoding each request once brought it to 5 ms.
