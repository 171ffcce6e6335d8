# A feed that had missed nothing could not resume

**Found by** models that tested the `clients` and `public` areas on real processes.

**Symptom.** The cursor of the last credit failed for good once the bank's later debit was pruned. The error named no usable cursor.

**Cause.** The cursor passed debits only in memory.

**Fix.** The feed reports such cursors: `FeedEvent::Cursor`, the event `cursor`, and `account watch --all-cursors`. The error names the lowest usable one. `account watch` now shares the code of the gateway, so it also retries the lookup of a counterparty.

**Rejected** (argued). Printing the lines by default breaks programs that read each line as a credit. Nodes cannot vouch that pruned entries were debits, since they drop them.

**Test.** `feed_reports_the_cursor_after_debits_and_names_the_lowest_usable_one`.

**Cost.** The gateway's feed has a new event, which a reader must ignore or store.
