# Expired reservations kept the cover for minutes

- **Found by:** a model that tested the limits.
- **How it showed:** 20 s after 8,000 reservations with text ids had expired on a quiet ledger, 78% were still reserved, and a covered payment got a final `insufficient_funds`.
- **Cause:** a block releases 2,048 reservations, or 82 with a marker and guards, and a quiet ledger makes one block a second. Only the reads of one transfer hid that backlog. The cover, the limits on reservations, the guards and the balance reads saw it.
- **Fix:** under rule version 5 a block marks all that it cannot release. A marked reservation holds no cover, no share of the limits and no pending guard, and stays expired if ledger time falls. Only its entries and records follow later. While over 16,384 wait, each new reservation releases one, so memory keeps its bound.
- **Tried and dropped, on paper:** releasing a payer's backlog when it lacks cover reads the disk three times per reservation, without a bound. Subtracting the overdue sum without a mark lets a reservation settle on spent cover after a fall of time. Faster blocks only shorten the wrong answers.
- **Cost:** marking takes about 1.5 µs per reservation, in the block in which they expire. In three runs of `execution_cost` that block took 15 to 21 ms for 16,384 (4 to 5 ms before), and 1.6 to 1.7 s for 1,048,576 (11 to 12 ms before). [Watermarks](../execution-cost.md#a-million-expiries) have since cut the latter to 0.27 s.
- **Tests:** `quotas::an_expired_reservation_holds_no_cover_before_its_release` and the four that follow it.
