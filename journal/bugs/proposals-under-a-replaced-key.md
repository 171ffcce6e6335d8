# A new key for the master's primary stalled the ledger for up to 6.6 s

- **Found by:** a model that ran the five levers under "Read only" in `../review-late-proposals.md`, in the simulator.
- **Symptom:** In the cooldown, `set-node-key` for the master's primary made banks wait 4.1 to 6.6 s in 16 of 18 timings, and ended its view on complaints. That needs no hostile node.
- **Cause:** A node that has executed the replacement refuses proposals under the former key, so the primary's chain can end in some that never get a quorum. The primary went on extending it. A node that had accepted them counted the descendants, and vetoed the complaints.
- **Fix:** The primary resigns when such a proposal stays unprepared for 500 ms: the waits are then 1.3 to 2.9 s. No node counts a proposal above one, so a primary that does not resign costs 4.7 instead of 6.2 s.
- **Cost:** On slow disks a primary may resign where its chain would have gone on. The revocation needs a new view anyway.
- **Tests:** `unshared_proposals::primary_resigns_if_its_new_key_voids_its_proposals`, `node_that_has_accepted_proposals_under_a_replaced_key_is_no_veto`.

The other four levers showed nothing, and are kept as tests in `unshared_proposals` and `split_holders`:

| lever | result |
|---|---|
| fresh proposals for one node, after a stall in the cooldown | waits of 3.4 to 3.8 s, like the stall alone |
| a certificate that only f+1 correct nodes know, behind f false sources | the primary that holds the batch is replaced in 1.5 s |
| four owners split the holders of their batches, of 0 to 1,000 requests | 1.6 s, against 1.3 s with the same holders. The 7 s of commit 28f8c56 belong to its own fetcher |
| certificates padded with 1,024 links | no complaint, and the same wait |
