# An export of pruned history was 200 and aborted

- **Found by:** a model that tested the clients on running nodes.
- **How it showed:** an export that started at a funding before pruned entries got HTTP 200 and no byte, and no error named a usable start.
- **Cause:** only the first entry was read before the status line, and a funding or an acceptance outlasts its block.
- **Fix:** the whole first page is read before it. An account with over 1,000 such entries in a row still aborts.
- **Test:** `pruned_statements::export_from_a_funding_before_pruned_entries_names_a_usable_start`.
- **Cost:** The status line of an export waits for a whole page instead of one entry.
