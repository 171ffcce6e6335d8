# A return with another payment's `EndToEndId` returns a payment without identifiers (open)

**Found by** a model that tested the fix in `quoted-recall-rejected.md`, before its release.

**How it showed.** A pacs.004 had the delivered `MsgId` of a payment from JSON, and the `OrgnlEndToEndId` of a pacs.008. It returned the first, which
nobody had recalled. 0.3.0 does so too.

**Cause.** A recall of a payment without identifiers may state any, and a return may quote that recall. `check_payment` therefore compares none, and does not
know whether a recall exists.

**Not fixed.** Two options were considered, and neither was built:

- Accept only the payment's text id or reference, in the recall too. That refuses recalls that 0.3.0 accepts, and gives a final `RJCT` to a return that quotes
  one that is already delivered.
- Accept an identifier only if a recall of that payment states it. That is exact, but a recall is found by its own id, so it needs a scan of the account's entries since the payment.

**Tests.** `return_with_the_end_to_end_id_of_another_payment_is_refused` is expected to fail.
