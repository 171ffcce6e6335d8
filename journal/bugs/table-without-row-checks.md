# A batch funded the wrong bank or amount

**Found by** a model that prepared batches of fundings as an operator would.

**How it showed.** Ditto marks merged two rows, a cut file passed its control total, and a member id without its leading zeros named another bank. `banks.csv`
had the same reader.

**Cause.** Tables shared the tokenizer of payment files, but none of their checks.

**Fix.** Batches, `banks.csv` and `nodes.csv` get their rows after the same checks of quotes, titles, totals, truncation and member ids.

**Cost.** The last row of a table needs a line end.

**Tests.** `batch_is_never_read_where_a_payment_file_is_refused_for_the_same_damage` and `founding_table_is_compared_with_its_titles_and_its_end`.
