# Correct lanes must not give way to hostile ones

**Problem.** With the two controllers, `keep-full-lanes` waited 10.8, 9.3 and 10.6 s, against 5.6, 2.2 and 3.4 s on 2d7b256, alternately on a quiet
host (limit 4.2 s). Each run was fine for 9 s of the attack. Then the banks got 8,000 to 28,000 of their 40,000 transfers/s for 9 s, while the hostile lanes kept about 180,000.

## The cause

Nine windows at their initial size, at a delay of 170 ms, carry about 14,000/s, which is what the banks got. An admission window closes at 100 ms above the
baseline, and the limit on acks fell only from 150 ms on. Between the two, correct lanes give way and hostile ones take what they leave, whatever the resource is.
What slowed the real nodes after 4 to 5 million transfers was not traced.

The simulated banks of the older tests ignore the window, so they could not show it. The production client does: 7 nodes, 2 hostile, 25,000 transfers/s, scaled by 1/10.
Cells are the longest wait in seconds, by seed. Each row adds to the one above.

| | disks of 8 MB/s | all syncs take 80 ms from the attack's fifth second | imitated banks that resend everything: seeds of 12 over 4.2 s |
|---|---|---|---|
| before | 5.4, 8.6, 4.9 | 6.5, 5.4, 5.9 | 2 |
| a protected rate | 4.1 | 3.8 | not run |
| a delay fades over 500 ms, instead of ending with its batch | 3.5, 3.6 | 3.9 | 3 |
| no allowance of 100 ms for a write | 3.2, 3.4, 2.7 | 3.7, 3.5, 4.4 | 0; at most 2.1 s |

With the slow syncs nothing is refused any more. Those waits are of small banks that try a hostile entry node again while receipts take a second.

## Decision

A lane keeps the room for **the rate by which the busiest lane exceeds the (f+1)-th busiest**. So the delay grows until the limit on acks falls. Among equally busy lanes that rate is near 0, and an
ordinary overload is handled as before. A lane's own queue still ends at the window's greatest target, in case its uplink is the cause.

A lane that has lacked credit in the last second has no protected rate, since it has its share. Without that rule, a hostile lane beside an overload of the executors made small banks wait 3.4 s
instead of 1.6 s after the first 3 s (simulated, one seed). The rule came after the runs below.

On the quiet host `keep-full-lanes` then waited 2.6, 4.0 and 3.7 s, with the generator at most 10 ms late. That build also has [the client's send window](send-window.md). The longest waits still come late in the
attack, when the rate of all lanes falls for the reason that was not traced; the runs did not include a control.

Not kept:

- **Acking no faster than the executor's speed while half a second of work is outstanding.** A stall of the master at 1.5 times the capacity then cost small banks 7.3 s instead of 8.9 s. But they
  waited 2.4 s instead of 1.6 s beside a hostile lane, and a slow master's cluster settled 4% less.

- **A floor of half the busiest lane.** It would also hold in an ordinary overload, and on a node with a slow uplink. Not run.
- **A slow start per lane,** to twice its recent rate. It fixed the resending banks too (at most 3.3 s), but a bulk file would need 2 s to reach the ceiling.

## The bound on a hostile lane

| | before | now |
|---|---|---|
| idle cluster | 131,072/s, and 393,216 on 4 large nodes | 131,072/s |
| beside a busy correct lane | twice that lane | 1.5 times |

The larger figure was room for a step of the load. Now the limit doubles every 250 ms while it binds more than f lanes, since one of those is correct. A simulated step from nothing to 1,500,000 batched
transfers/s on 4 nodes has a longest wait of 0.81 s against 0.77 s, and 1.0 s against 0.77 s with 45% from one bank. Both carry the load from the second half-second on.

`capacity-batched`, shortened to 10 s, settled all of 1,500,000/s on real processes, with a p99 of 453 ms and 1.7 s at most, in the step (one run).

A multiple of a correct lane has to stay, since nothing tells a hostile lane from a correct one of the same rate.

By reading, the bound had a gap. A node paid only for the batches that it acked, and a certificate needs f+1 of the 2f+1 correct nodes, so an owner could use their credits in turn, for up to 1.8 times the limit.
A lane above the exempt rate now pays for every delivered batch. A simulated owner that only rotated its receivers gained nothing even before (132,000/s), because the others fetched the batch and acked it too. It would have to time its batches.

## An outage is no queue

Without a quorum the own certificates are late and all lanes idle. The limit took the first for a queue, and followed the lanes' mean rates down, to half of their former load after 3 s. It then grew by a quarter
per period, so the backlog drained at a third of the capacity for 2 s, and part of it met the next outage. Now the loss of a quorum restores the greatest limit, and a certificate's delay counts from the quorum's return.

Simulated with the production client: no quorum for 3 s in every 6, twice, at a third of the capacity.

| longest wait, s | before | after |
|---|---|---|
| 4 nodes, 500,000 batched transfers/s, two seeds | 8.3, 9.1 | 4.5, 4.1 |
| 4 nodes, 66,000/s | 5.3 | 4.1 |
| 13 nodes, 150,000/s | not run | 4.9 |

The older simulations missed it, because their lanes stay below the least limit. Stale messages and redials were not the cause: through the testbed's relay, receipts resume 0.3 to 0.5 s after a partition.
[Real packets](tcp-back-off.md) add more.

On the quiet host, together with the client's send window, `flapping-partition` waited 4.97 s and `banks-return` 2.50 s (one run each), against 10.7 and 3.01 s.
