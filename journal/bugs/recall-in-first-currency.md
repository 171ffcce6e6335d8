# A recall without an amount overtook its payment

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** A bank with two currencies recalled a payment with a camt.056 that stated no amount. The payee's feed had the recall before the payment, and
an identical resend was a conflict.

**Cause.** The recall took the sender's first currency at the time of the request. That chose its partition, and was compared on a repeat.

**Fix.** It takes the original's currency.

**Tests.** `recall_without_an_amount_follows_its_payment_in_the_feed` and `every_input_keeps_its_first_outcome_after_every_change`.
