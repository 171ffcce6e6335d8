# A gateway without the details secret settled the wrong instant payment

**Found by** a model that tested the fix in `status-needs-pruned-entry.md`, before its release.

**How it showed.** After a rotation of the details key, a gateway still had the earlier secret file. A pacs.002 with the UETR of one payment and the
`OrgnlEndToEndId` of another settled the first.

**Cause.** That fix skipped the comparison of undecryptable identifiers for every action, and only status requests needed it.

**Fix.** A decision, a return, a recall or an answer whose identifiers cannot be compared gets `PDNG` and `details_secret_unusable`, and its id stays unused.
Such a decision still blocks an opposite one in its message.

**Cost.** That gateway cannot decide a payment by a message that states identifiers, unless it has delivered the payment itself. No read is added; not timed.

**Tests.** `gateway_without_the_details_secret_executes_nothing_that_it_cannot_compare`.
