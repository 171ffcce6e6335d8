# pacs.002 cut the original identifiers

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** `ACSC` and `RJCT` appeared under one `OrgnlEndToEndId`.
- **Cause:** identifiers were cut to the schema's 35 characters.
- **Fix:** they are repeated in full.
- **Tried and dropped:** refusing such input, which refuses a public sample that has UUIDs as identifiers.
- **Cost:** the report exceeds the schema's length where its input did.
- **Test:** `conflicts::status_report_repeats_a_long_identifier_in_full`.
