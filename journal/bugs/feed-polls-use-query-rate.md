# Idle feeds used a bank's whole query rate

**Found by** a model that read the code (`review`).

**Symptom.** 40 currencies, or fewer in several feeds, reach a bank's limit of 200 queries a second.

**Cause.** Each feed polled once per currency every 200 ms.

**Fix.** All feeds of a client share 40 polls a second.

**Cost.** With over 8 accounts in waiting feeds, a credit is noticed later: 25 ms per account, and at most after 3 s.

**Test.** `idle_feeds_of_a_client_share_one_rate_of_polls`, which measured 191 a second before.
