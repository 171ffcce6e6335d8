# Simulating what a node takes on trust

## Problem

100,000 seeds had passed, and a review then moved money with a forged backup, made a receipt with a revoked key, buried evidence and paid an id twice after a clock error. The simulator had no backup, no key change, no valid node operation from an adversary, and no error of all clocks. Its exactly-once check also measured the id window in ledger time, so it would have excused the double payment.

## Choices

**The production code makes and restores the copies.** A forged tail is written through `Store`, with the true result of each block and one reply. A forged checkpoint or history is one flipped bit under a corrected checksum. Editing named fields would test only the fields that we thought of.

**The simulator signs the cluster file's updates.** Their exchange is in `dimora-node`. A host gets the current file from a reachable peer at a random second, so it sometimes learns of a key change before it executes it, and sometimes after.

**f+1 keys only in a procedure.** With f hostile nodes and a stolen key that is still valid, nothing holds. So the thieves wait for the revocation and attack only the node that was down. That node may store the fork, since it cannot know better. Every reply that it signs is still compared with the reference ledger.

**Faults that add up to more than f run after healing, one at a time**, in a twelfth of the seeds without hostile nodes. Inside the random stage the next wipe would come before the previous node votes, which the promises exclude.

**The evidence check uses the correct nodes' votes, and not their endorsements**, which are the mechanism under test.

**Memory is counted in entries.** Messages are shared pointers, so an allocator cannot attribute bytes to a node. For replies the check bounds the distance from the last block and not the count: a seed is too short to send 1,024 of them.

## What failed

The first 3,400 seeds had 10 failures, and the next 2,000 one. All that we traced were faults of the simulator.

| symptom | cause |
|---|---|
| a node blames a correct peer for a statement or proposal | the simulator delivered a delayed message after its key was replaced. A real node closes that connection. My first guess, a journaled statement that is repeated under the old key, was wrong: a start signs a new one first |
| a wiped node votes although a peer holds its statement | the statement was under a revoked key, which proves nothing. The check now ignores it too |
| a node halts on a fork that it never stored | it had accepted the stolen key's block in memory. The excuse now belongs to the process that started without the revocation |
| the store fails with "execution waits for block" | the simulator's driver did not wait for the repair, as the node's does |
| a bare quorum stalls | its third node was down during the check of progress, after its copy was refused, and still recovering |
| a panic | an overflow in the assembler, on a time that a colluder had mutated |

One fault of the product came from reading what the procedure allows. Nodes that missed a revocation stored the fork (49 blocks in 3,000 seeds). They signed nothing, but answered history queries from it. That page and f hostile ones are f+1 matching pages. A node now serves history only up to the last block that a commit certificate covers. The status carries that height only every 100 ms, which would have delayed every credit feed, so the height of the node's own last reply counts too.

Another came from a seed. A primary handed over while one node was cut off and complaining. That node followed the votes and endorsed its own complaint, and a hostile node endorsed stored ones. Two endorsements stood against two, and a tie went to the complaints, so the ledger called the primary replaced. Giving ties to the handover would let a hostile primary and one correct node bury real complaints. So followers now count towards f+1, but not in the comparison. If at most f nodes endorse the handover, the false record remains possible. Dropping the followers' endorsements would close that, but f hostile nodes that vote first could then leave a replacement without any record.

## Cost

At first a seed cost 1.4 times as much (16,900 against 12,000 profile samples for 100 seeds). No new function stood out: the seeds had more blocks and steps. So the new faults became rarer, and the check of a payment runs only after a clock error. The aim of 1.3 was missed: 500 seeds then took 191 s against 132 s, with 1.17 times the steps. The older binary also lacks later changes to the store and the core, whose share we did not measure.

## Bugs that were not caught

Taking out the check on revoked keys in `BlockCertificate::verify` changed nothing, because admission also removes those keys. With both out, the scripted test fails. Taking out the check of the running hashes passed too. Probably the node rebuilds its history from the log before the audit reads it, so the audit should also run at the start. Showing `voting` before the lane floors are passed fails a scripted test, and failed no seed in a run of 330 s on one thread.

