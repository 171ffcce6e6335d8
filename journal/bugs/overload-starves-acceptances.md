# An overload admitted reservations and refused their acceptances

**Found by** a model that tested heavy and skewed traffic on real processes. With 100 payers and one payee at twice the capacity, 117 to 212 payments/s completed, against 3,500 with even payees.
Through gateways, over 7,000 of 12,000 instant payments expired although their payee had accepted each at once.

**Cause.** The fair queue charged each reservation to one of many payers, and every decision to the one payee. In the payee's client the decisions stood behind its own payments, and failed with them.
A gateway's batched decisions also counted as eight operations each.

**Fix.** A reservation charges its payer for the decision, which then goes ahead. Decisions have their own queue in the node and their own send window in the client, and the first 128 of a request count as one operation each.
`../prepaid-resolutions.md` has the design, the figures of each step and what failed.

**Cost.** A payer of two-phase transfers gets about half as many through an overload. A bank's decisions and its other requests can overtake each other. A decision waits in the client for 2 s before it fails as
`overloaded`, instead of 250 ms.

**Tests.** `real_clients::acceptances` in `dimora-sim`, `tests::prepaid_resolutions` in `dimora-service`, and `scenarios/overload/one-payee.toml`.
