# Fewer votes and writes

## Problem

At 2,500 requests/s on 13 nodes, agreement is most of a node's work, and nearly none of it depends on the load. The aim was
to send less at the same detection times. Two small changes were kept. The longer intervals were not, because fault tests fail with them.

## Kept

| change | gain |
|---|---|
| `verify_under_current_key` hashes only if its check is not cached | not measured alone. The hash had been 56% of the core's instructions, before most calls were avoided (`core-components.md`) |
| a batch's list of banks is made when it is decoded, and the watchdog shares it | not measured. It moves a pass over every transfer from the core to the decoding thread, and so gains only where those are two threads |

The core still visits requests in four places: it hashes and lists those of its own lane when it seals them, it frees
every batch, it indexes all lanes after a resend, and it searches blocks for its own evidence after a replacement.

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
