# A status request or a return failed while one node was down

**Found by** a model that tested the fixes of messages and files, before their release.

**How it showed.** Two of four nodes had pruned a payment, and a third was down. Each pacs.028 and pacs.004 that quoted its `EndToEndId` got HTTP 503 after 10 s.
So did a pacs.028 through a gateway without the details secret.

**Cause.** The search for the payment's entry waited for f+1 holders as long as they could exist, and passed every error on.

**Fix.** An entry counts as pruned once f+1 nodes say so, of which one is correct. Its identifiers are then not compared, and neither are those of a status request
that a gateway cannot decrypt (see `decision-without-details-secret.md`). The UETR and the amount still are.

**Tests.** `original_whose_identifiers_cannot_be_read_has_a_status_and_can_be_returned`.
