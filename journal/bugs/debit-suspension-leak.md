# A payee learned of a suspension of debits

**Found** by a model that checked the manual's promises on real processes. `suspend-bank --debits-only` promises that no other bank learns of it. A payee read `payer_suspended` in two ways: as the status of a rejected transfer, and when it accepted an earlier reservation. The payer was not among the public suspensions, so that named a bank that is short.

**Fix.** The record of such a rejection has a flag that hides it from the payee, also after `resume-bank`. An earlier reservation now settles, since its cover was set aside before the suspension. Notices move no money, and pass too.

**A third way** showed when the same model checked that fix: `resume-bank` is an update of every member's cluster file, so the end of the suspension named the bank. The new action `ResumeDebits` is not published, and the ledger rejects `resume-bank` while only the debits are suspended. Choosing the action from the cluster file would have broken a suspension and its end that are prepared together.

**Not taken.** Hiding the record whenever the payer is not publicly suspended at the time of the read would have hidden a full suspension's rejections after its end, which the payee had already seen. A new result code would have broken programs of 0.2.0. Releasing the reservation under a neutral reason would have been a false answer.
