# A repeat paid twice after the payee's branch had registered

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** A payment to a branch's BIC went to the head office. The branch then registered as a bank. The repeat under a new `MsgId` paid the branch,
and the retry of a two-phase transfer was a conflict.

**Cause.** Guards and compared details held the bank that the BIC named at the time of the request.

**Fix.** One module derives them from the head office, which cannot change. A payment to a branch also checks the guards that 0.3.0 wrote under the branch's id.
See [payment-identity.md](../payment-identity.md).

**Cost.** In [payment-identity.md](../payment-identity.md).

**Tests.** `every_input_keeps_its_first_outcome_after_every_change` and `guards_that_release_0_3_wrote_for_a_branch_still_find_their_payments`.
