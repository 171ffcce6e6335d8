# Late replies cost every bank its receipts

**Found by** a model that checked the fix in `late-messages-look-like-slow-clocks.md` on real processes.

**How it showed.** With 2.5 s on every link, the ledger ordered 300 resent requests a second, and no bank got a receipt for 100 s.

**Cause.** A node took the replies for a block as lost 2 s after its execution, and told the banks to resend. The replies for each resend were as late.

**Fix.** The 2 s apply only once a later block is certified. Otherwise a block waits as long as a pending request, 30 s.

On the same links all requests now settle in 16 s, and in 22 s at 3.5 s.

**Cost.** While no certificate arrives, outcomes are kept for longer, within the same limit of 1,048,576.

**Test.** `late_replies::bank_gets_a_receipt_although_every_certificate_is_seconds_late` in `dimora-node`.
