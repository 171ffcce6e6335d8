# f+1 verifiers per lane, against all nodes

## Problem

With every node checking every bank signature, the verifier threads took 32% of all CPU time in the
reference scenario, and the 13 nodes needed 19 to 20 cores. One correct check is enough for validity.

## Design

An ack has two heights, stored and verified. A certificate needs 2f+1 of the first and f+1 of the
second. Who verifies is then local policy, with no effect on safety. Both policies are built:
`VerificationPolicy::All` and `Designated`.

| | all 13 | owner and the next 4 |
|---|---|---|
| checks per second in the cluster at the peak (computed) | 520,000 | 200,000 |
| network floor with node 0 as master, mean over entry nodes (computed) | 161 ms | 166 ms |
| node cores, reference scenario, idle host | 19 to 20 | 14 to 16, with the cached keys and batched statement checks of `group-commit.md` |

Choosing the four *nearest* nodes would give a floor of 164.5 ms. It needs measured round trips and was
not built.

## The fallback

A hostile verifier can store and never verify. If a batch is stored by a quorum and uncertified for
75 ms, all nodes verify that lane for 10 s.

The first version fell back after 50 ms, unconditionally. An overload also delays verification, so it
would make all 13 verify everything, at 2.6 times the cost, and keep itself going. A node now helps
only while fewer than 512 of its own checks are outstanding, or after 1 s regardless.

## Cached keys

Half of a batched check is point decompression, of R and of each distinct key. ed25519-zebra's batch
verifier cannot take a decompressed key, so the batch equation is written out over curve25519-dalek,
and tests compare it with zebra's single check on flipped bits and on small-order and non-canonical
points. R cannot be spared: dalek has no public way to build a point from both coordinates.

## Verifiers by region

A trace of every batch in the reference scenario showed certificates that waited up to 26 ms for their
fifth verifier after nine nodes had stored the batch. The ring took lanes of region 1 through region 3,
which is a detour on the way to a primary in region 0.

The nearest nodes are not the answer either: region 2's nearest is region 3, a detour of 15 ms. Only the
owner's region and the primary's are never one, and the cluster file names both.

| lanes' verifiers | late by, p98 | batch to proposal, region 1 / 2, median | p50 | steady p99 |
|---|---|---|---|---|
| the next four of the ring | 26.5 ms | 81 / 82 ms | 221 ms | 243 ms |
| owner's region, then the primary's | 3.5 ms | 71 / 61 ms | 210 ms | 227 ms |

The price is balance: a node in the primary's region verifies about 8 of 13 lanes, and the others 3 to 4.

## Substitutes

The guard of 512 outstanding checks does not work on a shared host. Each node has a second verifier thread
that keeps its own queue short, at the expense of everybody's core threads. So a late verifier now gets
one substitute, everybody joins only after 150 ms, and a node that is itself late starts no timer.

Marking a late node for all lanes would react faster to four hostile verifiers. But a hostile owner could
then get correct nodes marked by withholding its batches from them, so the count stays per lane.

## What would be next

At 150,000 requests/s the square root for R is 16% of the whole host. The owner could send R's other
coordinate, and curve25519-dalek 5 still has no constructor for that. ed25519-simd checks eight signatures
per vector, but is at version 0.1 and was not tried.
