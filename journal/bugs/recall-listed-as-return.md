# A recall was listed as a settled return

- **Found by:** two models that tested the reports and the record of requests, on running processes.
- **Symptom:** `ledger transfers` on the nodes had a settled row of 0.00 for each camt.056 and camt.029, which `--data` and `--bank` lacked. `ledger watch` printed it as a transfer with `return_of`.
- **Cause:** Entries say whether they are notices, and the stream's outcomes did not.
- **Fix:** An outcome carries the ledger's own classification. Lists omit notices, and the stream has the kind `notice`, under the same cursors. The audit compares that kind with the entry's.
- **Sibling:** `--id` listed a notice from its record.
- **Cost:** None measured; it is one flag per outcome.
- **Test:** `ledger::completeness::no_source_lists_a_recall_as_a_payment` in `dimora`.
