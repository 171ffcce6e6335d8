# A copy of a settled payment got a final `RJCT`

**Found by** a model that sent ISO 20022 messages to a running cluster.

**How it showed.** A settled pacs.008 without a UETR was resent with `PssblDplct`. The answer was `RJCT`, after which a bank pays again.

**Cause.** The gateway refused a transaction for which it could derive no id, and wrote every refusal as `RJCT`. Without an id it cannot know what another copy
did.

**Fix.** A flagged copy under its first `MsgId` has its first id, and gets the first outcome. Any other transaction without an id, or flagged and invalid, gets
`PDNG` with the reason. Only a receipt gives `RJCT`.

**Cost.** A transaction with a malformed UETR has no final status until it is corrected.

**Tests.** `copy_that_cannot_be_identified_gets_no_final_rejection`.
