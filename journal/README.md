# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. Entries are not revised when the code moves on,
so the [manual](../README.md#documentation) is the authority on what holds. [bugs/](bugs/) has a report on each fixed bug.

## The state of the project

- [Open findings](open-findings.md)
- [Where the time goes](where-the-time-goes.md)
- [What the fixes of 0.4.0 cost](cost-of-the-fixes.md)
- [Figures of earlier commits](figures-of-earlier-commits.md)
- [The baseline](baseline.md)
- [Separate machines](separate-machines.md)
- [The refused submission](refused-submission.md)
- [Against Constantinople on one host](constantinople.md)

## Agreement

- [Certified cuts, against uncertified tips](certified-cuts.md)
- [One statement for all acks and votes](cumulative-statements.md)
- [Fewer votes and writes](fewer-votes.md)
- [Pacing the group commit: latency against CPU](group-commit.md)
- [Components that own their state](core-components.md)
- [Restarting a lane after a loss of data](lane-epochs.md)
- [A limit on each lane's rate](lane-rate.md)
- [A power loss while a lane is forked](lost-certificates.md)
- [How long a successor gets](new-view-timeout.md)
- [A log and f+1 replies let a node execute, not sign](replies-are-no-votes.md)
- [The first block after a stall](large-blocks.md)
- [The opening of a view](view-opening.md)
- [A batch as one buffer, off the core's thread](batch-buffer.md)
- [The node's threads](node-threads.md)
- [Four peers that flood](peer-flood.md)
- [A master that stays, or halts the ledger](hostile-master.md)
- [Model checking the view change](model-checking.md)
- [Correct lanes must not give way to hostile ones](protected-lanes.md)
- [What 13 nodes spend per message](cost-per-message.md)
- [A fault's backlog waited for the node's own controllers](quorum-baseline.md)

## The watchdog

- [What the watchdog's clock measures](watchdog-clock.md)
- [Thresholds of the lag and throughput rules](watchdog-thresholds.md)
- [Naming the censored bank](bank-attribution.md)
- [Evidence needs endorsements](endorsed-evidence.md)
- [Evidence states only first-hand facts](first-hand-evidence.md)
- [Barring a node from leading](barred-nodes.md)
- [A coalition that signs its own messages, and a search over its moves](coalition-search.md)
- [A table of pure rules, and the worst latency of a wait](watchdog-rule-table.md)
- [Every way in which a correct node stands aside](watchdog-vetoes.md)
- [The watchdog's figures of earlier commits](watchdog-figures-of-earlier-commits.md)
- [Gaps in the cooldown, and the starved primary](watchdog-cooldown-gaps.md)
- [A late primary must not lower the load](lag-and-throughput.md)

## Signatures

- [The cost of a signature check](signature-cost.md)
- [f+1 verifiers per lane, against all nodes](signature-verifiers.md)
- [Larger rounds of signature checks, on more threads](verification-rounds.md)
- [Balanced verifiers, substitutes by lag, and withdrawal](balanced-verifiers.md)

## Clients and overload

- [Two controllers instead of six](two-controllers.md)
- [Admission under overload](overload-admission.md)
- [Resends under overload](resends-under-overload.md)
- [The receipts' lookups, and the index for resends](resend-index.md)
- [A busy bank uses several entry nodes](several-entry-nodes.md)
- [Resends and the choice of entry node](client-failover.md)
- [Fair shares for clients](client-fair-shares.md)
- [The client library's cost per request](client-cost.md)
- [Several client threads](client-threads.md)
- [The dispatcher is a crate without I/O](dispatch-crate.md)
- [The bank service is a crate without I/O](service-crate.md)
- [Figures that cannot look healthy during a stall](service-figures.md)
- [Limits on connections](connection-limits.md)
- [A limit on one bank's old ids](old-id-limit.md)
- [The simulator runs the real client and the real admission](real-clients-in-the-simulator.md)
- [The cost of a request on one host](request-cost.md)
- [What a request costs on its way in and out, at 750,000/s](capacity-cost.md)
- [The backlog of an overload stays in the client](send-window.md)
- [The longest waits come from queues that are not fair](overload-onset.md)
- [Busy connections give way on a late thread](busy-connections.md)
- [One window of bytes for each direction of a client's link](byte-windows.md)
- [The payer's share pays for the decision](prepaid-resolutions.md)

## Links

- [Transport: raw keys, two one-way connections, and timeouts](transport.md)
- [Lossy links: BBR per socket](lossy-links.md)
- [The links' round trip, loss and congestion control](link-statistics.md)
- [A link after a partition](tcp-back-off.md)

## The ledger

- [How long to keep a transfer's key](exactly-once.md)
- [Whatever is called rejected is final](final-outcomes.md)
- [Ledger time comes from the proposal](ledger-time.md)
- [The state hash](state-hash.md)
- [What the state hash costs under rule version 2](running-hash-and-pending-set.md)
- [Reservations at 100,000 per second](reservations.md)
- [Markers, guards, pins and replays](repeat-checks.md)
- [An id that is reused within the id window](reused-id-on-another-day.md)
- [A statement's time bound is pinned to a sequence number](statement-pins.md)
- [Execution in three stages](executor-pipeline.md)
- [What execution and storage cost per transfer](execution-cost.md)
- [Throughput with 100 transfers per request](batched-throughput.md)
- [Statements and the credit feed](verified-history.md)
- [A cursor identifies the history that it counts](cursor-history.md)
- [Statements from a cold log](cold-statements.md)
- [The ledger in detail](ledger-in-detail.md)
- [The ledger decides which records exist](listed-records.md)

## Storage

- [One group commit, two files](log-and-journal.md)
- [Group commits that paused every node](large-commits.md)
- [Layers of the store, and an archive that hangs](storage-layers.md)
- [The id log](id-log.md)
- [The id index](id-index.md)
- [An id index whose filters stay in memory](sharded-id-index.md)
- [Time-ordered ids that cost nothing for the past](time-ordered-ids.md)
- [Storing the permanent log](permanent-log-storage.md)
- [Disk per transfer](disk-per-transfer.md)
- [Repair by comparing heights, not by retransmission](repair.md)
- [Repairing pages from a peer](page-repair.md)
- [Damage costs only the damaged record](damage-without-loss.md)
- [Files that are deleted or replaced under a running node](deleted-files.md)
- [A copy is as untrusted as a peer](untrusted-copies.md)
- [Pruning under a signed retention rule](retention-rule.md)
- [Joining by a snapshot from the peers](snapshot-join.md)
- [The rate of a catch-up](catch-up-rate.md)
- [Fixtures of the first release](format-1-fixtures.md)
- [Storage in detail](storage-in-detail.md)
- [Old ids are read before they are ordered](old-id-prefetch.md)
- [Account entries and evidence from the peers](history-from-peers.md)
- [One value for the history that a copy holds](coverage.md)

## Payments and files

- [Importing a payment file exactly once, in bounded memory](file-import.md)
- [Obey or refuse: what a payment file may leave unread](obey-or-refuse.md)
- [A CSV row is paid only if it has one reading](one-reading.md)
- [The guards of a text id](id-guards.md)
- [A title is checked by the type of its values](typed-titles.md)
- [Showing the payer its text id](text-id-in-statements.md)
- [Sending and reading customer details](customer-details.md)
- [The ledger's state for customer details and returns](customer-details-state.md)
- [The speed of customer details](customer-details-speed.md)
- [Instant payments without polling](instant-payments.md)
- [One ISO 20022 message per request](iso-messages.md)
- [Batching in the gateway](gateway-batching.md)
- [Output that a reader can trust](gateway-output.md)
- [Signing through PKCS #11](pkcs11-signer.md)
- [Rotating a bank's key without a failed payment](bank-key-overlap.md)
- [The speed of an import of undated text ids](import-speed.md)
- [A payment's identity derives from facts that cannot change](payment-identity.md)
- [All that a message states about its original is compared](stated-originals.md)
- [The settlement date is the business day of the block](business-days.md)
- [Wrong answers whose input has two meanings](same-bytes.md)

## Operation

- [The operators sign the founding](signed-founding.md)
- [When a node on an empty disk may vote](founding-hook.md)
- [Input that was resolved silently: currency codes, durations and founding rows](ambiguous-founding-input.md)
- [Updates of the cluster file](cluster-file-updates.md)
- [Replacing a node's key](node-key-replacement.md)
- [Batch commands](batch-commands.md)
- [Certified positions and daily closes](certified-positions.md)
- [The stream of outcomes](outcome-stream.md)
- [Resuming after a disaster](resumption.md)

## Testing

- [The independent check](independent-check.md)
- [Checking a history of millions of transfers](testbed-checker.md)
- [The testbed's own CPU](testbed-cpu.md)
- [Shaping links without the kernel's help](testbed-link-shaping.md)
- [Real packet loss in the testbed](packet-loss-in-the-testbed.md)
- [A load generator that is not the limit](load-generator.md)
- [The watchdog's scenarios on eight shared cores](scenarios-on-eight-cores.md)
- [The simulator: its design, and what it found](simulator-findings.md)
- [Simulating what a node takes on trust](simulated-trust.md)
- [What fuzzing found](fuzzing.md)
- [Scheduling the tests: one process per test, and one limit for clusters](test-scheduling.md)

## Reviews

- [An independent reading of the protocol](protocol-review.md)
- [Review of clients, offline verifiers and the bank service](review-client.md)
- [Second review of payment files and clients](review-client-2.md)
- [Third review of payment files and clients](review-client-3.md)
- [Fourth review of the file import](review-client-4.md)
- [Fifth review of the file import](review-client-5.md)
- [Review: new ways for a master to stay, or to frame a correct one](review-hostile-master.md)
- [Second review of the hostile-master rules, and attempts at shorter waits](review-late-proposals.md)
- [Review of rule version 2: the ledger and the evidence](review-ledger.md)
- [Review of payment files, repeats and statements](review-payments.md)
- [Review: the procedures of the guides](review-procedures.md)
- [Review: new slips, and the upgrade by the changelog](review-slips.md)
- [Review: more slips, and carrying the journal over](review-slips-2.md)
- [Review of the ways into storage](review-storage.md)
- [Second review of the ways into storage](review-storage-2.md)
- [Review of the carried journal and the saved headers](review-storage-3.md)
- [Review of the ways into the core, and of recovery](review-trust.md)
- [Second review of the ways into the core](review-trust-2.md)
- [Third review of the ways into the core](review-trust-3.md)
- [Attacks on the pacing and the cooldown](attacks-on-pacing-and-cooldown.md)
