# A retry that a node held back paid again

**Found by** a model that read the rules as a hostile node ([exactly-once.md](../exactly-once.md)). A test then showed it on running nodes.

**Symptom.** A transfer settles on day 0. On day 6 the bank retries with a new creation time and gets no answer. A node orders that
request on day 8, and it pays again. So does an undated file that was copied on day 6 and is imported on day 8.

**Cause.** Only an ordered submission extended the key's retention, and the retry stays executable for one window after its creation.

**Fix** (rule version 3). A record is stored for a second window. There it counts only for a submission that was created while the key was
retained, so reads, `created_too_long_ago` and the reuse of an id after the window are as before. A record that had expired at the upgrade never
counts again, because some nodes have dropped it.

**Rejected** (argued). A signing time in the request would need only hours of extra storage, but the nonce has 8 random bytes, a new field
breaks older nodes and verifiers, and older clients would stay exposed. A default `expires_at` records `rejected` under an id that has paid. An
earlier creation time for undated transfers stops a daily repeat from extending the window.

**Cost** (computed). The id log and index double: 144 GB instead of 76 at 2,000 transfers/s, and 8 GB of filters instead of 4 for 1.5 billion ids per
window. A rebuild of the index and a snapshot grow with them. The effect on latency at that size was not measured.

**Still open: an undated repeat that is created after the window.** The ledger cannot tell it from the reuse of an id, which b6509b0's guide
calls a new payment. Keeping ids for ever would answer such a payment with the first one's `settled`, and add 10 GB a day. Refusing undated
transfers would refuse the first example of the bank's guide and of the gateway's, and callers would add the current time, which protects nothing.

**Tests.** `a_retry_that_was_created_in_the_window_pays_nothing_whenever_it_is_ordered`, `retry_that_is_dated_inside_the_id_window_pays_nothing_after_it`.
