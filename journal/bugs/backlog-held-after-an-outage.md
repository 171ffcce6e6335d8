# After an outage, backlogs waited beside idle nodes

**Found by** the model that cut the quorum for 3 s in every 6 on 13 machines. The largest bank waited 21 s. It was traced on 4 nodes, with each client's windows and the nodes' gauges read every 100 ms.

| cause | evidence | fix |
|---|---|---|
| After a refusal only a barrier lifts the window of requests, and one request made no barrier due | windows of 1 to 16 requests for 8 s | a full window gets a barrier |
| The first round of refusals looked like an overload | 32,000 requests failed at once, and the nodes got none of them for 1 s | nothing fails for as long as the stall has lasted |
| The node's bound on its own signature checks was 50 ms of the rate that it had let through. It cannot grow once a round takes that long, and an outage cut it to 64 KiB | queues of up to 3 MB, megabytes free in the admission window, no wait for a verifier, half of the cores idle | 150 ms while no request waits for a verifier, and no decay without demand |
| A request that its lane already had was answered at once, and convicted nodes that held fresh ones | 17,000 requests moved from the best node | such a receipt is no evidence |
| Every client started with 256 KiB per node | 30,000 to 90,000 refusals per node in the first second, on 13 machines | 32 KiB |

Longest waits of 4 nodes at 130,000/s on 16 shared cores, one run each, cumulative:

| build | wait | drained per second |
|---|---|---|
| the first two fixes | 12.3 and 13.0 s | 170,000 to 220,000 |
| and the node's bound | 4.9 s | 260,000 to 350,000 |
| and the start at 32 KiB, with a window that returns to the mean rate after a refusal | 5.1 s | 260,000 to 340,000 |

The mean rate showed no gain, and was dropped. The small start stays for the client's model, where 12,000 requests take 13,900 sends instead of 28,300. We first took the client's windows for the whole cause; they only followed the node's refusals.

**Cost.** `Overloaded` comes up to 3 s later after a stall. Up to 150 ms of admitted requests can wait first in, first out, until a verifier falls behind.
`overload/threefold-single` shows that, in three alternating runs on a quiet host before and after the node's bound:

| | median of all requests, ms | small banks' longest wait, s | settled/s |
|---|---|---|---|
| before | 699, 480, 459 | 4.5, 2.4, 2.6 | 34,800, 47,900, 45,600 |
| after | 722, 790, 704 | 2.7, 3.0, 3.0 | 47,200, 47,800, 48,400 |

**What remains.** Before the last row, 13 machines at 250,000/s gave 10.5 and 18.6 s. A period settles 1.3 to 1.45 of its 1.5 million, and fair shares put the shortfall on the largest bank.
4% of the ordered requests are copies, and 6 to 8% on one host with real packets. A node refuses with `no_quorum` even what its lane has, and some of those resends probably reach the far side before the batch does. A node could keep such requests pending instead; that was not built.

**Tests.** `node_that_has_refused_a_few_requests_gets_a_backlog_without_receipts`, `backlog_of_an_outage_does_not_fail_as_overloaded`, `backlog_of_an_outage_is_mostly_sent_once`, `limit_grows_beside_idle_verifiers_and_outlasts_an_outage`, `retry_that_was_already_executed_convicts_no_node`.
