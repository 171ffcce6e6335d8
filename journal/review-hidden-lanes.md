# Review of the forwarding pause, slow links in a view change, and restarts in a takeover

This follows [review-quiet-delays.md](review-quiet-delays.md). Figures are simulated, with one seed, at 4 nodes unless a row says otherwise.

## Reproduced and fixed

| suspicion | control | attack | after the fix | test |
|---|---|---|---|---|
| A node pauses for up to 1 s after it forwards a certificate to a primary with a long ping, and times batches meanwhile. An owner sends that primary a fork and no acks, so it learns the lane only from the others. Its round trips are 450 ms longer, in the cooldown (P4). | it stays | replaced under `overtake` in 1.4 s. With 250 ms in 4.6 s, and at 7 nodes in 3.5 s, under `mixed` | it stays for all 20 s | `hidden_lanes` |
| The links between regions become 300 ms slower each way just before a handover, on an idle ledger of 13 nodes. The new-view timeout stays at 350 ms (P4). This needs no hostile node. | the handover only | three correct successors replaced in 5 s | the handover only, also if four nodes understate their pings | `framing` |
| A node that joined a view by the certificate of a partial first cut restarts, and counts the second cut (W7). | under 1 s without the restart | the view lasts 5.26 s | 0.81 s | `partial_cuts` |
| A node that has the new-view message restarts between the cuts. It restored the new-view timeout only without a chain, so the successor got a lag budget. This was meant as the last row's control. | as above | 3.61 s | 0.83 s | `partial_cuts` |

### The pause

| option | result |
|---|---|
| pause only for the excess over the least ping so far | no change, since links that become slow later look like a queue |
| urgent lanes skip the pause | holds with 250 ms, and fails with 450 ms |
| at most 350 ms | fails at 7 nodes with 450 ms, after 16 s |
| **at most 200 ms** | holds at 4 and 7 nodes |
| a paused node times nothing | on paper: a hostile primary overstates its ping and gains 1 s |

The cost shows in `dimora-sim trouble full-links-80 --transport quic`. Seeds 1 and 2 gave 25,467 and 28,147 requests/s before, and 25,013 and 24,910 after. All four runs had one replacement.
The attack failed where all links were equally long. With round trips 700 ms longer, `lag_integral` replaces the primary without any attack.

### The timeout

The ordering latency now counts as at least one ping and two syncs. The ping is the (f+2)-th highest. On paper, f understated pings make the 2f-th highest that of a
peer in the same region, and with the (f+1)-th one slow correct node lengthens every hostile successor's view. At 4 nodes that second effect remains.

The first runs reproduced nothing: under load, the backups' samples arrived during the votes, except at 4 nodes. Slow processors did not reproduce either, with up to 30 ms
more per message at 13 nodes. The simulator adds that delay as latency, so this does not cover a saturated core.

### The restart

The rank at which a node joined is now set where a certificate starts the chain, which the journal's replay also passes. That alone left 3.61 s. So did restoring the
timeout with the certified heights of the journal. It is now restored once the peers have answered the recovery request.
A node without the new-view message takes every certified batch as the backlog, which also removes the lag budget that the last review left.

## Tried, and nothing found

| suspicion | control | attack |
|---|---|---|
| Two hostile successors of 7 nodes sign the greatest sequence number, and overstate their pings and sync times, with the adaptive intervals | the longest wait is 1.16 s | 1.17 s |
| A hidden lane with the adaptive intervals, and round trips 300 or 450 ms longer | the primary stays | it stays |
| A hidden lane with all syncs 150 or 400 ms slower, since a forwarded certificate waits for a sync | the primary stays | it stays |

The assertions on views, certificates, vote vectors and evidence were read again. Their callers check the same conditions first.

## What remains

All of this was read, and not run.

- The timeout misses a view change that is slow although pings and syncs are short. With two regions, understated pings can still hide the distant one.
- If 2f+1 nodes have lost their disks in turn within one view, and restart with only their newest lock in the journal, the next proposal lacks its f+1 prepares. That costs one replacement.
- A primary that hears every correct node over 500 ms late, and a hostile one at once, overtakes. No observer can tell that from holding a lane.
- A voting node that has not executed the lifting of a bar still votes against that node.

## One more attempt at shorter waits

With the ping in the timeout, its fixed minimum could fall. The ping and the shorter pause did not move these waits.

| longest wait, s | today | a minimum of 250 ms | and twice the backups' latency instead of three times | goal |
|---|---|---|---|---|
| `worst-of-13` | **5.92** | **6.00** | **5.85** | 5.8 |
| `worst-of-7` | **4.83** | **4.83** | **4.76** | 4.4 |
| `full-lanes-of-7` | **4.89** | **4.89** | **4.82** | 4.4 |
| `drop-fill-four-stalls` | 5.64 | 5.60 | not run | 5.8 |

Both were dropped. The measured latency and pings give nearly 350 ms by themselves, so the gain is 0.07 s, and it comes out of a correct successor's slack.
With production's intervals the `worst-of-*` files give 5.48, **4.50** and 3.84 s. With one primary, `worst-of-4` gives 4.11 s, `drop-then-stall` and `full-lanes-of-4` 4.10 s, and
`drop-fill-stall` **4.46 s**, against 4.2 s. No new-view timeout expires in those, and [backlog-cuts.md](backlog-cuts.md) has their parts.
