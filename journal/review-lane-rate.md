# Review of the lane rate and the new-view timeout

Both were read for ways in which f hostile nodes could keep a primary, frame a correct node or stall a lane.
The rate's tests are in `lane_rate/tests.rs`, and run the controller alone with given delays.

| suspicion | test | control | result |
|---|---|---|---|
| Withheld acks add delay, and so throttle a correct busy lane | `no_delay_limits_a_lane_below_the_least_limit` | a lane at twice the least limit is held to it | Not below 16,384 operations/s. Above that, the f busiest lanes are limited whoever owns them |
| An idle hostile lane saves credit while the limit is at its maximum | `lane_that_was_idle_has_saved_no_more_than_one_period_of_the_limit` | before a queue forms, the same limit passes 80,000/s (`standing_queue_...`) | No: each refill applies the current capacity |
| A hostile lane sends in pulses, so that the delay never rises twice in a row | `pulsing_lane_is_limited_only_if_the_queue_stands_between_its_pulses` | with 60 ms of delay between the pulses it is limited | **Real, and not fixed.** A queue of 400 ms that empties in every second period never lowers the limit |
| A hostile successor and its helper withhold their view changes, so the timeout starts only at its bound of 5 s | `hostile_successor_gains_no_time_from_withheld_view_changes` | the helper sends them | No, but the control failed for another reason; see below |
| Helpers send their view changes only to the observers, to frame a correct successor | `correct_successor_stays_while_it_waits_for_a_slow_view_change` | nothing is withheld | No: the observers relay them |

## A late commit counted as the takeover

With nothing withheld, a successor that sent no new-view message stayed for 1.44 s. Two of five correct nodes complained
after 0.5 s. The other three complained only under `lag`: a commit of the previous view had reached them after they
had left it, covered their backlog, and so ended the new-view timeout. A hostile primary could have timed its last
commit for that. A commit now counts as a takeover only if its proposal is of the current view or a later one.

## Pulses

The limit falls only if one period's mean delay is above the target and the next is no lower. That rule keeps one
slow sync from throttling a lane, and the test `neither_a_short_queue_...` requires it. To evade it the queue
must fall below the target every second, or shrink in every period, so the pulses add less than a second of wait and
no backlog. A mean over several periods would catch them, and would also react to a single stall of the disk.
The test gives the controller its delays. Whether real lanes can shape them so was not measured.

## Read, and not tested

- The exempt rate is that of the (f+1)-th busiest lane. A colluding bank that fills one correct node's lane raises
  it for the f hostile ones. Only the bank's quota and that node's admission bound this.
- While f hostile nodes withhold their view changes, one correct node that is recovering leaves 2f. The timeout then
  starts after 5 s. That is f+1 faults, and no view could start anyway.
