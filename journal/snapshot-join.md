# Joining by a snapshot from the peers

**Problem.** An empty node executed every block: 74 minutes per day of history. A node whose peers had pruned its next block needed an operator, a
snapshot from another owner, and a restore that took 66 s for 100 million ids after the copy.

## Decisions

| question | options | chosen |
|---|---|---|
| How does the running node take the state? | Swap it under the core, the writer and the executor; fetch before the core starts; **restart within the process** | A start already handles a checkpoint beyond the log, and keeps the journal. So the core gains one input and one effect, and every crash is a case that recovery has. A fetch before the core would need links of its own, and no key lease. The price is a second recovery if the first is unfinished, so the restart waits for one that is past its middle |
| What proves it? | f+1 peers that send the same bytes; **one peer's checkpoint with its block's certificate** | Nodes write checkpoints at different heights, and agreeing on one would need a protocol. The keys must be confirmed by 2f peers, as for a fetched block (T2) |
| How is a forger named? | Chunks from any peer, with the whole generation checked at the end; chunks from the last to the first, each with the digest before it; **one peer per generation** | The first names nobody, so a forger spoils every attempt. The second proves each MiB at once, but every server must first hash each generation that it touches. With the third a forger costs one generation, 256 MiB |
| And a slow peer? | Timeouts; handing a download over; **duplicates** | A peer can drip just within any timeout. After a handover two peers share the blame. Every rule for aborting that I tried on paper could repeat for ever on a slow link. A duplicate discards nothing, and with f+1 downloads one is correct |
| Is the account history part of it? | As in an offline snapshot; **no** | The running hashes prove an entry only together with its block, so a restore drops nearly all of them too |
| When? | Always when far behind; **when the missing log exceeds 4 GiB and the snapshot** | A snapshot costs an execution from block 1 before the history is whole again. An empty node has nothing to lose, so its threshold is 256 MiB |

The offline restore and this fetch share the checks: `admit_certificate`, `Ledger::decode_snapshot`, `Checkpoint::new`, and the index's build, which verifies every digest again.
The repair of pages now uses the same server and messages.

An empty node fetches no block until it has decided, for at most 3 s. One stored block would turn the rest of the history into a gap in its log, which raises an alert.

## Measurement

`join/empty-node.toml`: 7 nodes on one 32-core host, 100 million random ids, 40,000 presigned transfers/s of one per request, 2 Gbit/s and 40 to 80 ms. The first peer forges. In the
first run the host withheld 385 s of processor time. The generator's lateness was 4.6 and 1.0 ms at p99.

| step | run 1 | run 2 | least |
|---|---|---|---|
| links, estimates and the ledger | 1.6 s | 0.5 s | 0.4 s: five round trips |
| 3,804 MiB of pages | 21.7 s | 18.1 s | 16.5 s on the link, beside the live batches; 17.6 s with the forged generation |
| the index | 5.4 s | 3.6 s | |
| the blocks since the snapshot, until it is up to date | 4.7 s | 2.7 s | 2 s at 500,000 transfers/s |
| **total** | **33.5 s** | **24.9 s** | |
| longest wait of a bank | 657 ms | 373 ms | |

The link stands in the way. The recovery of the floors ended after 12 to 13 s, during the download. Building the index while the pages arrive would save the third row.

## What the tests found

- A node on a quiet cluster never reported `block_unavailable`, and so never asked for a snapshot. A lane without a gap grew with each heartbeat, which counted as progress.
  The position now ends at the lowest committed cut.
- One forged proposal ended the fetch of older blocks for all peers, and the next attempt waited for the scrub of every page file: an hour per 100 GiB. A forged parent now
  passes the repair to the next peer, and a failure is retried within the pass.
- By reading: hostile peers could take turns at breaking off a download just before it counted as slow. The peer with the fewest failures is now chosen, and a download is slow if it would end over 6 s after its start.
- In small simulations the blocks overtook the snapshot. The fetch then ends, and its files are removed.
- 1,500 seeds of the simulator with a threshold of 64 blocks found no violation. A quarter of all seeds keep it.

## The older blocks

They came 32 per round trip, starting again from 1 for each 1,024, and each new segment then waited for the scrub's rate. That is about 400 blocks/s at 60 ms, or 8 times the ledger's own
rate (computed). A request now has up to 192 blocks, and is halved while its response takes over 250 ms, because the peer's live batches wait behind it. A segment has as many blocks as fill it.
With 1,024 it was 10 MB at the average load, which makes 1.5 million files for a year, and 600 MB at the peak, which the check against forged chains fetched twice.

A pruning node without any permission now fetches too, but only while half of its disk is free. It deletes nothing, so the usual reserve of 4 GiB would stop it within hours of an upgrade.

**Left.** The older blocks come from one peer at a time, and a hostile one that answers within the timeouts keeps its place.
