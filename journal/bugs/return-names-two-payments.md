# A return with another payment's `EndToEndId` returned a payment without identifiers

**Found by** a model that tested the fix in `quoted-recall-rejected.md`, before its release.

**How it showed.** A pacs.004 had the delivered `MsgId` of a payment from JSON, and the `OrgnlEndToEndId` of a pacs.008. It returned the first, which
nobody had recalled. 0.3.0 does so too.

**Cause.** A recall of a payment without identifiers may state any, and a return may quote that recall. The gateway therefore compared none. Nor did it compare
those of a pruned payment.

**Fix.** If a return or an answer states identifiers that its payment lacks, the gateway reads the account backwards to that payment, and accepts only those of
a recall of it. If that search ends after 120,000 entries, or the payment is pruned, a return or a decision must state the original amount. Otherwise it gets
`PDNG`, and its id stays unused.

**Dropped.** Accepting only the payment's text id, in the recall too: that gives a final `RJCT` to a return that quotes a recall which is already delivered.
Refusing every return of a pruned payment that states an identifier: hubs always state one, so no such return would execute.

**Left.** Where nothing can be compared, a return still executes if it states the identifier of another payment of the same amount. A recall that 0.3.0 booked
in another currency than its payment's is not found, so a return that quotes its invented identifier is rejected.

**Cost.** Up to 120 pages of entries, only for a message that states an identifier which its payment lacks.

**Tests.** `return_with_the_end_to_end_id_of_another_payment_is_refused`, `original_whose_identifiers_cannot_be_read_has_a_status_and_can_be_returned`.
`return_that_names_two_pruned_payments_of_one_amount_is_refused` is expected to fail.
