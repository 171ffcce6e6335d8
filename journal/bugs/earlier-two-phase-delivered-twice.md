# A hub got two pacs.008 for one two-phase transfer

**Found by** a model that sent ISO 20022 messages to a running cluster.

**How it showed.** The feed of messages delivered a two-phase transfer from before rule version 4 as a pacs.008 for its reservation, and as another for its
settlement.

**Cause.** The credit of such a transfer does not say that it had a reservation, so it was written as a new payment.

**Fix.** A credit from before rule version 4 is delivered as a camt.054, which instructs nothing.

**Tests.** `two_phase_transfer_from_before_rule_version_4_is_booked_once`, on the fixture of format 3.
