# A node served evidence from blocks that agreement had not committed

**Found by** a model that reviewed the trust rules in a later, abandoned version, by reading.

**Symptom.** A node that has missed a revocation can execute forged blocks. With f hostile nodes it then completed the f+1 answers
on which `verify evidence` accepts an item under the stolen key.

**Cause.** Evidence names no block, so its query skipped the check that the other reads make.

**Fix.** The node serves or attests evidence only once agreement has reached the last block that it had stored at the read.

**Cost.** It waits for up to 1.5 s, and then refuses. So a cluster that restarts without a quorum serves no evidence.

**Test.** `evidence_is_neither_served_nor_attested_on_a_status_that_predates_the_execution`.
