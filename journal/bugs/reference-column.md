# A reference under another column name was dropped

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** a row settled with an empty reference, without a notice.
- **Cause:** `Payment Reference`, `Référence` and the like were harmless names.
- **Fix:** they are the reference in a file without that column. An import lists its ignored columns, as a dry run does.
- **Cost:** a repeat of such a file from before the upgrade is a conflict, unless `--ignore-column` names the column.
- **Test:** `csv_columns::reference_column_is_read_under_its_other_names`.
- **Second find**, by a model that tested this fix: `Reference No` was still dropped. Each name now counts with `No`, `Nr` or `Number` after it too.
