# Slow clocks moved correctly dated entries out of their statements

**Found by** two models, in the `core` and `record` areas, on real processes.

**Symptom.** After the clocks were slow for 3 s, `statement --from T` omitted for good the entries that were booked
between T and the error.

**Cause.** Each fall capped the time of all earlier entries, also if the fall was the error.

**Fix** (rule version 3). The list of falls comes from the [timeline](slow-clocks-expire-reservations.md), and holds the
estimated true time of each. A search limits an entry to the range between the falls around it, so the entries of a slow
error count at its start and the search stays monotonic. Dropping the fall instead would have left those entries in the
middle of a binary search. The answer's encoding is unchanged.

**Second find**, by a model that tested this fix. A slow error as large as an earlier outage, which a restart ended, read as fast clocks
and an outage, however short it was. A rise that undoes a fall now costs an event, so the durations decide. Charging that only between
adjacent segments misdated entries in 6 of 3,000 random histories. Now 1 does: two equal forward errors, each followed by an equal outage.

No rule can place every entry. `the_ledger_cannot_tell_slow_clocks_after_an_outage_from_fast_clocks_before_one` runs two histories that end in the same state
hash at the same true time, and whose entries have true times 40 s apart.

**Cost.** A client of the previous release applies only the upper limit. It no longer gets a wrong cap, but a search that
lands on an entry of the error can still mislead it. Falls from before the upgrade cannot be explained anew.

**Sibling.** Clocks over 24 h slow made every payer look far ahead, which used up its record limit for good. The lead is now
also measured without the recent falls.

**Tests.** `an_entry_keeps_its_period_through_slow_clocks`, `slow_clocks_do_not_use_up_the_record_limit` and the random
histories in `true_time.rs`.
