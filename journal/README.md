# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. An entry describes the code at the time of
writing, so its figures and terms can be out of date. The [manual](../README.md#documentation) describes the present. The reviews were made by language models,
and are no external audit.

## State of the project

- [open-findings](open-findings.md): Open faults and missed targets, worst first
- [changed-fault-tests](changed-fault-tests.md): Fault tests that changed with the design, and whether they are as strict
- [baseline](baseline.md): The first commit that passed the reference scenario, and its figures

## Ordering and repair

- [certified-cuts](certified-cuts.md): Certified cuts, against uncertified tips
- [cumulative-statements](cumulative-statements.md): One signed vote vector for all acks and votes
- [signature-verifiers](signature-verifiers.md): f+1 verifiers per lane, against all nodes
- [core-components](core-components.md): Components that own their state
- [repair](repair.md): Repair by comparing heights, not by retransmission
- [fetcher](fetcher.md): One component for every kind of fetch
- [lane-epochs](lane-epochs.md): Restarting a lane after a loss of data
- [lost-certificates](lost-certificates.md): A power loss while a lane is forked
- [replies-are-no-votes](replies-are-no-votes.md): Why f+1 replies let a node execute a block, but not sign it
- [large-blocks](large-blocks.md): The first block after a stall
- [pace](pace.md): The pace of batches, acks and proposals
- [model-checking](model-checking.md): Model checking the view change

## Watchdog and replacement

- [watchdog-thresholds](watchdog-thresholds.md): Thresholds of the lag and throughput rules
- [watchdog-clock](watchdog-clock.md): What the watchdog's clock measures
- [bank-attribution](bank-attribution.md): Naming the censored bank
- [quiet-delays](quiet-delays.md): Delays that went unnoticed, and naming the bank
- [new-view-timeout](new-view-timeout.md): The timeout of a new primary
- [hostile-master](hostile-master.md): A master that stays, or halts the ledger
- [backlog-cuts](backlog-cuts.md): Shorter waits after a replacement
- [lane-rate](lane-rate.md): A limit on each lane's rate
- [lane-share](lane-share.md): A share that follows what the node has completed
- [review-lane-share](review-lane-share.md): Review: the lane share, the trouble cases, and two slow seeds
- [replacement-gaps](replacement-gaps.md): Evidence after a power loss, and a master that hears too few nodes
- [endorsed-evidence](endorsed-evidence.md): Evidence needs endorsements
- [first-hand-evidence](first-hand-evidence.md): Evidence states only first-hand facts

## Ledger

- [exactly-once](exactly-once.md): How long to keep a transfer's key
- [ledger-time](ledger-time.md): Ledger time comes from the proposal
- [final-outcomes](final-outcomes.md): Every rejection is final
- [state-hash](state-hash.md): The state hash
- [running-hash-and-pending-set](running-hash-and-pending-set.md): What the state hash costs under rule version 2
- [verified-history](verified-history.md): Statements and the credit feed
- [certified-positions](certified-positions.md): Certified positions and daily closes
- [customer-details](customer-details.md): Customer details, instant payments and feeds

## Storage and recovery

- [log-and-journal](log-and-journal.md): One group commit for the log and the consensus journal
- [journal-rotation](journal-rotation.md): One sync per group commit, also at a compaction
- [id-index](id-index.md): The first index of transfer ids
- [id-log](id-log.md): The id log, which replaced the entries and the merge policy of that index
- [large-id-window](large-id-window.md): An id window that is larger than memory
- [disk-per-transfer](disk-per-transfer.md): Disk per transfer
- [cold-statements](cold-statements.md): Statements from a cold log
- [damage-without-loss](damage-without-loss.md): Damage costs only the damaged record
- [untrusted-copies](untrusted-copies.md): Why a backup is verified like the data of a peer
- [resumption](resumption.md): Resuming after a disaster
- [format-1-fixtures](format-1-fixtures.md): Fixtures of the first release

## Keys and administration

- [node-key-replacement](node-key-replacement.md): Replacing a node's key
- [key-lease](key-lease.md): A lease on the node keys, against a missed revocation
- [bank-key-overlap](bank-key-overlap.md): Rotating a bank's key without a failed payment
- [cluster-file-updates](cluster-file-updates.md): Updates of the cluster file
- [batch-commands](batch-commands.md): Many administrative actions in one command
- [pkcs11-signer](pkcs11-signer.md): Signing through PKCS #11

## Flow control and clients

- [overload-admission](overload-admission.md): Admission under overload
- [flow-control](flow-control.md): Flow control: credit, one admission window and lookups before a resend
- [admission-baseline](admission-baseline.md): The baseline of the admission window
- [overload-queues](overload-queues.md): Where requests wait in an overload
- [slow-receivers](slow-receivers.md): A node that cannot keep up
- [client-failover](client-failover.md): Resends and the choice of entry node
- [resends-under-overload](resends-under-overload.md): Resends under overload
- [client-fair-shares](client-fair-shares.md): Fair shares for clients
- [connection-limits](connection-limits.md): Limits on connections

## Links

- [transport](transport.md): Transport: raw keys, two one-way connections, and timeouts
- [lossy-links](lossy-links.md): Links that lose packets: QUIC with a window floor
- [peer-flood](peer-flood.md): Four peers that flood

## Gateway, files and monitoring

- [gateway-batching](gateway-batching.md): Batching in the gateway
- [gateway-access](gateway-access.md): The gateway's TLS, tokens and statement pages
- [gateway-output](gateway-output.md): Output that a reader can trust
- [file-import](file-import.md): Importing a payment file exactly once, in bounded memory
- [obey-or-refuse](obey-or-refuse.md): Obey or refuse: what a payment file may leave unread
- [service-figures](service-figures.md): Status figures that cannot look healthy during a stall

## Performance

- [roofline](roofline.md): Profiles, and what separates the figures from their targets
- [group-commit](group-commit.md): Pacing the group commit: latency against CPU
- [node-threads](node-threads.md): The node's threads
- [signature-cost](signature-cost.md): The cost of a signature check
- [batched-throughput](batched-throughput.md): Throughput with 100 transfers per request

## Test tools

- [simulator-findings](simulator-findings.md): The simulator: its design, and what it found
- [simulated-trust](simulated-trust.md): Simulating what a node takes on trust
- [simulated-trouble](simulated-trouble.md): Ordinary trouble in the simulator
- [coalition-search](coalition-search.md): A coalition that signs its own messages, and a search over its moves
- [fuzzing](fuzzing.md): What fuzzing found
- [independent-check](independent-check.md): The independent checker: its design, runs and findings
- [testbed-checker](testbed-checker.md): Checking a history of millions of transfers
- [testbed-cpu](testbed-cpu.md): The testbed's own CPU
- [testbed-link-shaping](testbed-link-shaping.md): Shaping links without the kernel's help
- [testbed-machines](testbed-machines.md): Scenarios on separate machines

## Measurements

- [separate-machines](separate-machines.md): Every run on separate machines, with its commit
- [busy-host](busy-host.md): Timings and test failures on a host that lacked processors
- [earlier-cluster-runs](earlier-cluster-runs.md): Earlier figures of separate machines and the testbed
- [earlier-performance](earlier-performance.md): Figures of the previous release on one host
- [watchdog-runs](watchdog-runs.md): Earlier runs of the watchdog's scenarios
- [simulator-runs](simulator-runs.md): Earlier results of the simulator

## Reviews of the protocol

- [protocol-review](protocol-review.md): An independent reading of the protocol
- [review-trust](review-trust.md): Review of the ways into the core, and of recovery
- [review-trust-2](review-trust-2.md): Second review of the ways into the core
- [review-trust-3](review-trust-3.md): Third review of the ways into the core
- [review-trust-4](review-trust-4.md): Fourth review: resumption, journal rotation, id shards, the second verifier and the key lease
- [review-trust-5](review-trust-5.md): Fifth review: clients across eras, segment repair, packed requests, the id index and extracts
- [review-trust-6](review-trust-6.md): Sixth review: relayed records, cursors without a height, and bases from snapshots
- [review-trust-7](review-trust-7.md): Seventh review: offline reads of a forged snapshot, bases on an abandoned branch, and the core's handlers
- [review-trust-8](review-trust-8.md): Eighth review: answers and signatures from unagreed blocks, hidden evidence, and uncharged answers
- [review-trust-9](review-trust-9.md): Ninth review: payers from unagreed blocks, and shares that many banks can exhaust
- [review-trust-10](review-trust-10.md): Tenth review: a feed that counts the answers of a revoked key
- [review-catch-up](review-catch-up.md): Review of the faster catch-up, the id log's import, the scrub's rate and the lanes' rate limit
- [review-hostile-master](review-hostile-master.md): Review: new ways for a master to stay, or to frame a correct one
- [review-late-proposals](review-late-proposals.md): Second review of the hostile-master rules, and attempts at shorter waits
- [review-lane-rate](review-lane-rate.md): Review of the lane rate and the new-view timeout
- [review-quiet-delays](review-quiet-delays.md): Review of the overtake rule, the integral, the two backlog cuts and the adaptive intervals
- [review-hidden-lanes](review-hidden-lanes.md): Review of the forwarding pause, slow links in a view change, and restarts in a takeover
- [review-hostile-master-2](review-hostile-master-2.md): Review of distant witnesses and hidden batches
- [review-hostile-master-3](review-hostile-master-3.md): Review of padded certificates and split holders
- [review-transport](review-transport.md): Review of the QUIC transport

## Reviews of the ledger and storage

- [review-ledger](review-ledger.md): Review of rule version 2: the ledger and the evidence
- [review-storage](review-storage.md): Review of the ways into storage
- [review-storage-2](review-storage-2.md): Second review of the ways into storage
- [review-storage-3](review-storage-3.md): Review of the carried journal and the saved headers
- [review-id-index](review-id-index.md): Review of the sharded id index
- [review-flow-and-administration](review-flow-and-administration.md): Review of flow control, administration and customer payments

## Reviews of clients, files and procedures

- [review-client](review-client.md): Review of clients, offline verifiers and the bank service
- [review-client-2](review-client-2.md): Second review of payment files and clients
- [review-client-3](review-client-3.md): Third review of payment files and clients
- [review-client-4](review-client-4.md): Fourth review of the file import
- [review-client-5](review-client-5.md): Fifth review of the file import
- [review-client-6](review-client-6.md): Sixth review of the file import
- [review-payments](review-payments.md): Review of payment files, repeats and statements
- [review-payments-2](review-payments-2.md): Second review of payments, and of customer payments on a running cluster
- [review-payments-3](review-payments-3.md): Third review of payments and slips: the inputs that were left open
- [review-payments-4](review-payments-4.md): Fourth review of payments: stray quotes
- [review-payments-5](review-payments-5.md): Fifth review of payments: other locales
- [review-payments-6](review-payments-6.md): Sixth review of payments: other currencies, administration and clocks
- [review-procedures](review-procedures.md): Review: the procedures of the guides
- [review-slips](review-slips.md): Review: new slips, and the upgrade by the changelog
- [review-slips-2](review-slips-2.md): Review: more slips, and carrying the journal over
- [review-slips-3](review-slips-3.md): Review: slips around `--new-ledger`, and a backup of another chain
- [review-slips-4](review-slips-4.md): Review: a stale marker, a deadline for the founding, and a restore that drops history
- [review-slips-5](review-slips-5.md): Review: stale archived segments, a directory that is replaced under a node, and an owner's files
- [review-slips-6](review-slips-6.md): Review: two moves in a row, and a copied archive
