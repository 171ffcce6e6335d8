# The held bank was ranked below banks that never waited

**Found by** runs at peak load, where the busiest payer was tenth in the evidence.

**Cause.** Of the banks in equally many held batches the rarest came first, and a batch's payees counted like its payers. One batch has many
rare payees by chance.

**Fix.** Among the banks that were held once, the submitters come first. With repeated holds the order is unchanged, so a censored payee is still found.

**Cost.** A censored payee that was held only once follows the batch's payers. A busy payer still follows the rare payers of its batch,
which have waited as long.

**Test.** `a_busy_payer_that_is_held_once_ranks_above_the_payees_of_its_batch`.
