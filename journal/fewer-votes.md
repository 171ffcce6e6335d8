# Fewer votes and writes

## Problem

At 2,500 requests/s on 13 nodes, agreement is most of a node's work, and nearly none of it depends on the load. The aim was
to send less at the same detection times. Two small changes were kept at first. The longer intervals were removed, because fault tests failed with them,
and [returned](#the-second-attempt) once those failures were traced.

## Kept

| change | gain |
|---|---|
| `verify_under_current_key` hashes only if its check is not cached | not measured alone. The hash had been 56% of the core's instructions, before most calls were avoided (`core-components.md`) |
| a batch's list of banks is made when it is decoded, and the watchdog shares it | not measured. It moves a pass over every transfer from the core to the decoding thread, and so gains only where those are two threads |

`batch-buffer.md` has what became of the core's other passes over requests.

## Longer intervals

The simulator, with 13 nodes, the reference network, 2,500 requests/s and syncs of 2 ms. Counts are per node and second, from one
seed. The first three columns are the intervals of the master's proposals, the backups' proposals and the group commit, in ms.

| master | backups | commit | statements received | proposals received | group commits | journal records, kB | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|---|
| 10 | 10 | 5 (today) | 2,534 | 384 | 283 | 5,446 | 192 | 209 |
| 20 | 10 | 5 | 2,181 | 322 | 224 | 4,573 | 195 | 214 |
| 20 | 20 | 5 | 2,174 | 210 | 224 | 3,039 | 196 | 215 |
| 20 | 40 | 5 | 2,179 | 132 | 223 | 1,984 | 196 | 216 |
| 20 | 80 | 5 | 2,161 | 89 | 221 | 1,426 | 196 | 214 |
| 20 | 20 | 10 | 1,671 | 202 | 183 | 2,884 | 197 | 218 |
| 20 | 40 | 10 | 1,677 | 131 | 184 | 1,931 | 197 | 218 |
| 25 | 50 | 10 | 1,425 | 104 | 158 | 1,535 | 207 | 229 |
| 20 | 40 | 15 | 1,309 | 128 | 145 | 1,846 | 210 | 237 |

We had guessed that slower backups save statements. They save none, since some lane's ack changes in every commit interval
anyway. They save proposals and journal records. A primary kept the 10 ms while a peer recovered, so that the floors took no longer.

Real processes gave no usable figure on a busy host. Seven nodes at 2,500 requests/s took 1.94 to 2.43 cores in 3 runs of the
earlier code, and 1.68 to 2.26 in 18 runs at 20, 40 and 10 ms with the two kept changes.

## Why they were removed

| interval | scripted tests that fail |
|---|---|
| commit at 10 ms | `full_links_replace_at_most_one_primary_and_stay_useful` settles 266 requests/s, and needs 270 |
| backups at 40 ms | `node_that_has_accepted_proposals_under_a_replaced_key_is_no_veto` waits 5.35 s, against 5. `load_beyond_the_link_of_a_node_that_the_quorum_needs_is_shed` settles 441 of 500. `stall_without_the_later_blocks_is_named_and_ends_on_the_replaced_disks` names no problem. One expected failure passes |
| master at 20 ms | three tests need a number of blocks within a time, and never reach their case. A cold primary needs twice as long to fall two windows behind and hand over |
| master and backups at 20 ms | also `hostile_lanes_that_fill_the_disks_delay_no_bank_beyond_the_bound`, with a wait of over 4.2 s, and `node_with_slow_links_recovers_from_a_bulk_file`, which stays 89 blocks behind. The run was stopped after 149 of 342 tests |

In the first three rows the figures are from the run at 20, 40 and 10 ms, and each failure was repeated with its interval alone. None is traced.
The last two pass at 20, 40 and 10 ms, so their margins may be thin today too. The missing diagnosis may be a
bug that the present timing hides. Several limits count blocks where they mean time (64 and 192 blocks behind, 256
unexecuted, two windows), and should be restated before an interval changes.

The last row's design is the commit "Propose every 20 ms unless a recovery waits", which the next commit removes.

## The second attempt

Each failing test was run with several seeds at the old and the new interval. Most failed as often at the old one: their one seed had passed by chance.
We had guessed that limits which count blocks were the cause. None of the failures came from one, and those limits are unchanged. The four tests
that need a number of blocks within a time run at 10 ms. A cold primary now takes twice as long to hand over, and a new test shows that it delays no bank meanwhile.

| test | failing seeds | cause |
|---|---|---|
| `hostile_lanes_that_fill_the_disks_...` | 4 of 8 at either interval | The rate limit's burst let two lanes put 1.3 s of writes into one group commit. It passes with the later pacing of acks |
| `node_with_slow_links_recovers_from_a_bulk_file` | none of 8 at either interval | It no longer fails, so its earlier failure is not traced |
| `stall_without_the_later_blocks_...` | 3 of 16 | `bugs/lost-block-on-a-shorter-log.md` |
| `full_links_replace_...` | 1 of 8, and 7 of 8 with acks every 10 ms | `bugs/busiest-link-queue.md` |
| `primary_that_proves_one_tip_per_fetch_...` | 2 of 8 | The attacker built an invalid certificate from an ack that preceded its verification, and was replaced for lag |
| `node_that_has_accepted_proposals_under_a_replaced_key_...` | 7 of 8, at 5.3 to 5.5 s against 5 | A node that slows down takes that for congested links, and lengthens its limits. There is no veto. The test also passed without the rule that it covers. Its nodes are now slow from the start, and it checks that the backups go on |

### Figures

13 nodes on a quiet host of 32 virtual processors without AVX-512, the reference network, presigned requests of one transfer, data on disk, 8 s.
Each row includes those above it. There are two runs at 2,500/s, with the generators 0.9 ms late at p99, and one or two at 40,000/s, with up to 3 ms and other tenants on the host.

| | cores at 2,500/s | p50, ms | cores at 40,000/s | p50, ms |
|---|---|---|---|---|
| proposals every 10 ms, acks after 5 ms | 7.75, 7.64 | 202, 203 | 15.9 | 239 |
| proposals every 20 ms | 6.64, 6.31 | 206, 204 | 14.2 | 247 |
| **acks after 10 ms** | 5.97, 5.61 | 205, 204 | 13.5, 12.1 | 232, 223 |
| not kept: sockets polled every 1 ms instead of 0.5 | 5.30, 5.05 | 210, 209 | | |
| not kept, instead: the master's steps wait 5 ms | 5.47, 5.39 | 215, 214 | | |
| not kept: both, and signature rounds every 6 ms | | | 10.9 | 237 |

The acks' interval is free, since the master's steps start three group commits per proposal and take the acks along.

The pause between two polls delayed each hop twice: the arriving vote, and the end of the sync. The committer and the executor now end the pause, and it is 1.5 ms.
That and two further options were measured only with 7 nodes at 1,350/s on 4 shared cores, in turn, with the generator up to 4 ms late:

| | CPU seconds | p50, ms |
|---|---|---|
| a pause of 0.5 ms that nothing ends | 15.1, 15.6, 16.2 | 208, 212, 212 |
| **1.5 ms, ended by a sync or an execution** | 14.7, 14.3, 15.1 | 204, 205, 207 |
| not kept: also a reply waits up to 6 ms, and an announcement 10 ms, for the next write | 14.9, 13.8, 12.7 | 204, 210, 221 |
| not kept, instead: backups propose every 40 ms | 14.3, 13.7, 14.4 | 199, 204, 204 |

The shared write gains about 6% within the noise, and delays every receipt. Slower backups gain 3%, and delay every detection by 10 ms on average. Their commit was on a branch that was not kept.

### What stands in the way

Neither target is met: 4.5 cores at 2,500/s, and 8 at 40,000/s.

At 2,500/s the `core` threads take 3.5 of 5.8 cores, the writes 1.0 and the banks' signatures 0.6. A profile of `core`, on 10 nodes, is flat: the kernel has 27%, Ed25519 about 15%, and no other
function over 5%. What remains is the number of messages, which is that of 2.5 statements, a reply and 0.4 announcements per proposal and pair of nodes.
Fewer need longer intervals, and the table has their price: 5 to 10 ms for half a core.

At 40,000/s the banks' signatures take 3.7 of 12.1 cores on a processor without IFMA, and agreement with its writes 5.3.

Not built: executing a block before its own sync, which would remove one of the three group commits per proposal and a sync from every transfer. The executor's
files could then be ahead of the log after a crash.

## Priorities

At 350,000/s on machines that lose up to half their processors to other tenants, `core` and `commit` waited for a processor as long as they ran (0.42 against 0.31 cores). All
other threads but `links` and the syncs now have a nice value 5 higher. At 450,000/s `core` then waited 0.20 cores and ran 0.25. That run had other changes too, so
the gain of this one alone is not known.
