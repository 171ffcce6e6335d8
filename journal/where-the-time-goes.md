# Where the time goes

**The question for separate machines.** What limits 13 nodes of 8 cores at 250,000 and 450,000 transfers/s on the reference
round trips? One host has 32 of the 104 cores that the nodes need, and none left for the banks.

## Method

The main job at its full size, but for 25 s instead of 30 minutes: 13 virtual machines of 8 cores (AMD EPYC with AVX-512 IFMA) and 32 GiB in four sites,
round trips of 40 to 80 ms, 2 Gbit/s per node, an MTU of 60,000, data on disk with pruning. Eight more machines, two per site, play 300 Zipf banks each
through the real client library, with live signing, **one transfer per request** and random ids. The load rises to its rate in 3 s.
`docs/testbed.md` describes the traces and samples. The tables leave out the first 5 s.

Two things differ from real machines. All traffic passes a tunnel that takes 1.0 to 1.5 of a node's cores. And the hypervisor steals 0 to 4 cores
from a machine, mostly from one to three machines at a time and from others in the next run.

## The limit

| resource | per transfer and node | the hardware allows, per second |
|---|---|---|
| uplink of 2 Gbit/s | 2.2 kbit, measured at 120,000/s: a thirteenth of the requests to 12 peers, their receipts, and votes | **900,000**, with even lanes |
| 8 cores, less 0.5 for agreement and 2 for the tunnel | 2.9 µs: 5/13 of a SIMD signature check at 2.5, SHA-256 0.6, id probes 0.3, history 0.25, copies and TLS 0.3, the serial changes 0.1, a thirteenth of a client's request at 5. Each is a measured prototype's cost | 1,900,000 |
| disk, 650 MB/s in synced writes of 1 MiB | 240 bytes | 2,700,000 |

A request cannot be faster than its six messages in a row: batch, ack, proposal, prepare, commit, reply. With the least delay that each link showed in the run,
and the quorums of each step, that is **147 ms** for the median transfer, and 2 ms more to the bank and back.

## dcfd09f

| offered/s | ordered/s | p50, ms | p99, ms | longest | generator's lateness, p99 | replacements |
|---|---|---|---|---|---|---|
| the limit | 900,000 | 149 | | | | |
| 120,000 | 120,000 | 252–279 | 394–512 | 801 | 1–4 | 0 |
| **250,000** | 245,000, repeats included | 1,036–1,321 | 5,309–15,792 | 16,700 | 52–219 | 0 |
| 250,000, data on a loop device | 242,000 | 1,267–4,164 | 11,205–17,494 | 24,611 | 45–1,983 | 1, under `lag` |
| 450,000, without retries of refusals | 289,000 | 2,301–3,306 | 10,056–10,234 | 10,707 | 28–187 | 0 |

Ranges cover the banks' machines, in one run each. **The rate is 3.1 times from its limit, and the typical request at 250,000/s 8 times.**

Milliseconds since the entry node sealed the batch, as p50 / p99 over the transfers. The last column names the node that was last most often.

| 250,000/s | limit, half | half of the nodes | 90% | last | last node |
|---|---|---|---|---|---|
| received | 20 | 63 / 207 | 213 / 546 | 1,111 / 5,659 | 5 (88%) |
| stored | 20 | 96 / 707 | 538 / 1,703 | 5,239 / 16,857 | 5 (87%) |
| verified, of its verifiers | 20 | 93 / 295 | 259 / 7,411 | 259 / 7,411 | 5 (22%), 0 (19%) |
| certified | 50 | 265 / 891 | 516 / 1,781 | 4,730 / 13,841 | 5 (94%) |
| proposed | 74 | 405 / 1,134 | 579 / 1,443 | 954 / 3,371 | 5 (84%) |
| committed | 133 | 610 / 1,317 | 904 / 2,179 | 7,649 / 16,573 | 5 (85%) |
| executed | 133 | 751 / 1,474 | 1,417 / 2,683 | 9,446 / 17,389 | 5 (90%) |
| f+1 replies at the entry node | 149 | 805 / 2,031 | | | |
| **120,000/s** | | | | | |
| received | 20 | 38 / 69 | 51 / 102 | 61 / 199 | 1 (29%) |
| stored | 20 | 45 / 76 | 67 / 153 | 90 / 390 | 1 (33%) |
| certified | 49 | 95 / 196 | 109 / 214 | 122 / 344 | 1 (24%) |
| proposed | 73 | 126 / 220 | 140 / 238 | 149 / 400 | 11 (21%) |
| committed | 132 | 217 / 315 | 231 / 348 | 248 / 541 | 1 (29%) |
| executed | 132 | 228 / 331 | 260 / 424 | 294 / 730 | 1 (32%) |
| f+1 replies at the entry node | 147 | 251 / 404 | | | |

What the 12 nodes other than node 5 did at 250,000/s:

| state | of a machine |
|---|---|
| computing | 3.2 to 4.3 of 8 cores: `verify` 1.3, `core` 0.65, `banks` 0.6, `execute` 0.6, `commit` 0.1, the rest of storage 0.1 |
| sending | 0.8 to 1.5 cores in the tunnel and the kernel; 0.4 to 0.7 of 2 Gbit/s |
| on disk | 60 of 650 MB/s. A group commit is in flight for 47 to 80% of the time, at 5 to 66 ms each, while a lone sync takes 0.4 to 1.6 |
| stolen | 0.2 to 2.2 cores |
| waiting | 1.7 to 3.3 cores idle, for the one `core` thread: it runs for up to 79% of the time and waits for a core for 12% more |

**Why the last were last.** Node 5 was a slower machine: 4.3 of its cores were stolen. It executed 9 s late, and still took requests, so its banks waited 15 s.
In the other runs that was node 10, 1 or 2, each time the one with the most stolen time. Among equal machines the nodes of the primary's site were last, because they had more work:
they verified 800 batches/s at 120,000/s, and the others 270 to 490.

**What follows.**

- The machines mostly wait, so coordination comes first. `core` decodes every batch and does the peers' socket I/O, and each step of a request waits for one of its rounds on every node of a quorum.
- Delay becomes load. Once waits pass the resend timer, the index of resends takes 45% of `core`, and the banks' machines receive nearly twice the bytes per transfer. The cluster stays in that state.
- The tail is a slow machine that keeps its banks. Its work has to move: its banks, and its share of the signature checks.
- Then each node needs less to do: 13.8 µs per transfer, against a limit of 2.9.

**A wrong guess.** Eight spinning processes lose at most 0.8 cores to the hypervisor, so the stolen time seemed to be the cost of waking idle virtual processors.
With spinners at idle priority beside the nodes, the worst node lost 1.7 cores instead of 4.3 and the p99 fell to 3.1–11.2 s, but the p50 stayed at 1.1 s. So stolen time makes the tail, and not the collapse.

## 2f6d194

**The question.** What limits the cluster once batches are decoded on link threads, signatures are checked with SIMD, and a block is executed in three stages?

One run each, on another set of machines. Three of its nodes lost 3 to 4.4 cores in most runs.

| offered/s | ordered/s | p50, ms | p99, ms | longest | lateness | replacements |
|---|---|---|---|---|---|---|
| **250,000** | 250,000 | 270–301 | 422–647 | 990 | 2–13 | 0 |
| 250,000, 45% from one bank | 251,000 | 254–288 | 307–646 | 967 | 1–10 | 0 |
| 350,000 | 360,000, repeats included | 346–413 | 797–1,901 | 2,683 | 1–29 | 0 |
| 450,000 | 384,000, repeats included | 1,293–1,652 | 17,218–22,030 | 24,865 | 15–213 | 0 |
| 150,000; the master's site is killed | | 485–545 | 1,272–2,347 | 2,896 | 9–118 | 1 |
| 150,000; four leaders in a row censor one bank | | 256–285 | 547–1,699 | 2,066 | 2–60 | 4 |

| 250,000/s | limit, half | half of the nodes | 90% | last | last nodes |
|---|---|---|---|---|---|
| received | 24 | 35 / 65 | 53 / 109 | 70 / 177 | 11 (41%), 3 (25%) |
| stored | 24 | 43 / 81 | 99 / 302 | 151 / 394 | 11 (45%), 7 (34%) |
| certified | 50 | 92 / 210 | 111 / 229 | 132 / 259 | 11 (50%), 7 (23%) |
| proposed | 70 | 121 / 240 | 144 / 273 | 164 / 311 | 11 (64%), 7 (24%) |
| committed | 129 | 220 / 340 | 251 / 419 | 284 / 470 | 11 (51%), 7 (29%) |
| executed | 129 | 234 / 362 | 335 / 605 | 419 / 722 | 11 (52%), 7 (38%) |
| f+1 replies at the entry node | 148 | 253 / 402 | | | |

Nodes 11, 7 and 3 lost 4.3, 4.4 and 3.3 cores. The others computed on 2.3 to 3.2 cores and had 2.1 to 4.0 idle. At 350,000/s a transfer costs a node 9.3 µs:
`verify` 2.7, `banks` 1.4, `links` 1.2, `core` 0.9, `execute` 0.85, `seal` 0.85, the indexes and history 0.5, `commit` 0.4, `prepare` 0.35.
No thread is over 41% busy, but `core` and `commit` wait for a processor as long as they run. Above 350,000/s the slow machines fall behind, and the loop of resends starts again.

## Fewer votes, balanced verifiers and bounded queues

**The questions.** Does the loop of resends end at 450,000/s, what do the longer intervals cost, and does 250,000/s hold for 30 minutes?

A third set of machines, one run each. **It lost less to the hypervisor than the first two**, so only the rows of this table compare with each other.
"Merged" is c75575f with the bounded queues of 5704496 before they were on main.

| build | offered/s | p50, ms | p99, ms | longest | lateness | replacements |
|---|---|---|---|---|---|---|
| merged | 250,000 | 230–244 | 314–468 | 925 | 1–14 | 0 |
| merged | 450,000 | 301–352 | 654–1,704 | 2,435 | 2–65 | 0 |
| merged | 700,000 without retries; 439,000 are ordered | 840–965 | 3,922–10,020 | 10,189 | 22–89 | 0 |
| merged | **250,000 for 30 minutes**: 450,365,930 transfers, all settled | 237–256 | 304–361 | 1,511 | 2–8 | 0 |
| 566451b | **450,000 for 60 s** | 279–292 | 386–448 | 845 | 2–9 | 0 |
| 2d7b256 | 160,000 | 246–269 | 335–522 | 699 | 1–11 | 0 |
| 566451b | 450,000 for 60 s, time-ordered ids | 303–311 | 626–719 | 1,953 | 2–7 | 0 |
| 2d7b256 | 250,000 | 271–311 | 402–683 | 1,098 | 4–65 | 0 |
| 566451b | 550,000; about 400,000 settle per second, the ramp included | 833–985 | 11,919–14,944 | 17,225 | 10–35 | 0 |
| 566451b | 150,000; one node is away for 60 s | 210–230 | 269–314 | 457 | 1–5 | 0 |

**A surprise: 2d7b256 also carries 250,000/s for 20 s here**, where dcfd09f collapsed on the first set. The machines matter as much as a release does, and the largest
bank of these runs has only 3% of the load, so 2d7b256's limits per bank and per lane do not bind. It was not run above that rate, nor for longer, and its filters leave memory after 100 s.
So these runs do not give the ratio of the two capacities.

In the 30 minutes no node passed 1,073 MiB, and a data directory stayed near 5 GB, with an id window of 120 s and pruning. Between 3 and 20 of the 1,800 seconds had a p99 over 500 ms
at each of four banks' machines. The mean p50 of the last ten minutes was 1 to 11 ms above that of the first ten. The node that was away fetched a snapshot, and voted 8 s after it began to.

| 566451b, 450,000/s | limit, half | half of the nodes | 90% | last | last nodes |
|---|---|---|---|---|---|
| received | 24 | 36 / 70 | 49 / 123 | 54 / 187 | 3 (24%), 7 (16%) |
| stored | 24 | 45 / 85 | 64 / 213 | 84 / 351 | 7 (37%), 3 (21%) |
| verified, of its verifiers | 24 | 41 / 76 | 59 / 152 | 59 / 152 | 3 (30%), 1 (18%) |
| certified | 49 | 91 / 149 | 104 / 164 | 108 / 186 | 7 (22%), 10 (20%) |
| proposed | 69 | 124 / 191 | 141 / 207 | 145 / 225 | 10 (26%), 7 (26%) |
| committed | 128 | 213 / 286 | 226 / 303 | 235 / 404 | 7 (35%), 3 (15%) |
| executed | 128 | 237 / 320 | 265 / 375 | 301 / 656 | 7 (44%), 3 (28%) |
| f+1 replies at the entry node | 148 | 257 / 363 | | | |

| state | of a machine |
|---|---|
| computing | 2.5 to 3.4 cores, or 6.6 µs per transfer: `verify` 0.86, `banks` 0.43, `links` 0.43, `execute` 0.29, `seal` 0.25, `core` 0.25, `commit` 0.15, `prepare` 0.11, the indexes and history 0.19 |
| sending | 0.5 to 1.8 cores in the tunnel and the kernel; up to 1.3 of 2 Gbit/s |
| on disk | 115 of 650 MB/s; a group commit is in flight for 31 to 68% of the time |
| stolen | 0 to 3.1 cores |
| waiting | 1.9 to 3.8 cores idle. No thread runs for over 35% of the time, yet ready threads wait for a core for 1.4 s per second |

Nodes 7, 4 and 3 lost 3.1, 2.5 and 1.7 cores, and 7 and 3 were last. Nodes 10 and 11 see a proposal last because they are farthest from the primary.

**450,000/s is half of the uplinks' limit, and its typical request takes 1.9 times the least time.**

**The next question.** Does 9e6dd12, which narrows the window when the `banks` threads lag, keep 450,000/s, and does it help above that rate? What does 2d7b256 carry?

A fourth set of machines, in the order of the runs, for 20 s each. There was no replacement.

| build | offered/s | p50, ms | p99, ms | longest | lateness |
|---|---|---|---|---|---|
| a8f65e6, the machines' first run | 450,000 | 323–374 | 622–1,523 | 2,493 | 2–3 |
| 566451b | 450,000 | 276–300 | 428–512 | 700 | 1–5 |
| a8f65e6 | 450,000 | 272–281 | 491–552 | 1,001 | 1–4 |
| 566451b | 450,000 | 279–300 | 390–474 | 831 | 1–4 |
| a8f65e6 | 450,000 | 270–282 | 360–512 | 654 | 1–4 |
| 566451b | 450,000 | 246–265 | 343–417 | 742 | 1–3 |
| 2d7b256 | 350,000 | 257–307 | 436–878 | 1,362 | 6–102 |
| a8f65e6 | 700,000 without retries; 539,000 settle per second, the ramp included | 755–915 | 3,497–10,025 | 10,230 | 3–30 |

Each run was faster than the same build's previous one, so the order hides a small difference. a8f65e6 had the higher p99 in all three pairs.
**2d7b256 carries 350,000/s here**, so with many small banks and for 20 s the gain in capacity is at most 1.5 times. Neither the collapse of dcfd09f at 250,000/s nor
the capacity of 2d7b256 was run on the other's machines, so a regression in between is not excluded. A fair comparison needs one Zipf distribution over all 2,400 banks, and more than 100 s.

## What stands in the way

- **The slowest machines, at about 450,000 to 550,000/s, by the set of machines.** Every node executes every transfer, so that work cannot move. A machine that loses 3 cores and gives 1 to the tunnel has little more than the 3 that a node needs.
  At 700,000/s offered, nodes 1, 4 and 3 lost 3.3, 2.9 and 2.1 cores and executed 0.4 s after the median, while the others still had 2 idle.
- **Copies, above the capacity.** At 700,000/s the `banks` threads cost 1.0 cores instead of 0.5, and the banks' machines receive 470 Mbit/s for 50,000 receipts/s instead of 300 for 56,000. So less settles than at 450,000/s.
- **Uneven lanes.** The busiest sends 1.3 Gbit/s at 450,000/s and the mean one about 0.7, so the uplink would bind near 700,000/s.
- **Each of the six messages waits about 18 ms** beyond its link, for a sync, an interval or a core.

## One Zipf distribution over all banks

**The questions.** The runs above gave the largest bank 3% of the load, and Zipf 1.2 over 2,400 banks gives it 22%. Do 250,000 and 450,000/s hold with that bank,
and what does 2d7b256 carry with it? Does the watchdog catch a master at 0.75x, and a censor of one bank, within 3 s at 270,000/s? One host cannot offer these rates to 13 nodes.

Eight machines play the banks. The largest bank has one to itself, and the other seven each have one of the next seven at its true share, beside 299 smaller ones.
This fifth set of machines was the worst so far: three or four nodes lost 3 to 5 of their 8 cores in each run, **the master's primary among them**. One run each, 20 s, in this order.

| build | offered/s | p50, ms | p99, ms | longest | lateness |
|---|---|---|---|---|---|
| 2eb2549, the machines' first run | 250,000 | 417–472 | 945–3,716 | 4,637 | 2–28 |
| 2eb2549 | 250,000 | 333–381 | 642–862 | 1,754 | 1–48 |
| 2d7b256 | 250,000 | 397–1,461 | 813–2,515 | 2,857 | 10–648 |
| 2eb2549; the master orders 75%, and is replaced after 2.3 s | 270,000 | 263–301, at seven machines | 1,170–1,544 | 1,971 | 1–30 |
| 2eb2549; the master holds one small bank, and is replaced after 1.7 s | 270,000 | 321–364 | 638–2,035 | 2,790 | 1–23 |
| 2eb2549; 280,000 settle per second, the ramp included | 450,000 | 644–12,764 | 3,282–18,239 | 19,199 | 3–185 |
| 2d7b256; 204,000 settle | 350,000 | 877–22,693 | 3,735–23,329 | 25,450 | 31–5,105 |

**So the rows of the national peak do not hold on these machines with this bank.** Three causes show in the traces.

- **A slow primary that the watchdog tolerates.** From a certificate to its proposal took 77 ms at the median and 235 ms at p99, against 24 on an idle machine. Under its successor the p50 was 70 ms lower.
- **Uneven checks.** The primary's site verified 640 to 770 batches/s and the others 170 to 380. The starved primary was not relieved, and was the last verifier of 46% of the batches.
- **A fixed limit.** At 450,000/s every healthy lane carried 32,000 to 34,000/s while its node had 2 to 4 idle cores. That is the 12 MiB of pending requests, divided by a latency that the slow machines had raised to 0.57 s.

## The backlog in the client

**The questions.** With the client's send window, the primary spared from signature checks and the new watchdog rules: do 250,000 and 450,000/s hold with that bank,
does an overload keep the capacity and spare the small banks, and do 30 minutes at 405,000/s with bursts pass without a replacement?

A sixth set of machines, with the same eight for the banks. Three nodes lost 2 to 5 cores at first, and **five by the end, which is more than f**. So only neighbouring rows compare.
One run each, of 20 s unless stated, in this order. Without retries, the latencies include refusals.

| build | offered/s | settled/s | p50, ms | p99, ms | longest | lateness | replacements |
|---|---|---|---|---|---|---|---|
| d07d0ac, the machines' first run | 250,000 | all | 297–327 | 469–659 | 1,733 | 1–15 | 0 |
| d07d0ac | 450,000 | 428,000 | 680–1,925 | 1,322–6,822 | 8,605 | 2–40 | 0 |
| 2eb2549 | 450,000 | 443,000 | 457–766 | 956–4,193 | 5,390 | 4–191 | 0 |
| d07d0ac, no retries; banks below each machine's 30 largest | 700,000 | 460,000 | 623–803 | 993–1,698 | 3,381 | 8–159 | 0 |
| d07d0ac | 250,000 | all | 264–293 | 333–503 | 1,011 | 1–22 | 0 |
| d07d0ac; the master orders 75% | 270,000 | all | 284–310 | 1,199–1,462 | 2,690 | 1–23 | 1, after 2.1 s |
| d07d0ac; the master holds one small bank, which the evidence names 19th of 190 | 270,000 | all | 274–295 | 447–728 | 1,863 | 2–20 | 1, after 1.2 s |
| d07d0ac, **30 minutes**, no retries, 555,000 for 2 s of each minute | 405,000 | 374,000 | 486–563 | 1,145–1,317 | 4,698 | 5–101 | **1, false** |
| 830297d | 450,000 | 415,000 | 725–6,294 | 1,805–14,551 | 17,154 | 2–730 | 0 |
| 2eb2549 | 450,000 | 329,000 | 726–11,258 | 4,181–18,509 | 19,990 | 4–208 | 0 |
| 830297d | 450,000 | 405,000 | 790–7,541 | 2,065–13,946 | 15,180 | 3–223 | **1, false** |
| 830297d, time-ordered ids | 300,000 | all | 399–534 | 975–1,592 | 2,611 | 3–95 | 0 |
| 830297d | 300,000 | all | 321–362 | 416–592 | 964 | 2–33 | 0 |
| 2d7b256 | 300,000 | 225,000 | 769–14,997 | 2,612–16,758 | 16,939 | 36–989 | 1, false |
| c2359b2 | 300,000 | all | 444–647 | 1,084–1,592 | 2,313 | 2–113 | 0 |
| 2d7b256 | 300,000 | 222,000 | 742–17,832 | 1,919–20,102 | 20,446 | 41–849 | 1, false |
| c2359b2 | 300,000 | all | 390–523 | 732–1,298 | 2,083 | 2–336 | 0 |
| 2d7b256 | 300,000 | 205,000 | 927–18,969 | 2,313–20,714 | 21,628 | 37–1,109 | 1, false |
| c2359b2, 90 s, no retries, the same bursts every 20 s | 405,000 | 355,000 | 680–817 | 1,616–1,740 | 3,540 | 2–93 | 0 |
| c2359b2 | 250,000 | all | 391–540 | 1,032–1,207 | 1,950 | 1–164 | 0 |

The 30 minutes settled 674,791,686 transfers, and every closing balance was right. The watchdog held 140 to 390 kB, and a node at most 2,131 MiB. The replaced master lost 2 to 3 cores and could not execute that rate.
It and two other nodes fell behind the pruned logs, and took 38 snapshots between them. That showed three false messages about damage, which are fixed. The handover for slow execution came later, and no run here has triggered it.

| c2359b2, 250,000/s | limit, half | half of the nodes | 90% | last | last nodes |
|---|---|---|---|---|---|
| received | 21 | 41 / 137 | 71 / 206 | 106 / 384 | 9 (40%), 2 (18%) |
| stored | 21 | 54 / 157 | 176 / 802 | 348 / 1,019 | 9 (53%), 2 (20%) |
| verified, of its verifiers | 21 | 48 / 162 | 125 / 505 | 125 / 521 | 2 (20%), 9 (18%) |
| certified | 50 | 130 / 375 | 154 / 406 | 194 / 489 | 9 (44%), 2 (16%) |
| proposed | 76 | 229 / 591 | 251 / 606 | 296 / 670 | 9 (52%), 2 (10%) |
| committed | 136 | 349 / 749 | 390 / 811 | 458 / 972 | 9 (45%), 2 (19%) |
| executed | 136 | 382 / 937 | 566 / 1,472 | 762 / 1,642 | 9 (68%), 2 (14%) |
| f+1 replies at the entry node | 152 | 410 / 1,011 | | | |

A node computed on 1.6 to 3.7 cores: `verify` 0.83, `banks` 0.32, `links` 0.32, `core` 0.23, `execute` 0.21, `seal` 0.18. Nodes 0, 1, 2, 3 and 5 lost 2.9 to 4.7 cores, and node 9 was a slower processor.
The primary, node 0, now verified 157 batches/s against its neighbours' 443 to 584, and still took 99 ms from a certificate to its proposal. Only its own commit is in that step, and those were in flight for 81% of the time.

**What stands in the way** on such machines is stolen time in more than f of them, and a primary among those. That this last row is slower than the fifth is in line with the stolen time, but no run separates it from the code in between.
A primary that hands over when its proposals trail the backups' would gain about 70 ms here, and is not built. Above the capacity, healthy lanes still stop at the 12 MiB of pending requests.

## The code or the machines

**The questions.** Is main slower than 2eb2549 when the two alternate on one set of machines, with one Zipf distribution over all banks? Which of the intervals
shortens the six steps at 250,000/s, and does a larger lane budget raise the capacity? One host cannot offer these rates to 13 nodes.

A seventh set of machines. Each of the 2,400 banks has its exact Zipf 1.2 rate: the largest has a machine to itself, and the others go round the other seven by rank. Every run starts a new ledger, and lasts 10 to 20 s
after a ramp of 3 s. Four nodes that lost 3 to 4.5 cores were replaced once, after the first pair of runs, and two to four others then lost as much. **Stolen** is the sum over the 13 nodes, of their 104 cores.
The report now has a histogram, so a single figure is the percentile of all transfers. A range covers the banks' machines. The generators were 1 to 54 ms late at p99 at 250,000/s, and up to 165 ms at 450,000/s. There was no replacement.

| offered/s | 7c4ed73: p50; p99 (stolen) | 2eb2549, in the same series |
|---|---|---|
| 250,000 | 281–308; 396–512 (22.6) | 268–307; 332–472 (19.8) |
| 250,000 | 265–294; 335–462 (19.7), and 249–281; 307–475 (15.9) | 288–331; 359–1,281 (22.5) |
| 450,000 | 622–5,577; 1,827–11,907 (21.2), and 358–390; 545–772 (13.8) | 422–512; 992–2,664 (13.7) |

**It is the machines.** In each comparison at 250,000/s the build with less stolen time is faster, and at equal stolen time 7c4ed73 is faster at 450,000/s. Within one setting, over 31 runs at 250,000/s,
**the p50 rises by 6.1 ms per stolen core**, and it is 271 ms at 17. The line crosses 250 ms near 13.5 stolen cores. No run had fewer than 13, so it says nothing of dedicated machines.

A node that loses 4 cores still has one idle. What it lacks is prompt wake-ups: its group commit takes 8 to 21 ms instead of 2, and a message reaches its core 12 to 25 ms late instead of 2.
The quorums avoid such nodes, at a price: the primary's three nearest sites have ten nodes, so with two slow ones each vote waits for the farthest site.

### Shorter intervals

The last column is the mean p50 after moving each run along that line to 17 stolen cores. More wake-ups also raise the stolen time, so it may flatter the short intervals.

| 250,000/s | p50 of each run (stolen) | at 17 |
|---|---|---|
| defaults | 294 (22.6), 280 (19.7), 264 (15.9), 320 (23.9), 283 (18.1), 279 (19.6), 320 (24.1), 262 (14.8), 273 (17.6) | 270 |
| a scheduler slice of 0.3 ms for `core`, `commit`, `links`, `banks` and the syncs | 281 (17.2), 277 (17.7), 273 (17.7) | 274 |
| acks after 4 ms instead of 10 | 256 (13.2) | 279 |
| proposals every 12 ms | 256 (15.2) | 267 |
| proposals every 10 ms, acks after 5 | 296 (20.3), 256 (15.1), 245 (14.4) | 268 |
| polls, wake-ups and signature rounds two to three times as often | 257 (15.3), 267 (15.8), 285 (20.0), 250 (13.8) | 270 |
| that, and proposals every 10 ms | 267 (18.9), 258 (17.4), 251 (14.4) | 259 |
| that, and acks after 4 or 5 ms too | 269 (19.4), 309 (23.8), 264 (17.9), 264 (17.6), 273 (18.9), 275 (19.9), 261 (16.6) | 260 |

So everything together gains about 10 ms, or what 1.6 stolen cores cost. In the traces, a certificate waits 8 ms for its proposal instead of 15, and a block of half the size executes in 8 ms instead of 11.
We had expected the slices to gain 5 ms, since ready threads wait for a core for over 1 s per second. That wait is mostly the hypervisor's.

0c8afb8 lets only the master propose every 10 ms, from 100,000 requests/s. It ran with polls every 1.5 ms, in four alternating pairs at each rate:

| | 20 ms | 10 ms |
|---|---|---|
| 250,000/s, p50 (stolen) | 330 (25.1), 286 (19.0), 283 (17.4), 282 (20.8) | 277 (19.7), 309 (22.2), 278 (20.8), 255 (17.0) |
| 450,000/s with twice the lane budget, p99 (stolen) | 929 (15.6), 1,043 (17.9), 768 (16.5), 902 (14.7) | 1,381 (16.6), 1,901 (15.1), 2,551 (16.8), 1,096 (14.2) |

It gains about 11 ms at 250,000/s, and **breaks the p99 at 450,000/s**. So did all short intervals together, in three more pairs: 1,063, 1,146 and 1,321 ms against 1,095, 607 and 778.
We did not trace why. Each proposal costs the starved nodes three more wake-ups, and the limits that count blocks last half as long. A node has no measure of the cluster's spare capacity, and a band of rates would fit only these machines. So 4bff60b removes it.

At 450,000/s the limit that was reached was the table of pending requests, of which one bank could hold half. With twice the lane budget nine runs had a p99 of 567 to 1,095 ms. One bank may now hold four fifths of the table, which leaves the bound on a hostile lane as it was.

### The reference load

One quiet host of 32 processors without AVX-512, `scenarios/reference.toml` for 10 s with live signing, in three alternating rounds. Other tenants disturbed the first. The generators were 1.3 to 2.9 ms late.

| | p50, ms | cores of the nodes |
|---|---|---|
| 2d7b256 | 233, 217, 213 | 16.7, 15.6, 14.8 |
| before | 257, 236, 233 | 13.8, 12.1, 11.2 |
| polls every 1.5 ms | 233, 232, 230 | 13.1, 12.6, 12.0 |
| **and signature rounds every 3 ms** | 231, 227, 227 | 13.4, 12.2, 12.2 |
| instead, the master proposes every 10 ms | 231, 225, 223 | 14.6, 13.4, 13.0 |

The bold row is 10 to 14 ms above 2d7b256, within the allowed 15, for about half a core. It was measured with fixed intervals. 348eb91 reaches them from blocks of 512 transfers and rounds of 16 signatures, so that 2,500/s keeps nearly the long ones.

**dafbcbd reverts that commit, so the rise is 19 to 20 ms, and misses its limit.** We had not tried it on a starved master. With 4 nodes at 4,000 requests/s of 20 transfers, and the master on one core beside five busy loops,
it was replaced under `lag` in 8 of 8 alternating runs with the commit, and in none of 4 without, of which one had a handover. Another tester counted 3 of 3 against 1 of 3. The polls of 4 nodes are unchanged, so the signature rounds are the cause. How, we did not trace.
The shorter polls alone gain 3 to 5 ms, and were not tried on a starved master of 13 nodes.

## The final runs

**The question.** Which targets does the release meet with one Zipf distribution over all banks? An eighth set of machines, loaded as the seventh. Two nodes that lost 2 to 4 cores were replaced once, before these runs,
and one of the new ones lost 3 to 4 throughout. The banks' machines lost up to 4.7 cores each, which the latencies include. One run each, in this order, but for the pairs below.
e0c5fa4 and 7628a2a include 348eb91. From about 200,000/s the intervals are short without it too.

| build | offered/s | p50, ms | p99, ms | longest | lateness | stolen |
|---|---|---|---|---|---|---|
| e0c5fa4, the new nodes' first run, 15 s; 432,000 settle | 450,000 | 706 | 8,035 | 11,958 | 2–103 | 19.1 |
| e0c5fa4; four leaders in a row censor one bank, and are replaced 1.2 to 1.7 s apart | 150,000 | 259 | 1,175 | 1,987 | 1–11 | 19.3 |
| e0c5fa4; the master orders 75% | 270,000 | 282 | 2,662 | **5,286** | 2–106 | 16.3 |
| e0c5fa4; the master holds one small bank, and is replaced after 1.7 s. The evidence names it 43rd of 230 | 270,000 | 303 | 631 | 1,990 | 3–43 | 20.7 |
| e0c5fa4; 45% from one bank | 250,000 | 268 | 425 | 1,329 | 2–45 | 16.9 |
| e0c5fa4; the master's site loses power | 150,000 | 600 | 4,409 | **8,156** | 3–39 | 15.3 |
| 7360c0b; the same, at seven machines | 150,000 | 483–573 | 2,440–3,627 | **5,048** | 1–20 | 20.3 |
| 7360c0b; the master orders 75% | 270,000 | 270–318 | 1,233–1,814 | 2,940 | 1–50 | 18.4 |
| 7360c0b, 15 s | 450,000 | 462–595 | 1,116–1,686 | 2,245 | 2–110 | 17.9 |
| e0c5fa4, 15 s | 450,000 | 370 | 682 | 1,311 | 1–90 | 13.8 |
| e0c5fa4, 20 s; 501,000 settle | 520,000 | 614 | 2,651 | 11,104 | 4–435 | 15.8 |
| 7628a2a; the master orders 75% | 270,000 | 282 | 1,390 | 2,620 | 1–40 | 18.0 |
| 7628a2a; the master's site loses power | 150,000 | 473 | 3,059 | **7,254** | 1–34 | 16.2 |
| 7628a2a, **30 minutes** | 250,000 | **272** | 405 | 1,518 | 5–31 | 15.1 |
| 7628a2a, 60 s | 450,000 | 361 | 713 | 1,739 | 2–60 | 14.1 |
| the same | 450,000 | 342 | 567 | 1,608 | 2–58 | 12.4 |
| the same, with time-ordered ids | 450,000 | 330 | 506 | 1,462 | 2–83 | 12.7 |
| the same, with random ids | 450,000 | 322 | 625 | 1,601 | 1–48 | 11.2 |
| 7628a2a, 95 s, with two bursts of 555,000 for 2 s; all settle, with no replacement and at most 1,940 MiB | 405,000 | 371 | 1,441 | 5,283 | 1–60 | 13.6 |

The 30 minutes settled all 450,365,528 transfers with no replacement or handover, and every closing balance was right. A node used at most 1,183 MiB, and 2.6 cores on average. **The p50 misses its 250 ms by 22**, on a floor of about 155.
The mean of the seconds' medians was 252 to 298 ms by minute. It follows the stolen time, at 4.7 ms per core with a correlation of 0.76, and the least of both was in the last minute: 252 ms at 10.1 cores.

**450,000/s holds in all four runs of 60 s**, with no replacement and at most 1,676 MiB. A transfer costs a node 7.9 µs. Time-ordered ids no longer have the higher p99. With 18 or more stolen cores, the shorter runs of earlier builds missed the p99.

The master at 75% lost its view after 2.3 s, and its successor's first receipt came after 3.0 s. The wait of 5.3 s came with the changes for overloads between 7360c0b and e0c5fa4, and went with their partial removal in 7628a2a.

**A site that loses power misses its 5 s.** The earlier 2.9 s were with killed processes, whose hosts reset the connections, and with small banks. Here the four machines fall silent and drop their unsynced writes. The view ends after 1.5 s, and the
banks of the other sites wait at most 3.9 s in 7628a2a. The largest bank is in the lost site, and sends 33,000/s. In the third to seventh second it settles 42,000, 19,000, 19,000, 30,000 and 99,000, while every node refuses requests from a full admission queue.
The nine nodes compute on under 2 cores each, but every certificate needs all of them, and one loses 4 cores. The admission windows probably take that delay for a queue; we did not trace it. The four nodes voted 9 to 12 s after their restart, and every closing balance was right.

In the run of 7360c0b our script stopped the nodes during the banks' closing reads. So one machine has no report, and another did not get the evidence.

Three alternating pairs at 350,000/s for 12 s. The figures of 2d7b256 are from the progress lines, since its check reads every statement and did not finish in the time that we gave it.

| | settled/s | p50, ms | p99, ms | stolen |
|---|---|---|---|---|
| e0c5fa4 | all | 317, 274, 301 | 476, 396, 503 | 17.3, 12.4, 15.0 |
| 2d7b256 | 241,000, 235,000, 222,000 | 622 to 9,224 in the last second | 2,618 to 15,504 in each machine's worst second | 12.9, 14.2, 16.1 |

## Towards 750,000/s

**The questions.** Which resource or limit binds first between 450,000 and 750,000/s on 13 machines of 8 cores, and on which machines? After a site's or the master's power loss, and while the quorum
comes and goes, which limit holds the backlog? Does each change move that, alternately with release 0.3.0 on the same machines? One host cannot offer these rates to 13 nodes.

**The questions for the last runs.** Does 750,000/s hold for 60 s in each of three runs, and what does release 0.3.0 settle on the same machines? Do the rows for a lost site, a lost master, a flapping quorum and a
restart at 90% of the capacity hold in three runs? Has the p50 at 250,000/s risen?

### Method

13 nodes and 8 banks' machines as before, with `benchmarks.timeline.divide_banks`. The largest bank and the second stand in the master's site, which then has 39% of the load. Each set of machines was new, and **they had three kinds
of processor**, so only rows of one set compare. The nodes' metrics were read twice a second. One run each unless stated. Each build has several changes; the entries that are named have each change by itself.

| build | machines (stolen) | 750,000/s offered | site lost | master lost | flapping |
|---|---|---|---|---|---|
| 2780207e, as a step | Zen 4 (4–8), one at half speed | 566,000 settle in 15 s; p99 12.5 s | 4.9 s | 6.1 s | 26.6 s |
| b48f1f81 | Zen 4 (1–4) | p99 5.9 and 2.6 s in 15 and 20 s | 2.3 s | 2.3 s | 10.5 s |
| the same, with a full page cache | Zen 4 (3.5) | 644,000 settle in 60 s; p99 27 s | | | |
| 6a9f0326 | Zen 4 (5–7) | **all in 45 s; p99 958 ms** | | | 18.6 s |
| a10354da, two runs | no AVX-512 (2–4) | 459,000 and 471,000 settle in 60 s | | | |
| ebfb0810 | no AVX-512 (2.5) | | 2.6 s | | |
| ebfb0810, two runs | Zen 5 (9–12) | all in 60 s; p99 1,737 and 1,061 ms | | | |
| 486e590 between them | the same (9.7) | 590,000 settle in 25 s; p99 19 s | | | |
| 1fb3280a, three runs each | the same, two replaced (2–6) | **all in 60 s; p99 473, 489 and 459 ms** | 2.4, **3.3**, 2.3 s | 2.05, 2.09, 2.12 s | **9.7, 8.4, 10.2 s** |
| 486e590 between them | the same (1–4) | p99 837 and 842 ms in 15 s; later 14 s in 60 s | 4.1, 4.0, 3.8 s | 4.6, 4.5, 4.4 s | 25.4 s, once |

The rates that settle include the ramp. 1fb3280a also held 900,000/s for 60 s, with a p99 of 808 ms. It has the fault of `bugs/copied-batches-get-wrong-request-tables.md`, which closing balances do not show.
In both runs of ebfb0810 at 750,000/s the starved master handed over by itself, and 486e590's was replaced.

**Much of the step from 450,000/s is the machines.** On these, 486e590 carries 750,000/s for 15 s, and about 720,000/s for 60 s with a growing backlog. What the code gained on equal machines is that this rate lasts,
at 3.4 cores instead of 4.1 and half the p99. We did not find the rate that 486e590 sustains here.

### What bound, in order

1. **The admission windows.** At first every node refused requests with 1 to 2.6 idle cores. The windows took the jitter of certificates for a queue (`quorum-baseline.md`), and the bound on a node's own checks could not grow.
2. **Uneven lanes,** of 12,000 to 79,000/s at 450,000/s. A bank of up to 11,000/s used one node. Banks now spread over their region from 2,700/s, and at 750,000/s a site's lanes are within 1.1 to 1.9 times of each other. That was not timed alone.
3. **Group commits of 100 to 366 ms** on many nodes at once, from the change of segments and from fresh pages of the page cache (`large-commits.md`). We guessed that a full page cache would cure the second. It did not; direct writes did.
4. **Copies.** Once the latency passed the resend delay of 500 ms, small banks sent samples. The nodes sent 17% more receipts than there were requests, `banks` doubled, and the cluster stayed at 650,000/s.
5. **Processor time** (`capacity-cost.md`, `execution-cost.md`). Giving the executor's three threads the priority of the votes changed little where signatures exhaust the processors (471,000 against 459,000/s), and is not kept.

### The table

1fb3280a at 750,000/s on the Zen 5 machines, for 45 s from the tenth. **The typical request takes 324 ms, 2.2 times the least time, and the rate is half of what the uplinks allow with even lanes.**
That limit is about 1.6 million/s: a request is 145 bytes on each of 12 links, and 210 for its receipt.

| 750,000/s | limit, half | half of the nodes | 90% | last | last nodes |
|---|---|---|---|---|---|
| received | 20 | 38 / 68 | 52 / 125 | 56 / 228 | 11 (28%), 12 (20%) |
| stored | 20 | 47 / 78 | 61 / 146 | 69 / 372 | 11 (26%), 3 (15%) |
| verified, of its verifiers | 20 | 39 / 82 | 64 / 196 | 64 / 196 | 4 (16%), 5 (14%) |
| certified | 49 | 104 / 184 | 114 / 198 | 119 / 229 | 11 (28%), 3 (17%) |
| proposed | 74 | 149 / 236 | 165 / 250 | 168 / 283 | 11 (51%), 12 (26%) |
| committed | 133 | 231 / 319 | 242 / 330 | 247 / 407 | 11 (44%), 12 (17%) |
| executed | 133 | 257 / 359 | 276 / 408 | 295 / 789 | 5 (26%), 4 (21%), 6 (18%) |
| f+1 replies at the entry node | 148 | 279 / 399 | | | |

| state | of a machine |
|---|---|
| computing | 2.8 to 4.2 cores, or 4.5 µs per transfer: `verify` 0.88, `links` 0.50, `banks` 0.46, `seal` 0.30, `core` 0.29, `execute` 0.28, `prepare` 0.21, `commit` 0.14, the indexes and history 0.33 |
| sending | 1.3 to 1.9 cores in the tunnel and the kernel; at most 1.2 of 2 Gbit/s, and 0.92 received |
| on disk | 210 MB/s; a group commit is in flight for 28 to 58% of the time |
| stolen | 0 to 0.5 cores |
| waiting | 1.8 to 3.9 cores idle. No thread runs for over 36% of the time |

Nodes 11 and 12 are farthest from the primary. Nodes 4 to 6 need the most processor time for the same work, and execute last.

### What stands in the way

- **A lost site, in one run of three.** All nine nodes must complain. In that run seven did after 1.4 s, and two 0.8 s later with the same measured lag. That is twice the 400 ms which a round gets for 10 s after links have seemed congested.
  The allowance protects correct primaries (P4), so it stays. That it was the cause is inferred from the times.
- **Flapping.** After a healing the quorum is back in 0.4 s, over new TCP connections. The first second settles about 50,000 and the second 400,000, against 850,000 in the third, and 4 to 5% are copies. A period thus settles
  only just the 1.5 million that arrive, and a few requests wait for the next one.
- **More ids.** From the tenth to the fiftieth second `prepare` grows from 0.16 to 0.26 cores, and the merges from 0.06 to 0.22. No run has filled the window at this rate.
- **Signatures,** without AVX-512: 3.1 of a node's 5.4 cores.
