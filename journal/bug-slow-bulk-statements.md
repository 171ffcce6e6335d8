# Statements and feeds of large requests were slow on a busy node

**Found by** a model that tested the `core` area, as a regression from `b6509b0`.

**Symptom.** On saturated cores, the entries of a request of 8,192 transfers were read 6 to 10 times slower than in `b6509b0`, and a feed
could fall behind for good.

**Cause.** [Slices are sized by their time](bug-feeds-livelock.md), and each reads and decodes its request anew. Once that
alone took over 5 ms, every slice had 4 entries, which made it no cheaper.

**Fix.** The time now sets how many requests a slice may read. A slice takes up to 128 entries from those.

**Measured** once each, with the whole cluster on one core: a CSV statement of 8,192 entries took 4.4 s before and 0.8 s after,
in development builds, and 0.6 s in the release build of `b6509b0`.

**Test.** `a_history_prefix_has_all_entries_of_the_requests_that_it_reads`, in the storage crate. Only the tester's script
covers the node's loop.

**Cost.** A slice that ends early has looked up the history chunks of 128 entries, at most three.
