# A pause of 3 s and its catch-up replaced a correct primary in the cooldown

- **Found by:** a model that ran `cooldown-pause-3s` with 13 real nodes on 8 cores. One of two runs replaced three primaries, against P4.
- **Cause:** The cooldown's budget ended a stall after 3.3 s, which left a primary 0.3 s to read its backlog. That limit came from the target of a wait of 5 s. P3 demands a replacement only once a request is 5 s late.
- **Fix:** Once a primary has been unresponsive while it lagged, its budget is 4 s instead of 2.3 s, until that late time has leaked. The margin and the leak are the same, and so is the limit on a lasting lag.
- **Tried first:** 4 s for every stall. That is simpler, and a hostile primary can fall silent anyway, so the worst wait is the same. But it also gave 1.7 s more to every primary that announces its progress and does not propose, which no pause explains. Five tests of such primaries then missed their waits, by up to 1.7 s.
- **Cost:** In the cooldown, banks wait 5.7 s instead of about 4 s for a primary that stays frozen or falls silent with its connections open. That misses the target of 5 s. A coalition can add the same 1.7 s to each of its known waits. The search has no move for it.
- **Rerun:** The scenario passed with a debug build on 8 cores beside other load. Of its 20 pauses only the first ended a view, and the longest wait was 4.3 s.
- **Test:** `pauses::primary_whose_pause_and_catch_up_take_under_five_seconds_stays_in_the_cooldown`, `rules::pause_does_not_raise_the_limit_on_a_lasting_lag`. `pauses::primary_that_stays_paused_in_the_cooldown_delays_no_bank_by_5_s` is expected to fail.
- **Changed check:** The simulator closed a paused node's connections after 3 s, and a real node does so after 10 s. It now takes 10 s too.
