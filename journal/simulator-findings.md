# The simulator: its design, and what it found

## Problem

The core, the store and the ledger were written before any of them had run together. We needed at least 100,000 runs with mixed faults on a dozen shared cores, within the hour, and evidence that a passing run means something.

## Design choices

**Real signatures.** A fake scheme would have needed a switch in `dimora-types`, and could not test forgeries. Instead messages travel as shared pointers, and `Signed` caches a successful check, so a signature costs one signing and no verification. In a profile of 200 seeds, signing was about 19% and verification (of what is read back from disk) about 11%. Removing both would have gained 1.4x, so they stayed. Shared pointers skip the decoder, so 2% of the messages are also encoded and decoded, and mutations go through the decoder.

**Cheap seeds.** Cost follows the number of statements, which is n² per group commit. So 80% of the seeds have 4 nodes, and most commit every 20 to 80 ms instead of every 4 ms. A seed costs about 0.14 core-seconds and covers 12 simulated seconds.

**Small limits.** With the production window of 512 proposals and segments of 128 MiB, a run of 12 s would never reach a limit. The catch-up bug below appeared only with a small byte budget.

**Check the cause, not only the harm.** Two ledgers diverge only if several rare things coincide. A correct node that signs twice for one slot, or finds its intact disk old, is one rare thing. With those checks a vote that is sent before its fsync fails within the first few seeds.

**End in a bare quorum.** "Progress after healing" passes with f nodes that are silently useless. Stopping f other nodes at the end exposes them. This stage found the first bug.

**Plant bugs by text edit.** Feature flags would put hostile code in production crates, and patch files break on every reformatting. The edits ignore white space and must match exactly once.

## Bugs found

None broke agreement or lost a saved transfer. All were in recovery and catch-up, the parts furthest from PBFT's proof. Seeds are as first seen, and are kept as tests. They shift with the code, so six of the causes also have a scripted test, each of which fails with its fix removed. The first 600 seeds showed five of the bugs; the last two each showed once in 100,000.

| seeds | symptom | cause | fix |
|---|---|---|---|
| 10, 23, 89 | a node recovered and reported `voting`, but with f others down every lane but its own stalled | it asked for empty batches for only 10 s, so a lane that had not passed its floor by then never did while idle | it asks each lane's owner until that lane has passed; a lane whose owner is down costs nothing. The status lists such lanes |
| 170 | a wiped node voted at once | all peers had restarted. They journal others' statements only at a checkpoint, and had forgotten its | the probe also reads the statements in their certificates, which they journal at once |
| 90, 5627 | a sequence number was used twice after two losses of data. A peer with the higher one ignores the node | the gap of 2^32 was added to what the peers still knew, which can be the same twice | sequence numbers jump to the cluster's clock at every start. My first fix read the clock before any peer had sent one (5627) |
| 109, 287, 436 | a node stayed in `recovering` for ever | one peer had voted for the next view alone, which put the floor in a view that nobody would enter | see below |
| 1589 | a wiped node's lane was stuck for good | no peer could show a statement, so it signed a second first batch, and f+1 peers had acked the old one | f+1 acks of its lane beyond its disk also prove a loss. One ack would let a hostile peer send every node into recovery |
| 552, 1162 | a node far behind gained one block per 400 ms, less than the arrival rate | with the lane's memory full, a refused batch broke the chain of digests that identifies the next ones | take the batch and evict the highest instead, and size the ranges to the budget |
| 2205 | a recovered node sent a vote of an old view after promising a newer one | it repeated the statement from its old disk just before signing a new one. Harmless, but indistinguishable from a broken promise | never repeat a statement that is about to be replaced |
| 13749 | a recovery took 59 s | it waits for two windows of proposals, and those waited for empty batches, which a lane window of 4 on a 180 ms round trip makes slow | while heartbeats are requested, a primary also proposes an unchanged cut |
| 14844 | a panic on overflow | a node that had signed the greatest sequence number while hostile was shown it after a restart | the number saturates |
| 3221 | a node that was catching up stopped at one block for good | no peer had a certificate for the next 72 blocks, so only a descendant could vouch for them, and each retry asked for the same first 32 | after a second timeout it also looks further ahead for a certificate, and works down from it |
| 39817, 56621 | the lane of a node with an old disk was stuck for good | f+1 peers had acked its lost batch, but not all of them answered the probe in time | one such ack holds the first batch back for 1 s, in which the node fetches its lost ones. Any quorum of answers includes one |
| 66197 | the lane of a recovered node was stuck for good | under 70% loss its last batches lay scattered over the peers. They pieced 17 of them together and certified them after the owner had begun a fork from a lower height. The owner then waited for a certificate as high as its own dead ack | a node whose ack conflicts with a certified batch drops that branch. The lemma still holds, since the switch follows a certificate on the other branch |
| 83953 | a node voted although a peer had shown it a newer statement | it ignored a peer's second answer to the probe, and the statement had reached that peer between the two | every answer counts |

**The floor in the next view.** My first idea was to ignore a view that fewer than f+1 peers have voted for. That is unsafe at n = 4: the node itself, one correct peer and one liar may have entered it, and the node's forgotten view change would later justify a base below what it helps commit in the old view. So the cluster has to move. The recovering node adds its own vote, which makes f+1 once all peers have answered. It votes for the next view only, or f hostile answers could drive the view number anywhere. The price is that f hostile nodes and one lost disk, which are f+1 faults, can cause one replacement.

## The split lane

Seeds 126261 and 38622 stopped a lane for good with no hostile node. The owner lost its disk. It waited until 2f+1 peers were at its tip and signed a new batch, but the lost batch at that height was still in the network, and reached two of six peers first. A recovering owner did not ack its own lane, so four acks stood against two, and a quorum is five. Waiting longer only moves the race. It was the fourth stuck lane with the same root, and `lane-epochs.md` describes the cure, which removed the fixes for 39817 and 171.

## Wrong guesses in the simulator itself

- I required a node's prepare and commit votes at one height to name the same proposal. Under an equivocating primary a correct node prepares one branch and then commits the certified one. 26 of the first 200 seeds failed on it.
- Seed 552 went away when I raised a byte budget that I had made too small for a window of empty batches, and I wrote it off. Seed 1162 brought it back, and it was real.
- Two of the first 23 planted bugs went unseen in 1,500 seeds. Nobody noticed voters that do not check a new view's base, because random mutation makes a bad base but no proposals that extend it; the `rewind` behaviour does both. Nobody noticed a short id window, because a resent transfer kept its creation time and was refused as too old; half now get a new one.
- The first test of forged catch-up data passed without one forged block being examined: the node had learned the true digests from the forgers' own commit certificates. It failed only its assertion that something had been rejected.
- The audit compared batches with their signatures. When nodes stopped checking the signature of a batch that its connection or a certificate vouches for, about 1 seed in 200 failed on bytes that no digest covers. It compares digests now.
- The simulator did not find what a reading of the protocol did (`protocol-review.md`). Its adversaries are generic, and those attacks take a plan of several steps.
- `check_progress` ignored the nodes that were down when it was called. One test thus stopped a node while another was still recovering a lane, which is f+1 faults, and passed only while lanes passed their floors before the master did. The check now includes nodes that start meanwhile.
- The simulated disk kept removed files, and two copies of the rest. Runs of simulated hours took tens of gigabytes.

## The campaign on `6cae049`

Two of 100,000 seeds failed. Seed 38622 is the split lane above. Seed 99284 was new: after a power loss
on all nodes had destroyed a lane's certificates, the owner's ack lay one beyond the window of the two
other correct nodes. They could not count it, so they saw no quorum and never started the fallback
verification. A backup had committed that batch, so every master was replaced for not covering it. A
node now verifies whatever it has acked and not seen certified for 1 s.

## The campaign on `2f8dac6`

One of 26,000 seeds failed, 3091925. A primary resigned while it was cut off. The resignation was sent
once and lost, so its vote for the next view stood alone. Later a node lost its disk, and a hostile peer
did not answer its probe. Its floor lay in the next view, and its own vote made two of the three that
were needed. A resignation or a proof of misbehaviour is now repeated until the view ends.

That removes this source of a lone vote and not every one: complaints can reach a quorum at one node only,
and must not be relayed. The earlier argument for the floor in the next view had assumed that every peer
answers. `docs/guarantees.md` states the case.

After this fix, 109,008 fresh seeds passed. The general case did not occur in them.

## Catching up hid a lost disk (seed 369541)

After 100,008 seeds without a failure, one of the next 100,000 failed: a correct node signed two batches for
one height. Its disk had been wiped, and all its peers had restarted and forgotten its statements. So only their
acks of its lane showed the loss. It fetched blocks while its probe was still open, which refilled the lane,
and lost power before its verdict was durable. At the next start its disk looked current.

| option | verdict |
|---|---|
| fetch no block until the probe completes | a node may need blocks to learn its peers' new keys |
| compare with the node's own last ack instead of its lane | that ack can lag its own batches, so an intact disk would count as lost |
| count a disk without a statement as empty | covers a wiped disk, but not an old one |
| **journal the lane's height before the first block** | one more checkpoint at each start |

`restart_after_catching_up_does_not_hide_an_old_disk` fails without the change. Its first version passed
without it, because small checkpoints let the peers remember the statements. Its second failed with it, because
the chosen node had no batch in the lost second, so no peer could have shown the loss.

## The campaigns on `a11612d` and `e1c38cf`

Seeds 600000 to 699999 passed on the first, and two of 700000 to 799999 failed on the second. Neither fault was new.

| seed | cause | fix |
|---|---|---|
| 778251 | Two clocks were ahead at a start, so the node's sequence numbers jumped 2.6 s. It lost its disk and recovered within that time, and its restarted peers had forgotten its last statements. It reused a number, with no conflicting vote. | A start also skips 16,384 numbers beyond the highest one known. |
| 793769 | Seed 3091925 again, but the primary was killed before anybody had heard its resignation. Its vote survived and the resignation did not. | The proof is journaled. Resigning again whenever a primary finds its own vote was rejected: a replacement for lag could then leave the evidence of a handover. |
