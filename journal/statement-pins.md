# A statement's time bound is pinned to a sequence number

**Problem.** A statement searched for its bounds by corrected time, and that time changes with later clock errors. Each fix
for one error broke another (`bugs/camt-chain-under-clock-errors.md`), because two histories with different true times can give one state.
On four real nodes with shifted clocks, consecutive camt.053 statements of seven entries held:

| the nodes' clocks | 2d7b256 | with pins |
|---|---|---|
| 25 s fast during the first statement | 1, 2 and 6, 7 | 1, 2 and 3 to 7 |
| 14 s back, and corrected in steps of 2 s | 1, 2 and 6, 7 | 1, 2 and 3 to 7 |

**Decision.** The client still searches, but only at the first use of a time. It pins the result in the ledger, and every later use reads
the pin. An open camt.053 pins its end at the entry count of its own read, with no search. The selection has moved from the gateway
into the library (`open_period`), so all interfaces share it.

| option | why not |
|---|---|
| The ledger searches | History is not in the replicated state, and nodes prune it differently |
| A booking time that never falls | After clocks are 28 days fast for 3 s, daily statements are empty for 28 days |
| End a camt.053 after its `from`, so that a chain's times only rise | The same: `ToDtTm` stays in the future for the size of the error. It ends at ledger time, and `RptgSeq` shows the order |
| An unpinned statement at the pin limit | It is wrong only after a clock error, but nobody can tell when. It is refused, and `--through` selects without a pin |
| No pins for a suspended bank | That bank needs its statements most. A pin moves no money, so the ledger accepts it |
| Pins for future times | A stolen key could pin every midnight of 359 years in a day, and empty the bank's statements. The ledger refuses them |

**Reversed pins.** Pins are independent. At first, one query for the current month during a few seconds of fast node clocks pinned the month's end
weeks early. So the client refuses a new bound that is over 5 minutes ahead of its own clock, the error that a bank's clock may have.
A reader whose clock is as fast as the nodes' can still pin such a midnight. The daily statement
that later ends there then has its start pinned after its end. It is refused, and the error says to skip that bound. A statement that
starts there anyway repeats entries. Raising the lower pin at that point would heal a single chain, with the right dates. But a second
reader that has already ended a statement at that pin would then lose entries with no error, so a pin never changes (argued).

**A past end is never shortened.** A model that tested the pins on real nodes still lost an entry between two camt.053 statements with one
shared bound, as 2d7b256 does. The nodes' clocks were 15 s slow and had not fallen, so a `--to` that had passed for the bank counted as open. The
statement ended 15 s earlier with exit code 0, and the next started at the bound that the bank had asked for. A bank whose own clock is 15 s fast
gets the same. Such a statement is now refused until ledger time reaches its end. Pinning that bound at once would also partition the
account, but the ledger pins no future time. The cost is that a bank with a fast clock must omit `--to` to end a statement now.

**Missing entries.** The error named a start time from the nodes' bound on a pruned entry. That was in the future after fast clocks, and
late between two losses. It now names a range of sequence numbers, which a search at doubling distances finds.

- *The first readable entry* cannot end the range: an acceptance outlasts its block, so a bank would get one error per acceptance.
  The search asks whether that entry's block is stored.
- *The search alone* can jump from a pruned prefix over stored entries into a later loss. So a missing entry with a later time bound also ends
  the range. Two losses with one bound can still be named as one, if no probe falls between them.
- *A short page up to the gap* was the first plan for `read_page`. The testbed's audit reads pages at fixed offsets, and would have
  skipped entries silently, as any such program would. A page is whole or fails.

**Cost.** Four local nodes and a gateway on 4 cores of a shared host, old and new alternately, 60 requests each, for an account of 20 entries.
The times are the median and the maximum in ms.

| statement | 2d7b256 | with pins |
|---|---|---|
| no bounds | 17, 26 | 17, 24 |
| two new bounds | 46, 60 | 53, 60 |
| the same bounds again | 44, 70 | 26, 33 |
| open camt.053 from a used bound | 67, 136 | 47, 75 |

The accounts, the pins and the falls are read in one round of ordering. So a new bound takes two rounds, as before, and a pinned one takes one.
From the command line, new bounds took 87 to 111 ms before and 82 to 117 ms after (9 runs). An export of 200,000 entries took 0.74 to 0.95 s
and 0.71 to 0.86 s as CSV, and 2.2 to 2.3 s and 2.1 to 2.5 s as camt.053 (3 runs). Wide-area links were not measured.

**Tests.** `periods::*` and `history_queries::*` in `dimora-client`.
