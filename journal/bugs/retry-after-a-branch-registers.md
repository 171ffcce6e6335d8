# A retry was a conflict after a branch had registered its BIC

**Cause.** The BIC named the head office at the first attempt and the branch at the second, so the signed payee differed.

**Options.** Treating every conflict with a branch's head office as a duplicate would report `settled` for a branch that was never paid, if an id is
reused after the registration. Reading the record and comparing it locally would leave the caller with a receipt that says `conflict`.

**Fix.** If a BIC named the payee, and the cluster file's updates show that the branch registered no earlier than the first outcome, the transfer is sent
once more to the head office. The id has an outcome, so that pays nothing, and the ledger compares the other details.

**Test.** `retry_after_the_registration_of_a_branch_is_a_duplicate`.
