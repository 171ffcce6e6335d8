# One statement for all acks and votes

## Problem

Textbook PBFT signs one prepare and one commit per slot. With 5 instances, 13 nodes and 100 slots/s
that is 5 × 100 × 25 = 12,500 signature checks per node and second. At 31 µs each it is 39% of a
core per node, 5 cores in all, against a budget of 10 cores for everything and 10% for the backups.
A view change also carries one certificate per uncommitted slot, and the window must hold over 5 s:
up to 512 certificates per node and instance.

## Options (computed from the unit costs, not built)

| option | checks per node and second | view change | loss |
|---|---|---|---|
| one signature per vote | 12,500 + acks | up to 512 certificates | each vote must be retransmitted |
| votes bundled under one signature, slots independent | 3,000 at a 4 ms group commit | up to 512 certificates | each bundle must be retransmitted |
| MACs only, as in the PBFT thesis | 0 | P and Q sets, may need all n answers | no transferable certificate, so no relay (I2) |
| **slots chained by hash, votes cumulative, one statement** | 3,000 + 500 proposals | one certificate | the next statement repairs it |

## Choice

Chaining makes an instance the same kind of object as a lane: a hash chain on which each node has
one current vote. `Chain` and `Tally` therefore serve lanes, prepares and commits, and one lemma
covers L1 and the uniqueness of prepared proposals. A node's whole voting state is one message, so
"the newest message that you signed" in recovery is one statement, and the transport can drop
anything.

The price is size. A certificate is 9 statements of 1.2 KB, where separate votes would take 1 KB in
all, and each lock is written to the journal.

## Traps found while designing it

- With cumulative votes, a quorum for slot 11 in view v+1 also forms a "certificate" for slot 5. It
  outranks (v, 10) and would drop committed slots. A certificate counts only if its proposal is from
  the view of its votes.
- A node that joins a view through a commit certificate, votes, and restarts has no root for that
  view. A hostile primary could hand it a second new-view message with another base, high enough to
  pass the voting rule. A node that has voted in a view accepts no further new-view message for it.
- Keeping only each node's newest vote fails when votes always arrive before the elements that they
  name: the vote is always ahead of the chain and is never counted. The tally keeps the oldest such
  vote too.
- The (f+1)-th highest voted view can be a hostile value between two correct ones. For the master
  it is rounded down to a whole view, or hostile nodes could force view changes that keep the primary.
- Cuts of heights alone would be enough by L1 and a fifth of the size. But a committed cut would then
  be useless without the lane certificates, which a power loss on all nodes destroys. With digests a
  committed cut identifies its own data.
- A backup's committed cut is not evidence of a digest: voters do not check tips that they have
  already delivered. Only lane certificates and master commits mark a batch certified.
