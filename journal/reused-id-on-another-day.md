# An id that is reused within the id window

**Problem.** The advice for reused ids was to add a date column. That holds for a monthly file. A daily or weekly file with the ids 1 to n, equal amounts and a new value date is inside the id window, so every row read `settled` with exit code 0, and nothing was paid. Each such repeat extended the id's retention, so no later day was paid either. A standing order whose template keeps its UETR or its `MsgId` got `ACSC` in the same way. A model found it by testing the sentence "payer, id and date identify a payment" on four nodes.

**Decision.** The settlement day is part of the 32-bit digest that a record already keeps, so another day is an `id_conflict`. That answer is true for both readings: a retry whose date was rolled forward has been paid, and a new payment has not.

| option | result |
|---|---|
| make the date a part of the id | Derived ids never change, and a retry with a rolled date would pay twice. |
| compare `created_at` in the ledger | A retry may carry any creation time, and an undated one carries the current time. |
| a digest for every dated CSV row | It adds 4 bytes to the record of a dated UUID, which nobody reuses. Only text ids have one. |
| answer `customers_unknown` if the first transfer has no digest, as for XML | An import that the upgrade interrupts, or a row that was first sent as JSON, would be in conflict with itself. The importer sends such a row again without its digest, which costs one more request, and only then. |

**What remains.** A reused id with only another creation time has the bytes of a retry (`text_id_with_only_another_creation_time_is_no_duplicate` is expected to fail).
