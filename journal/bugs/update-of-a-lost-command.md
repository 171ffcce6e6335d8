# Going back to b6509b0 left lost commands in the cluster files

- **Found by:** a model that tested the operator's tools on running processes.
- **Symptom:** After a key change and the documented way back, the bank could pay with neither key. After the next upgrade no node served a statement, while `status` showed no problem.
- **Cause:** The upgrade step copied only the data, so the cluster files kept an update that the ledger had lost. A node that knows of an unexecuted update takes itself for behind, and nothing reported that it stayed so.
- **Fix:** The step copies the cluster files too. A node that keeps up with the ledger and still has not executed a proven update after 5 s reports `unexecuted_update`, with the remedy. Two testers of that fix hid the problem with an executed and a rejected command under the same number, so a node also compares each update with the ledger's digest.
- **Not done:** A node does not drop the update. Its receipt is valid, and f+1 nodes that could withdraw one could also withdraw a revocation.
- **Cost:** One more kind of problem, which the `status` of b6509b0 cannot read.
- **Test:** the three of `lost_updates` in `dimora-node`, which timed out without the fix.
