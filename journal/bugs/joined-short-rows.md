# Two short rows without their line end paid a wrong amount

- **Found by:** a model that tested the fixes for stray quotes.
- **How it showed:** `1,b,EUR,10` and `2,b,EUR,20` became `1,b,EUR,102,b,EUR,20`, which paid 102 and dropped the second row.
- **Cause:** the result has the cells of one valid row.
- **Fix:** the second payee is what tells them apart. A row is refused if, after its required and validated cells, it continues with a transfer whose payee is an unquoted reference or note that names a member. The row's own payee is recognised while reading, and any other in the cluster file.
- **Cost:** a correct row such as `A,bank-2,10.00,bank-2,4711` under `id,payee,amount,reference,invoice no` needs quotes around its reference. So does a numeric reference that equals a member id, if the payees are member ids (`row_whose_numeric_reference_equals_a_member_id_is_accepted`, an expected failure).
- **Names and ignored columns** ordinarily have a member, so they count once the file's rows differ in length, which shows that its writer omits cells. Up to 1,000 distinct texts wait for that (`second_payee_in_a_name_column_is_refused_if_another_row_is_short`, `second_payee_in_an_ignored_column_pays_nothing_if_another_row_is_short`). The cost: in such a file, a member's name before a number needs quotes.
- **Open:** if no other row is short, the damaged file has the same bytes as an ordinary one, so no rule can separate them (`joined_rows_whose_second_payee_is_in_a_name_column_are_refused`). The second payee is not recognised if it is the first column, is missing from the cluster file, or is a member id after a payee's name.
- **Tests:** `csv_damage::short_rows_that_have_lost_their_line_end_are_refused`, `import_agents::short_rows_to_two_payees_that_have_lost_their_line_end_pay_nothing`.
