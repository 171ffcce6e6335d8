# What the watchdog's clock measures

## Problem

The watchdog charges the primary for the age of a batch. On the monotonic clock that age includes
time in which the observer was paused and time in which no quorum existed. One paused observer is
harmless, since a replacement needs nine. But a paused host, a partition that heals or a restart of
the cluster affects all observers at once, and each would wake with every batch seconds old.

## Options

| option | why not, or why |
|---|---|
| monotonic time | replaces a correct primary after every common pause |
| reset all rules after a gap between polls | an overloaded node then resets for ever and never complains. With four hostile nodes silent, that one node is a veto |
| a grace period after a gap | the same veto, and one more constant |
| **observation time**: a gap counts up to 150 ms, and time without a responsive quorum not at all | chosen. A slow observer's clock runs slow but never stops, and no rule needs a special case |

The first three were rejected by argument and not built.

Complaint lifetimes and the cooldown stay on the monotonic clock. On the observation clock a
complaint from before a lost quorum would come back to life after it.

## The second problem: a primary that resumes

"A paused primary never overtakes" is not quite true. A resumed node reads twelve backlogs at
different speeds, so its first cuts can be fresh on one lane and seconds old on another. `overtake`
has no cooldown, so that would break P4. The rule therefore also requires the omission to persist
for 500 ms after the first overtaking proposal. A censor has been overtaking for longer than that by
the time it reaches 1 s, so detection is no later. The case is a unit test; it was foreseen, not
observed.

## Memory

Times are kept as (height, time) marks per lane. When the marks are full, the oldest stay exact and
the newest is overwritten, so a master that stops for good costs no memory and any error favours the
primary. Peak heap at 40,000 transfers/s was 0.2 MiB with all instances running, 1.3 MiB with a
backup stopped and 5.4 MiB with the master stopped, at 0.2% of a core each.
