# Balanced verifiers, substitutes by lag, and withdrawal

**Problem.** On 13 machines at 120,000 requests/s, the four nodes of the primary's region verified about 800 batches/s and the others 270 to 490.
With one node per region the primary verified every lane. The hypervisor took up to half of the processors of one to three machines at a time. A certificate
waits for the slowest of exactly f+1 verifiers, and the slow machines spent a third of what they had left on checks.

## Balance

All nodes must agree on a lane's verifiers, since a gap costs 75 ms and a substitute for 10 s.

| source of the choice | verdict |
|---|---|
| **the rates in the last 256 delivered blocks** | Chosen. It needs no message, and every node derives the same rankings |
| each owner announces its verifiers | Independent choices oscillate, and a hostile owner picks its victims |
| each node's own measurement | Nodes disagree near every tie |
| windows of ledger time | A clock error can stop the window, and a restarted node then disagrees for as long |

The busiest lane chooses first. It takes its own region, then the primary's, and within each the least loaded node. Letting the lanes choose one verifier
each in turn left a node with 60% of all requests when one lane had 45%. Choosing lane by lane stays within 50% there, and within 45% for the lanes' shares of the run above,
against a mean of 38%. Those are unit tests at 500,000/s, for every primary.

Full balance is not free: a verifier outside the two regions adds a detour of 10 to 25 ms (`signature-verifiers.md`). So a node gives way to a distant
one only above 150,000 signatures/s and 110% of the mean. At 250,000 requests/s the primary's region therefore still checks up to 60%.

The rates are 5 to 10 s old, and a node that has just started has none for as long. A replaced verifier goes on for 500 ms, since nodes deliver the deciding block at different times.

**What failed.** At first a primary that is alone in its region was never preferred. With 4 nodes in 4 regions that fixed the known issue
`three_times_the_capacity_of_the_verifiers_keeps_the_throughput`, but five simulations that depend on who verifies changed their result. One of them,
`node_that_has_accepted_proposals_under_a_replaced_key_is_no_veto`, had a wait of 5.3 s against its limit of 5 s, once its slow node was a verifier. That was not traced.
Such a primary now keeps the lanes under 1,000 requests/s, where it saves a detour. The known issue stays, because its overload ends before any rate is measured.

**On 13 real nodes** on one host without AVX-512, with the reference network and 40,000 presigned requests/s for 14 s. The versions alternated, and the new one has the client's changes too.
The generators were 1.4 to 3.0 ms late at p99.

| | p50, ms | p99, ms | `verify` on all nodes, µs per request | on the busiest node, % of a core |
|---|---|---|---|---|
| before | 223, 206, 207 | 258, 227, 230 | 104, 100, 100 | 54, 53, 54 |
| after | 209, 207, 208 | 241, **246, 243** | 103, 100, 102 | 51, 51, 54 |

The host withheld processor time in the first run. Below the limit the balance changes little, as intended, and the substitutes by lag cost nothing visible. But p99 rose by 15 ms.
The lanes of the primary's region need one verifier elsewhere, and took the least loaded node, which is in the most distant region: its nodes' share rose. Outside the two regions
the fixed order now decides, until a node reaches the limit. That correction has a unit test, and was not measured again. No run on real nodes has exceeded the limit.

## Substitutes

| case, simulated | before | after |
|---|---|---|
| 13 nodes, one verifier 65 ms slower: the mean wait, which is usually 240 ms | 300 ms | 240 ms |
| 4 nodes, a hostile verifier, and its substitute always has 600 checks outstanding: the first two waits, usually 230 ms | 1,270 and 1,280 ms | 370 and 260 ms |

- A node counted as busy from 512 outstanding checks, which is half of one round. It is now busy only if the oldest has also waited for 50 ms.
- A verifier that lags the quorum's acks by one tick gets a substitute, whether or not the batch is certified. Waiting for a missing certificate instead would hide the lag while the substitute
  works, and delay the lane again each time that it expires.
- A permanent sixth and seventh verifier would need no detection. They would add 20 to 40% to the checks when no node is slow, and 50% with 4 nodes.

## Withdrawal

A verifier whose ack is missing 50 ms after a certificate pauses for 1 s, and resumes as soon as the lane waits for a tick. In a simulation of 7 nodes, one that is 60 ms slower checks 279
signatures in 2 s instead of 2,699, and the lane's waits stay at 40 to 50 ms. A pause without a minimum duration would save nothing, because a node that resumes checks all uncertified batches.

Substitutes are chosen by rank, not by lag. A slow substitute is passed over only by the step to all nodes after 150 ms. Counting the substitutes' lag too was not built: a new one looks late
for its first round trip, so each would recruit the next.
