# A bulk request to a branch's BIC got no answer for minutes

**Found by** a model that tested the `clients` area on real processes.

**Symptom.** 8,192 transfers to `DIMOZZ02ABC` got no answer in 60 s.

**Cause.** Such an alias is never cached, and each transfer waited for its own ordered read.

**Fix.** Each distinct alias is looked up once per request, 256 at a time, and all within one timeout.

**Test.** `bulk_request_looks_up_each_branch_once`.

**Cost.** None known: the fix only removes reads.
