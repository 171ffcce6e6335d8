# Review of rule version 2: the ledger and the evidence

Each reproduced suspicion has a test that failed before its fix.

## Reproduced

| suspicion | test | control | result and fix |
|---|---|---|---|
| A primary sends each node another statement (a handover, or one of three reasons to resign), so no cause gets f+1 endorsements | sim `primary_that_sends_each_node_another_statement_...`, 13 nodes; ledger `a_primary_cannot_split_...` | one statement for all: evidence is recorded | The view ended with no evidence. The primary's statements now count together, for the most severe |
| A node endorses complaints at its vote and a handover later. A hostile lane can order either first, and f nodes can complete either offline | sim `node_endorses_complaints_once_...` | the same run with a late handover | It signed both. It now signs once, as it leaves the view |
| A node replays two submissions of a command that lacked a signature, ahead of the completed one | ledger `replays_of_a_command_with_one_signature_...` | replays of one submission, in the test before it | The completed command read `too_few_signatures`. Missing signatures are now counted without a check, and use no quota |

The first version of the first test injected the statements at each node's own tick, and passed: the
earliest node relayed its statement before the others' ticks. They must leave the primary together.

Keeping only a node's first endorsement would have left a second fault. Hostile nodes complain to f
correct nodes alone, which vote and endorse while the view goes on. A later handover then has 2f
endorsements of complaints against its own f+1. The options were to rank endorsements in the ledger by
the view that ordered them, which leaves the signatures usable offline, or to sign on leaving. The
second needs one rule: a proof that arrives a complaint's lifetime after the vote replaces the complaints.

## Refuted by reading, without a new test

| suspicion | why not |
|---|---|
| an id pays twice after a step, a fall or the upgrade | a record outlives `created_at` + window by the horizon, which never exceeds time and never falls |
| compaction revives or hides a record | it copies only a record that equals the current one, and `retain_until` never decreases. Guards [broke that later](bugs/block-with-two-results.md) |
| a chain is planned on one state and executed on another, through lazy expiry or the record limit | a member that expires or is restricted fails the chain in the plan |
| the alias cache, the order of pending transfers or a stale tree node differs after a restart | the cache is a function of the banks, the order is in the snapshot and the hash, and a removal marks its ancestors |
| hostile complaints make a tally unverifiable, which drops it | the selection keeps a quorum of the newest, so f+1 correct ones |

The global pending limit and an old receipt for a repeated transfer now have tests, which passed at once.

## Open

- A primary that resigns just before its replacement is recorded as resigning, and a proof of
  misbehaviour that fewer nodes hold can arrive after a quorum has endorsed the handover.
- A hostile successor chooses the stamps that end the 1 s wait for endorsements. It can then record a
  cause that only one correct node left the view for.
- With 256 open steps a new step joins the newest, so a fall also moves back reservations that were
  made between the two. They expire early.
- With 1,048,576 pending transfers, which takes 64 banks, encoding a snapshot on the executor's thread
  took 80, 98 and 317 ms, and a block in which time fell took 1.6 s (one run).
- Two submissions with an invalid signature still use an operator's quota in any block that replays them.

## The cost of execution: nothing gained

In a profile of `execution_cost`, SHA-256 takes about 40% of execution, and most of the rest is cache
misses on the payee's directory entry, account and running hash. Loading those for the whole block first
gave no gain (median block, five alternating runs, host load about 70):

| per transfer | without | with |
|---|---|---|
| 800 single transfers | 1.25 (1.04 to 1.40) µs | 1.39 (1.29 to 1.57) µs |
| requests of 100 | 0.46 (0.43 to 0.66) µs | 0.67 (0.47 to 0.87) µs |

It was dropped. Smaller leaves in the tree hash as many blocks in all (computed). Hashing the fingerprint
in place of the reference would save 13 bytes per entry, and lower collision resistance to 80 bits.
What remains is to compute the running hashes on another thread.
