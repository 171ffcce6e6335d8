# The receipts' lookups, and the index for resends

**Problem.** A node passed over every outcome of every lane twice. It looked each digest up in its pending table, and after one resend of any bank it
put all recent outcomes into a hash table, and took them out again 2 s later. In an overload that index took 23% of the `banks` thread, just when it had
none to spare.

**Decision.** Each outcome names its submitter. A shard links each outcome of its members to that member's previous one, which costs 4 bytes and one
lookup in a table of members. A resend follows its own bank's links, and indexes only those outcomes. A digest is looked up in the pending table only if its
submitter has a request pending here.

**Measured** with a shard alone: 400 blocks of 4,500 single transfers of 2,400 Zipf banks, of which one in 13 submits here. Nanoseconds of CPU per outcome of
the ledger, including the admission of this node's part. Five runs each, in turn, on a host at load 65, where cache misses are slow:

| | before | after |
|---|---|---|
| nothing is pending | 4 to 13 | 13 to 15 |
| no bank resends | 110 to 139 | 111 to 117 |
| one small bank resends | 506 to 948 | **106 to 117** |
| every bank of this node resends every request | 523 to 545 | **162 to 171** |

So the links cost about 7 ns per outcome, which is 0.3% of a core at 450,000/s, and a bank that resends no longer costs more than its own outcomes.

| option | why not |
|---|---|
| A scan of the recent outcomes at a bank's first resend | It costs nothing before, but in an overload 2,400 banks would each scan 262,144 outcomes |
| A queue of positions per bank | A bank that stops sending keeps its queue, unless each dropped block is visited again |
| **Receipts by lane position**, with no look at other lanes | Not built. The filter by submitter takes about 8 ns per outcome (profile), and that is all that it could save. It would also change answers: a request that its bank has resent elsewhere is first executed in another lane. Its first entry node would then hold it until its own copy is executed, and send the receipt that calls it a duplicate |

**A wrong guess.** We expected the lookups of foreign digests, with SipHash, to be a large part of the second row. The filter and foldhash together changed
nothing measurable there. That row is the admission and removal of the node's own requests.
