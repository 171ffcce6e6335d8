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
