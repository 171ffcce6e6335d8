# Every way in which a correct node stands aside

This review was part of the manual while the watchdog estimated an excess latency and held the backups in three modes.
[The rule table](watchdog-rule-table.md) says what has changed since. Repeat it when a condition or a claim is added.

With f nodes silent, a replacement needs every correct node, so one that sees a punctual master or stands aside is a veto. These tables list each condition under which a correct node does not time, complain, vote or admit, and each claim that it takes without proof. They assume 2f+1 correct nodes that are running and connected, with clocks within 1 s of each other. Protocol defines the labels.

## A node does not time a batch

| while | why f nodes cannot bring it about and keep it |
|---|---|
| it lacks the batch's certificate | Correct nodes send their acks to all, so each forms the certificates of a correct lane itself. Only a hostile lane can hide one. |
| it counts a proposal that covers the batch (fast rules only) | All correct nodes then accept that proposal and commit it, or get a proof (W7): see the next table. `deadline` ignores proposals. |
| no backup has committed it (1.1 s, and without limit for the P3 rules) | The master's primary and f-1 others leave one backup with a correct primary. Nodes pause their backup votes only while a master proposal that they voted for and count is uncommitted for 1 s, which W7 excludes. `deadline` ignores the backups. |
| a successor has not proposed the backlog | The new-view timeout runs instead. A base that covers the backlog does not end it, since only a proposal of the new view commits the base. The timeout follows the fastest lane that is waiting or that starts to wait in the view, so a hostile lane cannot lengthen it for a bank. It doubles only after f+1 failures, and ends 15 s after a backup's first commit in the view. |
| fewer than 2f+1 nodes announce `voting` | The correct nodes alone are 2f+1, and all of them vote (W8). |
| it is paused itself | A gap still counts for 150 ms. Each peer's link has a bounded share of the core thread. |
| the master has committed the batch | What remains is to fetch it from the f+1 correct nodes that hold it, and to execute it. The primary controls neither, and L5 bounds the executor's queue. |

## One node counts a proposal that another does not accept

| because the other node | how that ends |
|---|---|
| lacks the proposal, the new-view message or a commit certificate | It fetches them from a peer that announces more, which f false sources can delay by 1.2 s. So a node whose vote is uncommitted for 150 ms also answers a complaint with the proposals that its sender lacks. A view's first proposal is relayed at once, with the new-view message and its certificates. |
| is on another branch, or another base | The node with the higher tip, or either if they are equal, sees the digest differ and sends its own message. The pair is a proof. A certificate that contradicts a node's branch is one too. |
| lacks the certificate of a tip | A node accepts only what it can prove, and keeps the proof. The other node asks the primary. Unless that proves every tip within 100 ms, it asks all that claim to have accepted, so neither false claims nor partial answers cost more time. |
| finds its time stale | Voters admit 5 s, or more if the primary has announced the proposal to them. If a proposal was over 1.5 s old when a node accepted it, the node does not count it, or any above it, while it is unprepared and over 3 s old. Any other proposal counts however long its votes take (W3). |
| has executed the replacement of the primary's key | A node that accepted the proposal earlier counts none above it from then on, until it is prepared. |
| finds its time in the future | Its clock gets there within the difference of the clocks, which a primary can thus add to its delay. |
| has fewer tokens for the rate | The buckets fill at the same rate and are charged the same heights. They differ only by the time that the proposals took to arrive. |
| has restarted, and the certificate is lost everywhere | That takes a restart of correct nodes. `deadline` ends the view. |

## A node does not complain

| while | why f nodes cannot bring it about and keep it |
|---|---|
| it lacks 2f+1 proven view changes (the new-view timeout only) | The correct nodes alone are 2f+1, and each sends its view change and the proofs to every node once they have entered the view. A new-view message also starts the timeout, and so do 5 s in the view, or up to 45 s in the cooldown. |
| it is starting | The correct nodes' answers complete its probe. |
| it has no quorum | As above. Being behind in data or execution does not stop it (W5). |
| the excess latency lengthens its limits | The correct nodes alone are 2f+1, and bound the measurement. The rules of P3 ignore it. |
| its own disk is slow and it has accepted all that the backups have committed (the rules of P3 only) | That takes syncs of over 1 s on this node, and `deadline` still runs. A batch that the primary omits, or proposes so that it does not count, ends that state. |
| it awaits the slowest node's vote (`deadline` and `no_progress` in the cooldown) | If that node is hostile, f+1 of the 2f others are correct, and their prepares make every correct node vote. |
| the cooldown relaxes the rules | They can start the cooldown by being replaced. `lag` then fires after 3.3 s, and `overtake` is unchanged. A stall that outlasts the cooldown keeps its limits, and gets no second budget. |
| a quorum returned less than 2 s ago (`unreachable` only) | They cannot remove the quorum. |
| its finding has expired | Findings last 2 to 4 s after their cause, which is longer than correct nodes differ. A complaint counts if the round trip to its receiver takes under 10 s. |

## A node does not vote or ack

| while | why f nodes cannot bring it about and keep it |
|---|---|
| its log is over 1,024 blocks behind (`catching_up`) | One certificate commits at most 512 blocks, and one more per view. A quorum then commits at most 150 per second, which leaves 3.4 s, and f false sources of blocks cost 1.6 s. This assumes that the node can fetch a hostile lane as fast as its peers execute it. |
| its executor is as far behind | Each lane has at most 12 MiB and 98,304 operations before the executor, and acks follow its speed (L5). Empty blocks are limited by the rate. The least rate is 8,192 operations/s, so a slower executor still has a queue. |
| its disk has taken 2 s for one write, and four times as long as for the last one | A write holds at most the lanes' budgets. |
| it is recovering, or below a floor | That follows a loss of its own data, which counts as a fault. |
| its last vote is on another branch | Then a proof exists, and the next view frees it. |
| the proposal is beyond the depth or the rate | The proposal does not count either, so the primary lags. |
| a lane is forked, beyond its window or over its share | Only that lane waits. The share binds the busiest lanes first, and has a minimum. Batches that the master has held for a second do not use it up, or later ones would get no certificate and wait for the next primary too. A lane's byte budget and greatest share still bound them. |
| a lane is over the rate limit | The limit binds only the f busiest lanes: above 131,072 operations/s, and down to 16,384 while work queues. Withheld acks add one round trip to a certificate, which does not count as a queue. |
| it is not among a lane's verifiers | Late verifiers get substitutes within 75 ms. Hostile lanes that saturate the signature checks can raise that to 1 s, which adds to a bank's wait. |

## A node does not admit a request

| while | why f nodes cannot bring it about and keep it |
|---|---|
| it does not vote, or has no quorum | As above. |
| 12 MiB of its own lane are not executed | No other lane counts. A primary can hold the lane only until it is replaced. |
| it is a resend of a request in a certified batch | That batch is timed. Its owner cannot abandon it once the correct nodes know the certificate, and if f+1 of them have acked a new epoch before, the node queues its own copy. |
| its own batches are late in being certified | The correct nodes alone certify them, and pace them only above the lane's share or the rate limit. |
| one of its queues is at four times its target | **They can, for a time.** Full lanes lengthen the queues until the rate limit has fallen, and the node then refuses its busiest banks. |

## A primary resigns

| because | why f nodes cannot bring it about |
|---|---|
| it cannot prove a tip | It adds only tips that it can prove, and keeps the proofs. Only its own restart loses them. |
| a proposal under its replaced key stays unprepared for 500 ms | Only the operators replace a key. |
| a proposal is over 5 s old, beyond 1.5 times the excess latency | A proposal with f+1 prepares is exempt, and the primary and f timely correct nodes supply those. |
| a proposal is over 5 s old, and fewer than f responsive peers have run since its time | The same exemption holds, and beside a quorum at least f+1 peers must have restarted. |
| a proposal is over 1 s ahead, beyond what its slow disk has added | It must be that far ahead of both the primary's own clock and the time that it would propose now. False clocks and late announcements move only the second. |

## What hostile nodes can do beside another fault

| with | they can |
|---|---|
| a correct node whose votes take over 5 s | hide their own votes, so that no commit is in time. That replaces one primary, and the cooldown then protects its successors, up to a round trip of 10 s. |
| correct voters that restart together right after slow syncs | keep running and hide their votes, so that the primary waits for their prepares instead of resigning. It can then be replaced under `lag`, also in the cooldown. |
| a dead link of the primary | fall silent towards it. It goes on for 10 s, until too few peers confirm its keys, and is then replaced. |
| a distant correct node | hide their backup votes, so that the backups trail by two of its round trips. A primary at 0.78x then lasts 27 s beside a round trip of 2.2 s, and a minute beside one of 8 s. |
| a correct node that is slow, or does not hear the observer | claim to be as slow, which raises the excess latency and leaves the primary to the rules of P3. |
| a correct node whose messages are slow | withhold their view changes, so that each successor needs that node's. The new-view timeout excludes that wait, up to 5 s outside the cooldown, so a correct successor stays, and a hostile one lasts longer by that node's delay. |
| a correct node or disks so slow that certificates come 150 ms late | hide their acks, so that the rate limit falls for the f busiest lanes, to no less than 16,384 operations/s each. This is reasoned, and not measured. |
| a slow executor | fill their lanes during a stall. The next block then takes as long as the executor needs for 98,304 operations per hostile lane. |

## Claims without proof

| claim | effect of a false one |
|---|---|
| `role` | A false `catching_up` removes only its sender from the count. A false `voting` makes it a verifier, which is then substituted, or gives it the new-view timeout as a successor. |
| `clock` | Only the median and the (f+1)-th highest are used, and a correct clock bounds both. |
| `uptime_ms` | It only dates the complaints and echoes that the sender receives. |
| `echoed_uptimes_ms`, `sync_ms` | An old echo moves the sender's `clock` towards the receiver's, as a false `clock` could. Only the (f+1)-th highest latency sets a limit, unless that of the awaited node does. In the cooldown, one of over 1 s makes the backups wait for the master's commits of what it has proposed, which takes a round trip. |
| `certified_heights` | Too high attracts a fetch, which costs one timeout and moves the sender to the end of the order. A primary that overstates gets no certificates and is timed anyway. One that understates spends its own fetch budget. |
| an instance's view, and its proposed, prepared and committed heights | They attract a fetch, as above. Only certificates and signed messages change a node's state. |
| `accepted_height` | The sender is asked for certificates together with the others, never instead of them. |
| `proposed_digest`, `new_view_digest` | The sender gets one message, from its fetch budget. A primary's digest keeps the time of that one proposal admissible for up to the excess latency. |
| `block_height` | A node is behind only on f+1 claims. A false source is charged with the time that it wastes. |
| `heartbeat_lanes` | Empty batches for 2 minutes, and then for 2% of the time. |
| acks and votes in a statement | They count only on the node's own chain, and only among f+1 or 2f+1. |
| a vote for a view | It spreads at f+1. A master view with a rotation counts as the view without it. |
| a view change's lock and heights | A correct node uses, relays and counts only those that it has seen proven. A hostile primary must cover what it includes. |
| a complaint's rule, measurements and batches | It counts as one of 2f+1, and only directly from its signer. A batch is timed on f+1 of them, and only once it is certified. |
| a fetch, or the end of an answer | Fetches have a byte budget per peer. A missing end keeps only its sender from being asked. |
