# Full links replaced correct primaries, and little settled

**Found by** models that ran the cluster on separate machines, and again on one host (`watchdog`).

**How it showed.** Seven nodes at 3,000 transfers/s on half of the 20 Mbit/s that they need: three primaries were replaced in a minute, and 9 to 20% settled.

**Cause.** A count of bytes by message type showed three things. Votes and proposals, which are sent by the clock, took 60% of the link. Once they queued, fetches, forwarded certificates and repeated view changes took up to four times the link. And nothing bounded the bytes of a lane below 400 kB of pending requests.

**Fix.** The excess of the round trips over their baseline paces group commits, fetches and repeats. On congested links an uncertified batch of a lane that is still arriving is not fetched.

| added, real processes, one run each | 10 Mbit/s | 4 Mbit/s, which carries about 2,100/s |
|---|---|---|
| limits that follow the latency | 13%, two replacements | |
| pacing, and slower fetches and repeats | 100%, none | 1,300/s, and waits that grow for all banks |
| the send window | | 820/s: each batch was also fetched, since votes overtook it |
| a baseline of 10 s | | failed: it absorbed the standing queue, and the control switched itself off |
| a baseline of 5 minutes, refusals, no fetch of an arriving lane | 100%, none | 1,260/s; the 100 smallest banks waited 4.5 s at the median |

A rise of the estimate that was only limited in rate took a resumed node's stale announcements for a queue, so a queue must now last 250 ms.

**The send window and its refusals were removed again.** A model that tested them found waits of 41 to 53 s where the old code had 4.5 s: with a longer route and slow syncs, or with jitter, an unloaded certificate takes longer than the estimate, and the window shrank to its minimum. A window must first check that shrinking shortens the delay.

A load that exceeds the links even with few votes is shed by [a later window](load-beyond-the-links.md).

**Cost.** A route that becomes longer is paced like a queue for 5 to 10 minutes: with 400 ms more, the median wait was 1.2 s instead of 1.0.

**Test.** `slow_clusters::full_links_replace_at_most_one_primary_and_stay_useful`.
