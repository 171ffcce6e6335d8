# The search for a recall missed some, and read too much

**Found by** a model that tested the fix of `return-names-two-payments.md` on real processes, before its release.

**How it showed.** A return that quoted its delivered recall got a final `RJCT`, if the recall had preceded the payment, or release 0.3.0 had booked it in another currency. And 40 returns
whose recalls were the account's last entries took 45 s, against 5 before that fix.

**Cause.** The search read one account, always back to the payment and never beyond it.

**Fix.** It reads all accounts backwards, starts with one page, and ends once each transaction has its recall.

**Cost.** A return that no recall explains is refused only after up to 120,000 entries of each account have been read.

**Test.** `return_may_quote_a_recall_that_preceded_its_payment_in_another_currency`. No test counts the pages.
