# The lowest usable cursor skipped stored entries

- **Found by:** a model that tested storage on running nodes. It is a regression against b6509b0.
- **How it showed:** all nodes pruned, and the oldest stored block had 8,000 entries of the account. The errors of a statement and a feed
  named 87,000, although `after=80000` worked. With fast clocks in the oldest block they called 47,500 stored entries gone.
- **Cause:** the client searched only the last 1,000 entries before the oldest usable time, and named the first of them if all were readable.
- **Fix:** it reads pages backwards until one is pruned, and bisects that page. So the named entry is always one that the nodes have refused.
- **Rejected** (argued): bisecting the whole range would name too early a start after a run of acceptances, which outlast their block.
- **Cost:** the error reads every stored entry before the oldest usable time, once. That is normally one block's, and after a clock
  error or a loss of history it can be many blocks'. The feed's error took about 1 s with 48,500 such entries.
- **Unchanged:** if the oldest block had fast clocks, the named `from` can be in the future. The named `after` is then the way to the stored entries.
- **Test:** `history_queries::pruning_error_skips_no_entry_of_an_oldest_block_with_several_pages`.
