# Consecutive statements repeated or omitted entries under wrong node clocks

**Found by** a model, on real nodes whose clocks were all wrong while the reader's was right.

| how it showed | cause | state |
|---|---|---|
| A camt.053 without `--to` under slow clocks had entries after its `ToDtTm`, and the next repeated them | it searched for its end only if a new entry had come, so it bypassed the [refusal](statement-during-slow-clocks.md) | fixed: it also searches if its time lags near a fall |
| A closed statement that was read at the moment of a fall had 0 of 5 entries | the lag came from an earlier block than the falls | fixed: one read gives both |
| A camt.053 under fast clocks ended 20 s in the future, and the next omitted the entries of those 20 s | the period ends at ledger time | open |
| After clocks stepped back by 14 s and returned in steps of 2 s, entries from before the error stayed at the fall's time | a rise of at most 10 s is no jump, so the fall counts as the end of fast clocks | open |

**What failed.** For fast clocks, the period was ended at the reader's clock if ledger time was over 5 s ahead of it. That corrected the chain, but a reader whose own clock was slow then got a statement without its newest entries. The reader sees the same in both cases, so the change was undone. For the gradual correction, the client refused a bound that lay between an entry's own and corrected time. That also refused, for good, such bounds after corrected fast clocks, which give the same falls, so it was undone. No new ledger rule was tried.

**Cost.** A camt.053 of an open period takes one more ordered read if ledger time is over 5 s behind the reader's clock. It is refused if time also fell within twice that lag, even if only the reader's clock is wrong by then.

**Tests.** `statement_exports::*` and `search_by_time_is_refused_if_time_falls_after_the_statement_was_opened` in `dimora-client`. `consecutive_camts_are_complete_if_one_is_read_under_fast_clocks` and `an_entry_keeps_its_period_if_slow_clocks_are_corrected_gradually` are expected to fail.
