# Customer details, instant payments and feeds

## The problem

A pacs.008 lost everything but its amount and 140 characters, so the payee could not tell which customer to credit. A UETR that was reused for another creditor was answered as a duplicate. The nodes belong to rival banks, so the details could not simply be stored.

## Making a resend the same payment

HPKE is randomised, and a gateway stores no payment, so every attempt has another ciphertext.

| option | why not |
|---|---|
| compare a hash of the plaintext | a node confirms a guessed name and IBAN |
| compare nothing | another creditor under the same id is `settled` and never paid |
| derive the randomness from the signing key | after a key change every true resend is a conflict, and a hardware module does not give out its key |
| make the whole ciphertext deterministic | the same conflict after the payee changes its key |
| **derive only the content key, from a separate secret, and compare its hash with the body's** | chosen; the cost is one more file to back up |

The details are canonical JSON, not the XML, because white space, prefixes and the order of JSON members differ between attempts. The settlement date and acceptance time are left out for the same reason.

A first attempt can go out before the payee has a key, or from release 96ac404, with its reference in clear. Its resend then has another fingerprint. Sending the clear form again would disclose the reference of every true conflict, so the client reads the record and compares both forms itself.

## Waiting for the payee

The first version held every answer about an instant payment until its deadline, and ended each wait with an ordered read. Three faults showed on reading it:

- The caller set the deadline, so `expires_at` in a month held a connection for a month, and SIGTERM did not end it.
- A script that imports a file and then decides as the payee could never do so in time.
- A file of n undecided payments cost n ordered reads at one instant.

Now a request waits only if it has `wait_s`, for at most 60 s, and any two-phase transfer may. All waits of a bank share one feed. The only extra read is for a transfer that was reserved before that feed's first block.

## Idle feeds

A feed made an ordered read every 3 s, which for 2,400 banks is 800 stored requests a second (computed). A notice from the entry node alone would let that node hide a reservation until it expires. So each node holds a query for up to 2 s, and the feed believes the (f+1)-th highest count. It falls back to an ordered read only while over f nodes fail, to name the cause.

## What remains

A payee that changes its key makes the payer's gateway read keys and send the whole request again, which adds two ordered round trips to the other transfers of that millisecond.

## Opening details

A camt.053 export of 20,000 entries took 5 s with details and 0.6 s without. Each entry derived the key pair again, and was opened on the reading task.
Keys are now derived once per read, and blocking threads open 32 entries each. Alternating on a busy host, the export took 4.25, 4.98 and 4.53 s before, and 2.91, 2.99 and 2.60 s after.
The two changes were not timed apart, and the rest of the gap is not traced.

## Instant payments under load

On separate machines, `scenarios/performance/instant.toml` took 10.9 s at p50 and 20 s at p99, while single requests took 294 ms. The feeds were late.

| cause | where | change |
|---|---|---|
| Every generator process followed the feeds of all 32 banks, and a bank's feeds share its 200 queries/s (found by reading) | testbed | only the generator that plays a bank follows it |
| Each of the two read slots passed to the next query through the sessions' thread, which wakes once per millisecond at a low priority. That allows about 1,000 reads/s (computed) | node | the thread that ends a read starts the next |
| Every poll took a read slot | node | the counts of a bank with a feed stay in memory |
| The details of one entry were charged as 128 entries | node | they are charged by their number |
| A poll started only after the previous page had arrived | client | polls run meanwhile |
| The f+1 nodes for a page were those of the bank's region, and then any | client | they are those with the least query latency |

Wrong guess: that the first row was the whole cause. One run each on one host, of 12 s, and of 20 s in the last two rows:

| build | host | request p50, ms | instant p50 / p99, ms |
|---|---|---|---|
| the first change | busy | 348 | 3,500 / 5,628 |
| the first five | busy | 353 | 1,667 / 3,605 |
| the first five | quiet | 226 | 882 / 1,102 |
| all, and the generator's payee reads on while it fetches details | nearly quiet | 255 | 839 / 1,023 |
| the same, with the [changes for overload](overload-queues.md) | busy | 455 | 2,556 / 3,693 |

Two receipts are about 480 ms of that. The generator's details are random bytes, so its payee needs f+1 copies where a gateway needs one.
On a busy host the feeds slow down more than the requests do. Their threads have a low priority, but the cause is not traced.

## Payments between two bank machines

The next run on separate machines reported thousands of lost and phantom transfers. The fault was the checker's: each machine checked alone, so the payee's
compared an accept with an account that it had not read, and the payer's found an entry without an accept. Two bank machines on loopback gave the same three kinds
of violation with 71 instant payments, and none once `merge` joined both sides. The original run cannot be checked again, because its result files have no ids.

## A resend that adds details

The client accepted every record without details as the first attempt of a payment with them. The payer was told `settled`, and the payee never saw the details.
That exception is only for a file that release 96ac404 has paid, so it now needs a record with that release's short fingerprint.

## The round trips of an instant payment

That run took 840 ms at p50 and 1,245 ms at p99, and one request 267 and 441 ms. A temporary log of each step showed three round trips to another region
besides the two requests: a page after the payee's poll, the details, and a page after the payer's poll. No region has f+1 nodes.

| change | what it does |
|---|---|
| entries in the poll | the 2f+1 nearest nodes send up to 128 new entries with their counts. The bank still needs f+1 equal copies, and otherwise reads a page |
| sealed details | the generator registers keys and seals as a gateway does, so the first copy opens. This corrects the measurement, and gains a bank nothing |

`instant.toml` ran on one host whose load average was over 100. Each cell is p50 / p99 in ms.

| run | build | one request | receipt to the payee's feed | details | accept's receipt to the payer | whole payment |
|---|---|---|---|---|---|---|
| 2 | neither | 308 / 454 | 178 / 469 | 100 / 270 | 176 / 475 | 1,106 / 1,557 |
| 4 | neither | 318 / 627 | 207 / 839 | 112 / 494 | 201 / 871 | 1,157 / 2,607 |
| 8 | neither | 259 / 322 | 116 / 214 | 76 / 137 | 114 / 214 | 827 / 1,031 |
| 1 | entries in the poll | 289 / 487 | 96 / 536 | 98 / 289 | 97 / 526 | 877 / 1,631 |
| 3 | entries in the poll | 403 / 819 | 323 / 1,155 | 182 / 613 | 298 / 1,152 | 1,747 / 3,320 |
| 6 | entries in the poll | 276 / 363 | 87 / 259 | 93 / 208 | 85 / 258 | 824 / 1,115 |
| 5 | both | 276 / 359 | | | | 753 / 1,053 |
| 7 | both | 254 / 312 | | | | 651 / 884 |

Entries in the poll save 30 to 80 ms per feed at p50, except in run 3. **They show no gain at p99, which was worse in all three pairs.** So was the p99 of single requests,
and the host's load may explain both. But nine nodes now read each entry where five did, on two threads of low priority, so the change may cost a node that lacks processor time.
Sealed details were not timed alone, and neither change has run on separate machines.

Not tried: one feed per bank for both credits and outcomes, which halves those reads, and a stream in place of polls, which removes the wait for the next poll.

## Details in every transfer

`details.toml` had a p99 of 837 ms on separate machines, where the busiest node sent 642 of 1,000 Mbit/s and another node was still behind at the end.

500 bytes become at least 688 with padding and two seals, so a request grows from about 200 to 930 bytes. An entry node sends it to 12 peers. That is 275 Mbit/s for the mean node,
and 790 Mbit/s for the largest bank's 22% of the load (both computed). The likely cause is therefore the link and the processor of that bank's entry node, but **it is not traced**.
A comparison of 1 and 10 Gbit/s links on one overloaded host decided nothing: both saved under 13,000 transfers/s, with a p99 of 16 s.
Runs on separate machines with `node_mbit_s = 10000`, and with `payer_zipf = 0`, would tell the link from the processor.
