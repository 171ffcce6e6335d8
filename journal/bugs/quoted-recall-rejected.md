# A return that quoted its recall was rejected

**Found by** a model that tested the fixes of messages and files, before their release.

**How it showed.** A payment from JSON has no `EndToEndId`. Its recall stated one, and was delivered. The answer and the return that quoted it got `RJCT`.

**Cause.** For a payment without identifiers, the payer's gateway compared none, and the payee's required that none is stated.

**Fix.** Neither compares them in a recall, an answer or a return. The amount is still compared, and a decision or a status request must still state none.

**Cost.** A return could then name two payments: `return-names-two-payments.md`.

**Dropped.** Refusing the recall. Hubs fill that element, and 0.3.0 has delivered such recalls.

**Tests.** `answers_may_quote_the_recall_of_a_payment_without_identifiers`.
