# On congested links the queue of the busiest link grew without limit

**Found by** a longer commit interval, with which `full_links_replace_at_most_one_primary_and_stay_useful` settled 240 to 269 requests/s in seven of eight seeds, and needs 270.

**Cause.** The pacing of group commits follows the queue that f+1 links share. So it keeps the typical link just full, and any link that carries a little more
has a growing queue. The node behind it sees all its peers late and slows its own votes, which makes room for more of the others'. With the earlier interval
the queue reached 2.5 s too, and the correct primary behind it was replaced, but the test allows one replacement.

| attempt | longest queue in 30 s |
|---|---|
| none | 2.5 to 3.2 s |
| the estimate falls eight times more slowly once a queue recurs | over 1.6 s, and a replacement |
| the same after any queue within 2 s | 2 to 3 s: a steady estimate keeps the links full just as well |
| fewer statements for a peer with a longer queue, while the shared queue is over 100 ms | 0.7 to 1.0 s |
| **the same at any shared queue** | 0.38 to 0.42 s, and no replacement, in four seeds |

Pacing everything by the worst link was not tried, since one slow or hostile node could then add 100 ms to every step.

**Cost.** While the links share a queue, a peer gets a vote up to 100 ms later, and by at most a quarter of its own queue.

**Test.** The one above.
