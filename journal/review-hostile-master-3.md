# Review of padded certificates and split holders

This follows [review-hostile-master-2.md](review-hostile-master-2.md). Figures are simulated, with one seed, at 13 nodes and 200 requests/s, under a correct primary.
Four hostile owners seal 100 batches/s each, hide their acks and master votes, prove each batch to the primary alone, and accuse it. Sim `split_holders` has smaller versions of these runs.

## Four owners stopped all payments for 7 s

Each owner sends its batches to another five correct nodes, and a fork to the rest. The master commits them, but no correct node holds a whole block, so none can write one.
Nobody complains, since nothing times a batch after its commit. This needs no other fault. On paper it takes 10 nodes or more. It turned up while the certificates below were padded.

A lane had one fetch at a time, for its newest missing batches, with a quarter of one peer's window. The sources took turns, so each window grew slowly, and each round cost four timeouts.
Committed batches that f+1 peers lack on disk are now fetched in spans of four heights, from all holders at once. Unknown digests are fetched first.

| longest wait, s | control: all but the primary hold the lanes | split holders | after the fix |
|---|---|---|---|
| 300 requests per batch | 0.73, on the fixed code | **7.14** | 1.39 |
| 60 batches of 1,000 requests, with one certificate | 0.73 | 3.81 | 1.75 |

The controls and the runs after the fix cover only the first 2 or 3 s of the attack, because the host was busy. Owners that also ignore the empty fetches are not asked again, and gave 4.77 s.

Two options were rejected on paper. Fetching the oldest gap first leaves the rate as it is. Keeping a source that sends full responses lets a hostile one trickle them through the least window.

The table is from that first version. Once f+1 peers had a large block, the others fetched it from disk, with one fetch at a time, and a read at such a node missed its limit of 2 s.
So the next block's batches are now fetched in spans too. With a higher priority than the blocks, those spans failed `lost_ranges_are_fetched_again`, so they now follow the blocks.

**What remains.** A block still waits for up to 12 MiB per hostile lane. Narrow links, a full load, and this attack after a stall in the cooldown were not run.

## Padded certificates

An owner acks an invented descendant, which adds up to 1,024 links, or 74 KB, to each certificate. That does exhaust the budget: the primary refused up to 26 fetches of tips in 4 s, and none without the padding.
But no correct node complained, and the median wait rose from 255 to 267 ms in the one pair with empty batches. Once a node has fetched the batches, one certificate proves all earlier tips.
Nothing more came of 4 or 7 nodes, of hostile backups that propose the same tips, of a new epoch every 60 batches, or of another lane's bulk data in the same budget at 7 nodes.

## Second reading of the last review

| change | verdict |
|---|---|
| A delayed complaint counts for up to 10 s | It had a gap. Only a tick ended the receiver's own period of complaining, so a node that read its inbox first after a pause counted complaints that had ended (R1). The unit test had that order, and a simulated pause did not reproduce it. The period now ends when the own complaint expires. |
| `overtake` dates a batch by f acks | It holds on reading. The observer's own ack counts, and false acks can only make a batch older. |
| The slack of 500 ms in `distant_witness` | Accepted. The limit of 200 ms was never committed, and the defect exceeds the new one by 15 s. |

## Read, and not run

- **The lanes' rate limit** doubles only while a correct lane waits, which f nodes cannot cause below the least limit. **The pace** stays within its bounds whatever lanes send. **The load signal** takes the (f+1)-th latest ack.
- **An owner's links** extend only its own lane, within the window, and count only under a quorum's acks. A node's pending votes displace only its own.
- **A verifier that is behind** skips a check only while it holds the f+1 acks that make the check needless.
- **Hostile verifiers can hide a correct lane's certificate** from a node, which then fetches it. The docs had said that only a hostile lane can.
- **The core's starvation meter** sums from the start of a backlog. After a long pause of the process, a flood that keeps 16 events waiting would prolong the pauses of the signature checks by as long.

## Second reading of these fixes

| test in `split_holders`, one seed | without spans (`MAX_HEIGHT_COUNT` = 0) | with spans, and owners drop `PeerMessage::Reply` |
|---|---|---|
| `blocks_that_no_correct_node_holds_are_fetched_oldest_first` | the control passes, and the split run times out | passes |
| `padded_certificates_do_not_frame_the_primary` | passes; it does not test this fix | passes |
| `batches_that_no_proposal_names_are_fetched_in_parallel` | fails its precondition | fails its precondition |

The last test sent 15,000 operations before its first certificate. That exceeds the new least share of 12,288 (`lane-share.md`), so the lane never committed, also when the test waited for five requests.
It now sends 12,150, the most that fits, with the same timeout. Its request takes 0.78 s, and exceeds the 2 s without `Need::Links`.
**It also fails on the unchanged code**, although it passed before the merge with the new lane shares. The cause is not traced.

The rest was read, and not run.

- A link counts only if it hashes to a proven tip or its ancestor. Spans stay within each peer's bulk window, and links are charged to the server's budget.
- One link makes a response to `Need::Links` sufficient, so a hostile source can send one per turn without a recorded failure. It still moves to the end of the order.
- The complaint tests keep every boundary and still need all three peers. `run_complaints(500, 0, [0])` is slightly weaker: the own complaint now expires at the third arrival.
