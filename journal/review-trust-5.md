# Fifth review: clients across eras, segment repair, packed requests, the id index and extracts

## Found

Each test failed before its fix. The first five are in `crates/dimora-client/tests/client/eras.rs`, against mock nodes over TLS.

| suspicion | test | control | result |
|---|---|---|---|
| A correct node that has missed a resumption confirms a hostile node's page of history | `node_of_an_earlier_era_confirms_no_rolled_back_credit` | the hostile node alone | Real, breaks T3: the feed returned a rolled-back credit under a cursor of the new era, so no rollback would ever be reported for it |
| An open statement takes its entries from the next era | `statement_of_a_rolled_back_block_gets_no_entry_of_the_next_era` | the same page before the resumption | Real, a wrong answer with no hostile node: another payer's entry passed, since the amounts added up. The page now fails |
| A waiting feed does not notice a rollback | `waiting_feed_reports_a_rollback_without_a_further_entry` | a credit before the resumption | Real: it waited for a count above the old one. It now wakes at the end of its era |
| A feed keeps the nodes' counts of the earlier era | `feed_forgets_the_counts_of_an_earlier_era` | | Real: it asked for entries that no longer existed, and timed out |
| The outcomes of two-phase transfers stop after a rollback | `outcome_watch_continues_after_a_rollback` | the same transfer before it | Real: the watch retried its dead cursor for as long as it had subscriptions. It now continues from the kept one |
| A repair stores forged blocks until it reaches the end of the segment | `a_repair_fetches_no_batch_of_a_forged_chain` | the true chain | Real, breaks T4 in effect. Any node can sign proposals for a view of its own, and a gap has 1,024 blocks of up to 192 MiB. By that arithmetic one peer could write 192 GiB into a temporary file |
| An update without a receipt supplies the "unchanged" keys of a fetched era | `key_from_an_update_without_a_receipt_confirms_no_fetched_era` | the file without it | Real, breaks T2. It takes m removed operators, one hostile node, and an old cluster file with their additions, whose compared digest is still right. A key must now be in the proven and in the claimed directory |

By reading, with no test: a forged parent proposal ended a repair as "unavailable", so its supplier was not excluded from a next attempt. It is now a chain error.

### Answers of another era

The simulator counts a node of the old era as one of the f faults. But a resumption starts with 2f+1 nodes, and the node that holds
the rolled-back blocks is typically one that the operators could not reach, so it may still run.

| option | why not |
|---|---|
| The client sends its era, and an older node refuses | A connection can predate the client's era. Closing all connections at a new era fails the status queries by which `cluster update` has just learned it |
| The era in each answer | It changes every kind of answer, for a value that is constant in a process |
| The client asks for the record again on each connection | Up to 1.5 MB each time |
| The node states its era once per connection | Chosen. A hostile node can lie, but it counts as one of the f anyway. Nothing is sent in era 0 |

### The repair

A byte limit on the new segment was the other option. A true segment has none that is much below the attack's, since it can hold
full blocks. So the repair first follows the proposals to the next segment, and keeps their digests. The price is that proposals
beyond one response are fetched twice, and that an adopted archive segment is read twice.

## Read, with no new test

| suspicion | result |
|---|---|
| A bank sends an encoding that the packed form cannot rebuild | None found. Varints, flags, the item count and both forms of the reference's length are canonical, and 74^8 > 2^48, so only a last group is short. An existing test changes or inserts every byte |
| A grouped filter test or an uneven sweep gives a false "absent" | None found. `test_filters` and `list_pages` select runs by one table, only the rate limit skips the newest runs, and the sweep's changes alter when a step runs and which tier it writes, not its range |
| A parity datagram injects data, or passes for QUIC | No: QUIC authenticates the restored datagram, and the QUIC bit is not greased |
| A hostile lane takes another request's entry in the index of recent requests | It needs a second preimage of 64 bits within the request's life, and `find_receipt` compares the whole digest |
| An extract shows a field that the state hash does not cover | None found. The day is checked against the question, and rule version 1 drops its calendar and turnover. An existing test alters the bytes |
| A forged directory raises the base, or makes a record complete | No. It counts for no node, and its claimed height can only withhold `is_complete` |
| A forged `cluster-updates` starts an era in a node | No: the node refuses to start in another era than its cluster file's |
| Claimed pings and sync times move a lane's window | The rules that were read take the (f+1)-th highest value. Not run with a hostile node |

The threat model lacked datagrams, the sources and the record of a resumption, extracts, customer details, lookups and their tables. It now lists them.

## The known limits

A missed revocation and files that an operator installs by hand each need a fault beyond f, or an act of the node's own operator, and so lie
outside the promises. T2 holds only with that exception, which the threat model states. A rollback after the loss of more than f disks does too.
The waits of seconds under hostile nodes, and the lane that stays unordered, are within the fault model. They are misses of the liveness
promises, and give no false answer.
