# Fast clocks made primaries with a right clock resign

**Found by** a model that tested the watchdog on real processes (`watchdog`).

**How it showed.** Three of seven clocks were 4.5 s ahead, and one of those nodes paused every 8 s. Each pause ended a view.

**Cause.** The proposed time jumped by 4.5 s whenever the (f+1)-th fast clock came or went, and open proposals were then outside the voters' window.

**Fix.** Up to a difference of 5.25 s the primary dates its proposals at most 0.75 s ahead, which both groups of clocks admit.
That alone failed at 5 s: voters heard the returning node before the primary did. The primary now also counts the clocks that it has heard in the last 10 minutes.

**Cost.** Beside f+1 such clocks, ledger time is up to 0.75 s ahead, where it was 4 to 5 s ahead.

**Test.** `slow_clusters::fast_clocks_that_come_and_go_end_no_view`.
