# The client took lost entries for the oldest ones

- **Found by:** a model that removed the same history runs from four pruning nodes.
- **How it showed:** a feed stopped 40 stored credits before a hole and named a cursor behind it. With two holes, a period before both
  was refused, and the named start skipped 9,000 stored entries.
- **Cause:** a feed gave up when its page had any lost entry, and the search by time continued after every lost entry.
- **Fix:** the feed halves its page until the very next entry is refused. A search that fails is repeated, and then continues before each
  lost entry that f+1 nodes do not place before the time. On running nodes the feed now reaches the hole, and the period is read.
- **Still open:** the second search was also meant to correct the named start. With two holes it did not: the error still names the end of the last one.
  By reading, the node's bisection for a later stored entry passes over holes, so its bound is late. No change to the node was tried.
- **Cost:** a refused period takes up to twice the searches, and a refused feed up to 9 more queries. Neither was timed. A statement from a start
  before a hole still fails at the hole, and names the next start.
- **Tests:** `feed_delivers_every_stored_credit_before_lost_entries`, `search_finds_every_stored_entry_around_lost_ones`, and the expected failures
  `pruning_error_skips_no_stored_entry_between_two_losses` and `statement_from_the_named_start_is_readable_after_two_losses`.
