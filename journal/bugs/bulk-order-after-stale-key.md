# A bulk call executed out of order, and rejected a covered payment

**Found by** a model that tested the clients on real processes.

**How it showed.** After a payee had changed its details key, the bulk [900,000 with details; 200,000] gave `insufficient_funds` to the first and settled the second. The call's only receipt also showed its own payments as duplicates.

**Cause.** The ledger skipped only the stale transfer and its chain. The client then sent the request again, and merged the two answers.

**Fix.** From rule version 5 on, one stale seal leaves every new transfer of the request without an outcome. That would let a payee that changes its key in every block stop all payments that share a request with its own. So from the second resend on, the client omits the chains of each payee whose key has changed again, for up to 8 resends.

**Rejected.** Stopping only the later transfers keeps the order, but the last receipt still shows the earlier ones as duplicates. Reading the keys before each call adds a round trip, and leaves a race.

**Cost.** One more pass over a request of several transfers that has details, guards or notes. A payee that keeps changing its key delays the others in its request by two more round trips, as does each further such payee that takes its turn.

**Tests.** `stale_key_gives_no_outcome_to_any_new_transfer_of_its_request` in `dimora-ledger`; `payments_execute_in_order_and_under_one_receipt_after_a_change_of_keys` and `payee_that_always_changes_its_key_holds_up_only_its_own_chains` in `dimora-client`.
