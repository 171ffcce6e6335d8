# The settlement date is the business day of the block

**Problem.** Messages, statements and imports took the UTC date of the ledger's time. After the cut-off, that day's close does not hold the payment.

**Rule.** A node answers `BusinessDays` with the first height of each day in a range, and the client takes f+1 equal answers. The day of a block never changes, so the query needs no order.

| option | result |
|---|---|
| compute the day from the cut-off in the cluster file | The cut-off can change, and an idle ledger closes a day only in its next block. |
| store the day in each entry | It changes a stored format, and earlier entries lack it. |
| an ordered read | It adds a round of agreement to each page of a feed. |

A status is sent without its date if the query fails. An import asks for the open day only for a date that would otherwise be in the future.

**Cost.** Measured as in [payment-identity.md](payment-identity.md#cost): a pacs.008 took 28 ms against 27, and a camt.053 of 42,000 credits 572 ms against 403, with runs of 406 to 736 and 378 to 607.
