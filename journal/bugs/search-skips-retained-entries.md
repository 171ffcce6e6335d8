# Payments just after the last pruned entry were not compared

**Found by** a model that tested the fix in `status-needs-pruned-entry.md`, before its release.

**How it showed.** With 1,500 credits pruned and 2,800 retained, 300 of 2,000 returns with a wrong `OrgnlEndToEndId` executed: those of the oldest retained payments.

**Cause.** After a pruned page, `split_span` went on from the page's middle, although pruning may end in its first half. A payment that is not found counts as pruned.

**Fix.** It finds the page's first unpruned entry by bisection.

**Cost.** One more read for a page that is pruned to its end, and at most 11 for the page in which pruning ends. Not timed.

**Tests.** `original_just_after_the_pruned_entries_is_compared`.
