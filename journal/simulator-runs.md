# Earlier results of the simulator

These stood in `docs/simulator.md`. Each is of the commit that it names.

## The search

These are the best strategies that it finds on commit `89528be`. No trial violates an invariant, and in none does a correct node complain about a correct primary. The trials are in `crates/dimora-sim/trials/`, and "unscaled" repeats one with `is_scaled` off.

```sh
dimora-sim search --nodes 13 --generations 8     # 256 trials; 12 generations at 7 nodes, 30 at 4
dimora-sim attack --file crates/dimora-sim/trials/worst-of-13.json --checks invariants
```

| trial | strategy; each starts in the cooldown | longest wait | unscaled | bound |
|---|---|---|---|---|
| `worst-of-13` | four members in a row. The first dates its proposals 1.5 s ahead and then holds every lane behind empty proposals; the others propose nothing | 5.75 s | 5.15 s | 5.8 s |
| `worst-of-7` | two members in a row, which drop their banks' requests, fill their lanes and starve every correct node | **4.61 s** | **4.53 s** | 4.4 s |
| `worst-of-4` | fills its lane, starves two nodes, and proposes only in bursts | **4.50 s** | 3.92 s | 4.2 s |
| `drop-then-stall`, written and not found | 13 nodes. The members drop their banks' requests, and the one primary among them stalls after 2 s | | **4.50 s** | 4.2 s |
| `drop-fill-stall`, written | the same with a stall after 0.8 s, while the members fill their lanes, hide their acks and starve two nodes | | **4.82 s** | 4.2 s |
| `drop-fill-four-stalls`, written | four members in a row do that, and also accuse, hide their votes and overstate their heights | | **6.53 s** | 5.8 s |

**The bold waits exceed their bound**, as does another trial at 13 nodes (4.50 s with two members in a row), so `search` exits with 1 at all three sizes. A member that is a bank's entry node can hold a request for up to 0.8 s before a correct node has it, and the primary's stall of 3.7 s in the cooldown adds to that. Without dropped requests, four silent primaries in a row make a bank wait 5.5 s, or 5.9 s while they fill their lanes. The last two trials are the best known strategies, and ran on commit `c64c709`. The search is short and found neither.

## Results

**Two of the 4,000 seeds of `run --count 4000` failed**, both a liveness check. [The journal](simulated-trouble.md) lists them.
100,000 seeds take about 9 hours of one core. The counts below are from `run --first 500000 --count 9000` on commit `41b6708`, which passes too.

| exercised by 9,000 seeds | count |
|---|---|
| seeds with 4, 7 and 13 nodes | 7,210; 1,437; 353 |
| seeds with hostile nodes | 4,649 |
| simulated time | 32 hours |
| blocks; verified receipts | 1.1 million; 1.6 million |
| replacements | 15,351 |
| crashes at a disk operation | 28,259 |
| old or damaged disks detected; log segments repaired | 4,240; 617 |
| invalid messages rejected; forged receipts rejected | 193,846; 8,577 |

### Planted bugs

`planted-bugs/run.py` applies each edit in `bugs.toml` to a temporary copy of the workspace, and runs seeds from 0 until one fails. It then confirms that the seed passes without the edit.

All 24 are caught, on commit `ba61520`. `NoHalt` covers a node that stops on finding a fork, and a panic. `run.py --check` verifies that the edits still apply.

| bug | first failing seed | violation |
|---|---|---|
| a quorum is 2f nodes | 0 | `NoHalt` |
| one reply certifies a block | 11 | `NoHalt` |
| a certificate may count one signer several times | 205 | `Progress` |
| a vote is sent before its fsync | 3 | `Durability` |
| a proposal is sent before its fsync | 48 | `CorrectMessages` |
| an owner sends its batch before the fsync | 6 | `Durability` |
| a node acks a batch that it has not written | 113 | `Progress` |
| a lock is not written to the journal | 2 | `CorrectMessages` |
| a new view starts from the primary's own lock, and drops higher prepared cuts | 39 | `NoHalt` |
| voters do not compare a new view's base with the locks in its view changes | 50 | `NoHalt` |
| a prepare certificate commits a block | 48 | `Agreement` |
| a node may vote on a chain that does not extend its previous vote | 316 | `NoHalt` |
| voters accept a cut whose batches are not certified | 19 | `Progress` |
| one node's word that a batch's signatures are valid is enough | 17 | `BlockValidity` |
| a node prepares a proposal from its future | 3 | `BlockValidity` |
| a fetched block is trusted without checking its certificate or its signer | 28 | `NoHalt` |
| a node ignores a peer's proof that its disk is old | 5 | `Durability` |
| a node that has lost its disk votes again without waiting for its floor | 2 | `CorrectMessages` |
| an owner that has lost its disk continues its lane in the old epoch | 18 | `CorrectMessages` |
| a signed vote vector may have too few acks | 41 | `NoHalt` |
| a lost vote vector is never sent again | 746 | `Progress` |
| a rename is not followed by an fsync of the directory | 0 | `Durability` |
| a group commit that writes only the journal skips the fsync | 0 | `Durability` |
| a transfer's id is forgotten after a tenth of a second | 0 | `ExactlyOnce` |

The first five below are caught on commit `b841bd6`, and the last two on `2a2dc0e`. For those with a trial, `run.py` runs the search at 4 nodes until the violation shows.

| bug | first failure | violation | the moves that the search composed |
|---|---|---|---|
| each renewal of a view opens a new window, and no rate is limited | trial 182 | `Depth` | `burst`, `renew`, on hidden locks |
| a view can be renewed, and nodes do not compare their new-view messages | trial 602 | `OneChain` | `burst`, `renew`, with two bases |
| a node accepts a tip without keeping its certificate | trial 1,874 | `OneChain` | `hide_tip`, then `order` without votes |
| nodes compare the heights of their chains, and not the digests | trial 302 | `OneChain` | `fork`, then `order` without votes |
| a node keeps every proposal that it has voted for | seed 8 | `Memory` | |
| one node never sends a complaint | trial 2 | `Complaints` | |
| a view change drops the proposals that a node has voted for | seed 3 | `Retention` | |

These take out a defence against untrusted data or wrong clocks. They are caught on commit `b394e54`, in one build that held each edit behind a switch.

| bug | first failing seed | violation |
|---|---|---|
| a certificate's votes may be for another branch | 26 | `Retention` |
| a node signs a block that only replies cover | 124 | `Agreement` |
| a restore takes a backup's last certificate on trust | 20 | `Agreement` |
| a restore takes a snapshot's state on trust | 88 | `Agreement` |
| a repair stores its source's certificates unchecked | 17 | `Agreement` |
| a flipped bit in the log counts as a loss of the votes | 65 | `Progress` |
| the ledger keeps the first valid evidence of any view | 6 | `Evidence` |
| a step of all clocks is confirmed at once | 49 | `ExactlyOnce` |
| ledger time stays ahead after a step of all clocks | 49 | `Progress` |
| a node keeps replies for any future height | 26 | `Memory` |
| a revoked key counts in a block certificate | shown by the scripted `node_with_a_current_cluster_file_stores_no_block_from_a_revoked_key` only | `Agreement` |


## Planted bugs on commit 68299be

Each bug got seeds 0 to 999 or the search, and each failure passed on the unmodified code. `--check` had shown that all edits apply, but `reply_on_replies` no longer compiled.

| bug | first failure |
|---|---|
| `small_quorum` | seed 1 |
| `single_reply` | seed 1 |
| `repeated_signer` | the run was ended before a result |
| `vote_before_sync` | seed 0 |
| `proposal_before_sync` | seed 24 |
| `batch_before_sync` | seed 0 |
| `ack_without_storing` | seed 54 |
| `lock_not_journaled` | seed 60 |
| `prepared_cut_dropped` | seed 8 |
| `new_view_unchecked` | the run was ended before a result |
| `commit_round_skipped` | seed 251 |
| `voting_rule_dropped` | seed 3 |
| `uncertified_cut` | seed 6 |
| `bank_signatures_unchecked` | seed 75 |
| `future_timestamp` | trial 27 |
| `catch_up_unverified` | seed 7 |
| `old_disk_ignored` | seed 2 |
| `recovery_floor_dropped` | seed 71 |
| `old_epoch_continued` | seed 32 |
| `vote_vector_shape_unchecked` | seed 28 |
| `vote_vector_not_repeated` | none in 1,000 seeds |
| `directory_not_synced` | seed 0 |
| `journal_not_synced` | seed 0 |
| `id_forgotten_early` | seed 8 |
| `unpruned_proposals` | seed 5 |
| `forgotten_proposals` | seed 0 |
| `stacked_windows` | trial 18 |
| `uncompared_new_views` | trial 23 |
| `discarded_certificate` | the run was ended before a result |
| `uncompared_tips` | the run was ended before a result |
| `silent_watchdog` | trial 1 |
| `unchecked_branch` | seed 87 |
| `reply_on_replies` | seed 182 |
| `uncertified_tail` | seed 16 |
| `unchecked_snapshot` | seed 216 |
| `unchecked_repair` | seed 201 |
| `first_evidence` | seed 26 |
| `confirmed_step` | seed 8 |
| `irreversible_step` | seed 8 |
| `unbounded_replies` | seed 1 |
| `log_damage_loses_votes` | seed 3 |
| `revoked_key_counts` | seed 7 |

`future_timestamp` once failed on seed 3, and now passes 1,000 seeds. Why is not traced. The search dates proposals ahead on purpose and finds it at once, so it now has that bug.
`vote_vector_not_repeated` once took 746 seeds, so 1,000 say little.

A seed of another commit reported "a new transfer is unanswered" right after the bank's key was replaced. By reading, the simulator drops such a request, and `check_payment`
took that for a stall. It now signs the transfer again within the same deadline. That seed was not reproduced.
