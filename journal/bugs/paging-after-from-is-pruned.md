# Paging failed once pruning had passed `from`

- **Found by:** a model, as a lead. It was reproduced on mock nodes.
- **How it showed:** a statement with `from` and `after` was refused as pruned, although every entry after `after` was stored.
- **Cause:** the search for `from` ignored `after`.
- **Fix:** if that search meets pruned entries, the statement starts at `after`, provided that the next entry is stored and not before `from`.
- **Cost:** each such page still runs the failing search, and then two more queries. That was not timed.
- **Test:** `range_continues_after_a_stored_entry_although_from_is_pruned` in `dimora-client`.
