# Second review of the hostile-master rules, and attempts at shorter waits

This follows [review-hostile-master.md](review-hostile-master.md). All figures are simulated, with one seed each, at 13 nodes unless a row says otherwise.

## Reproduced and fixed

| suspicion | control | attack | after the fix | test |
|---|---|---|---|---|
| In the cooldown a primary ends its stall just in time for all but one node, and the hostile nodes hide their votes. They are that node's first four sources, and trickle proposals and certificates so that each fetch lasts 300 ms. The others count the proposal and veto its complaint. | wait 3.59 s | 4.84 s (W7, I2) | 3.77 s | sim `late_proposals` |
| The end of the cooldown resets the `lag` budget, and a primary knows when that is. One watchdog only. | complaint after 3,425 ms | 4,375 ms | at most the control, for 41 timings | watchdog `rules` |

The first took several tries. Sources that merely ignore the fetch gave 4.05 s. Trickled proposals alone gave 3.64 s: the starved node's votes
complete certificates at the others, and its fetch for *those* then reaches a correct node. All three fetches have to be kept pending.

A node now answers a complaint like a fetch, if its own vote is uncommitted for 150 ms and the sender has not announced that proposal.

| option | verdict |
|---|---|
| ask f+1 sources at once | on paper: a node with a bad link gets f+1 copies of everything |
| relay every proposal that is uncommitted for 150 ms | on paper: under overload each node checks 12 copies of each proposal |
| answer every complaint | on paper: a node that is 3.5 s slow is sent 350 proposals by each peer, ten times a second |
| **answer a complaint once per uncommitted vote** | sends nothing while nobody complains, and ends the veto when it starts to matter |

The limits of `lag` now change only while the lag is within the cooldown's margin. Carrying the used share of the budget over was rejected on paper:
a tolerated pause of 3 s would leave too little for a tolerated pause of 1 s.

## Withheld view changes

A successor needs 2f+1 view changes. Hostile nodes vote for the view and withhold theirs, so it needs the slowest correct node's, while the others' timers run.
The runs have 7 nodes and 30 requests/s. One correct node's messages are delayed, the primary resigns, and two nodes drop their view changes.
Cells are the replacements in 6 s, the resignation included. Each control, in which the two send their view changes, has 1.

| least new-view timeout, and multiple of the latency | delay 100 ms | 200 ms | 300 ms | 400 ms | 500 ms | 1,000 ms |
|---|---|---|---|---|---|---|
| **500 ms, 3** | 1 | 1 | 1 | 1 | 4 | 1 |
| 300 ms, 2 | 1 | 1 | 4 | 1 | 4 | 1 |
| 150 ms, 1 | 1 | 4 | 6 | 6 | 6 | 1 |

Why some longer delays cause none was not established. The table shows the timer that started on entering the view.

The fix is PBFT's: the master's view changes go to all, and the timer starts at 2f+1 proven ones. Sim `withheld_view_changes` has the setup above, with
the slow node fourth in the succession. Cells are the view after 6 s, and 1 is correct.

| hostile nodes withhold their view changes from | delay | before | after |
|---|---|---|---|
| no node | 500 ms | 1 | 1 |
| every node | 500 and 700 ms | 5 | 1 |
| the successor only | 500 and 700 ms | 5 | 1 |

| decision | reason, on paper |
|---|---|
| a node relays its quorum to the successor, with the proofs | hostile nodes could otherwise start the others' timers and withhold from the successor alone |
| a proven view change is not displaced by an unproven or later one | its signer could otherwise withdraw it after the relay |
| a claim counts by the primary's criterion, the certified heights | the first draft required a certificate at hand. Peers send none for a height that a node has announced, so a correct view change might never count |
| the first 100 ms of the wait count towards the timeout | each hostile successor would otherwise gain the time of a normal exchange |
| the wait counts after 5 s | a node that recovers signs no view change, and a revocation can void a proof |

The first run failed `two_new_view_messages_are_proof_of_misbehavior`: the simulated coalition assumed that only a primary receives view changes, and
only from their signers. It now ignores the others.

The waits at 13 nodes in the cooldown, with four hostile primaries in a row. "Before" is the recorded figure of an earlier commit, and was not rerun.

| strategy | before | after |
|---|---|---|
| silent | 5.58 s | 5.54 s |
| silent, with accusations, hidden acks and votes, starved nodes and false heights | | 5.62 s |
| `worst-of-13` | 5.75 s | 5.74 s |
| silent, with full lanes | 5.92 s | 5.90 s |
| `drop-fill-four-stalls` | 6.53 s | 6.47 s |

The last two still exceed 5.8 s. The wire format is unchanged. A master view change now costs 156 messages at 13 nodes instead of 12, and up to 11 more for each node that relays;
their processor time was not measured. Beside a slow correct node, a hostile successor lasts longer by that node's delay, since nobody can tell it from a correct one until then.

## Attempts at the waits in the cooldown

The targets are 4.2 s with one hostile primary and 5.8 s with four. No attempt was kept.

**Why can the stall begin 0.8 s after the drop?** The primary orders everything until a correct node gets the request. No batch is late before that, so no clock can start earlier.

**The client's resends.** The simulated bank's two delays were varied, and the stall was moved to the moment at which a correct node has the request.

| first resend, then the time to f+1 nodes | one primary | four |
|---|---|---|
| **500 ms, 300 ms** | 4.43 to 4.54 s | 6.06 s |
| 300 ms, 300 ms: a client in use on the reference network | 4.34 s | 5.82 s |
| 500 ms, at once | 4.20 s | 6.14 s |
| 300 ms, at once | 4.06 s | not run |

A wrong guess was that one step also helps against four. Primaries in a row are in different regions, so a bank's second node is correct already.
With the stall left at 2 s, one step seemed to give 3.76 s, since most banks had left the hostile nodes by then.

One step was built in the client, for banks with standby connections. In `client_that_lacks_cpu_still_leaves_paused_nodes`, 2 of 51 requests then got no
receipt, for a reason that was not found. It also does nothing for an idle bank, which has the longest wait, and it sends four copies instead of one
during a delay of 300 to 600 ms, which is [how a delay becomes load](resends-under-overload.md). It was dropped.

**A shorter share for each successor.** Four silent primaries, without dropped requests:

| least new-view timeout | alone | with full lanes, hidden acks and votes, starved nodes and false heights |
|---|---|---|
| **500 ms** | 5.58 s | 6.03 s |
| 400 ms | 5.28 s | 5.72 s |
| 300 ms | 4.97 s | 5.42 s |
| 150 ms, about one round trip and the disk writes | 4.52 s | 4.96 s |

So under 5 s exists, and the correct fifth primary survived every one of these runs. But the table above shows the price: the timeout is also the delay of one correct
node at which f nodes can unseat correct successors, and at 150 ms a delay of 200 ms suffices. That the quorum holds all the data does not help, since a successor waits for view
changes and not for batches. The timer now starts at 2f+1 proven view changes, which should remove that price. A shorter timeout has not been tried with it.

**Worse strategies turned up.** Full lanes add about 0.35 s to four silent primaries (5.92 s), and they add to a dropped request too: 4.82 s with one primary and 6.53 s
with four. Both are in `crates/dimora-sim/trials/`.

## Read only

- **A fresh proposal counts until `no_progress`.** That is safe only while the others accept it in time. The rate, the depth, the required heights and attested tips gave no
  lasting difference between nodes. Fetching did, which is the first row above.
- **A retiring key.** A node that has not yet executed a key change accepts a proposal that the others refuse, and counts its descendants until `no_progress`. It needs
  the operators to replace the key of a hostile primary during its view.
- **A certificate that only the recipients of a resend know.** They wait for that batch, and the backups' primaries fetch its certificate after 200 ms and f false sources.
- **A block whose batches only f+1 correct nodes hold** is fetched through the same false sources, after the commit.
- **Padded certificates** of hostile lanes use up the fetch budget that a correct primary has for each peer.
