# A failed second request hid settled transfers

**Found by** a model that read the fixes for redating and for unnormalized references. A test then showed it on running nodes.

**Symptom.** A bulk request or an import sends a second request if one transfer needs another creation time or its reference as written.
If that failed, all transfers were `unknown`, even those with a receipt. After a failure of the signer, a settled one read "this attempt sent nothing".

**Cause.** Two copies of the logic each returned the second request's error for the whole call.

**Fix.** One function sends the second request. If it fails, only the amended transfers are `unknown`, and the response is 200 with the first receipt.

**Tests.** `failed_second_request_keeps_the_outcomes_of_a_bulk_request`, `failed_second_request_keeps_the_outcomes_of_an_import`.

**Cost.** A response of 200 can now hold `unknown` transfers beside settled ones.
