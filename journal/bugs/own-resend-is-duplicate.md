# A first submission was reported as a duplicate

**Found by** models that tested the `clients` and `files` areas on real processes.

**Symptom.** After its answers were lost for 3 s, the only call under an id paid and reported that it had "moved no money". An import marked 8,000 new UETRs `DUPL`.

**Cause.** Nodes kept receipts for 2 s, and clients resend for 10 s. The copy was ordered again, and its outcome was reported.

**Fix.** Nodes keep receipts for up to 30 s while they are at most 65,536 outcomes, in which bulk results now count by their size. That does not cover a restart, a full cache or a block without a certificate. So after a resend, a client with a duplicate result asks f+1 nodes which transfers of the same request are the first under their id in the deciding block (a new query), and clears their flag. The signed receipt keeps it, and `verify receipt` says only what a second receipt proves.

A two-phase transfer that has ended reports the block of its end, so there the client first finds the reservation among its account's entries since the call began. That takes an ordered read and a query per 256 entries, within the same quarter of the timeout.

**Tried.** Asking only whether the highest block holds the request. A tester showed that two calls in one block then both were no duplicate, and that an acceptance hid the block.

**Rejected** (argued). Clearing the flag by comparing times would also clear it for a true repeat that was resent. Keeping all 262,144 outcomes for 30 s would triple the cache at the peak load, and report its limit as hit.

**Cost.** The cache holds more at low loads, and no more at the peak. A resent duplicate takes one more round trip.

**Test.** `resend_of_an_executed_request_gets_its_first_receipt`, `second_execution_of_a_call_is_no_duplicate`, `only_the_transfers_that_a_call_has_decided_are_no_duplicates`, `two_phase_transfer_that_ends_before_its_resend_is_no_duplicate`.

**Replaced in rule version 4.** Those queries could time out, and the flag then stayed. The ledger now marks a duplicate that the same item of the same request
has decided, so the client clears the flag with no query, and its 174 lines for this are gone. `second_execution_is_no_duplicate_while_the_nodes_answer_no_query` passes.
