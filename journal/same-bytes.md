# Wrong answers whose input has two meanings

Each row has one input and two meanings, which need opposite results. No rule on the input alone serves both, and each has a test that is expected to fail.

| input | one meaning | the other | result |
|---|---|---|---|
| the id `RENT` with today's date, after the id window | a repeat that was dated again | this month's payment | It is paid. A marker for each dated id would refuse every bank that reuses ids, and would grow without a limit. |
| `A,bank-2,7.00,already paid by cheque` | this row must not be paid | the customer has paid the bank, which passes the money on | It is paid. Refusing every filled note would stop each ordinary file with such a column. |
| the id `5.10` after `5.1`, with the same payee and amount | a rewrite | the tenth item of batch 5 | A CSV file is refused for such an id at its first use. With `--allow-ambiguous-ids` it gets `similar_id`. |
| `01a3185c50007f10b45c6e0d9a3f8b21`, dated today | a version 7 UUID of an old payment, dated again | a hash | It gets `created_too_long_ago`. Trusting the date would pay the first meaning twice. |
| a pacs.002 whose reader sees only `TxSts` | | | ISO 20022 has no final status that means neither booked nor failed. See [bugs/conflict-status.md](bugs/conflict-status.md). |

`Aantal: 2` and `Batch: 2` were once counted as such a pair. Their bytes differ, so the list of labels now names those that are no total, and an unknown one refuses the file: [bugs/count-after-unknown-label.md](bugs/count-after-unknown-label.md).
