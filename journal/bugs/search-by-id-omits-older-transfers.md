# A search by id omitted the older transfers

**Found by** a model that tested the reports on real nodes with a short id window.

**Symptom.** Bank 1 paid `INV-1`. After the id window bank 3 paid its own `INV-1`. `ledger transfers --id INV-1` then listed only the second, with exit code 0,
although it had listed the first until then. A payer's own second payment under a dated id hid its first in the same way, and that is what an operator looks for after a double payment.

**Cause.** The history was searched only if the id window had no record.

**Fix.** Both are searched, and a record replaces the entries of its own transfer. The history has no index by id, so above 1,000,000 entries,
or if it is pruned, a search that has found a record ends with a warning that names the way to search earlier periods.

**Rejected** (argued). Always searching would make each look-up of today's payment read billions of entries. The markers cover only undated ids.

**Cost.** Below that limit a look-up now reads the history: one query per account or per 1,000 entries, unless `--bank` or `--day` narrows it.

**Test.** `ledger::a_search_by_id_finds_older_transfers_beside_one_in_the_id_window`.
