# The ledger decides which records exist

**Problem.** [Correct nodes executed one block differently](bugs/block-with-two-results.md), because a lookup read whatever its store had not dropped yet. The contract was a comment: "the moment of their removal cannot change an outcome". It rested on a premise, that no key's retention falls, which a later feature broke unnoticed.

## The contract

A store returns a record with its page. `IdLog::find_listed_record` is the only caller, and asks for an earlier record until the page is in a listed generation. The listing is part of the state, so a store that has just joined by a snapshot and one that never drops a page give the same answer. No premise about the records is needed.

The index had to become exact for that. It replaced a key's oldest entry once a memtable held 8, so a listed record could lack an entry. It now replaces one only within a generation. Runs of release 0.3.0 may lack such entries, so the first start builds them again.

## Superseded records

The listing alone gives every node the same wrong answer: the old pending guard is the newest listed record.

| option | result |
|---|---|
| take the greater retention of a void guard and its successor | the successor then counts until the reservation's expiry, and gives a false `similar_id` for up to a day. It does nothing for records that exist already |
| **the same, with the guard's own end in the record** | no retention falls, and the guard ends on time |
| rewrite the guards of all reservations at the upgrade, and ignore older pending ones | millions of cold lookups in one block |
| new keys for guards of version 5 | the old keys must still be read, with the same doubt |
| **count the reservations that hold each guard, in memory** | a pending record without one is void, whoever wrote it and when. It also lets [an expired reservation](bugs/expired-reservations-keep-cover.md) free its guard without a write |

## Old blocks

A block of version 4 has the result of some store, and the chain does not say which. Before such a block, on a ledger that has needed compaction, the executor lists the guards that it will read and whose record may be superseded. If there are any, it executes variants on a copy of the ledger, up to the next certificate: what its own store shows, all of them hidden, and then each subset. A node that catches up gets the certified header from the core with the block.

Returning to the checkpoint after a mismatch was the other design. The wrong block's entries would be in the history by then, and each harmless copy of a void guard would cost a replay.

## What the differential test finds

Each part of the fix was switched off in turn. The figures are the failing seeds.

| switched off | real store, 16 seeds | version 4 chains, 16 seeds | superseded records, 48 seeds |
|---|---|---|---|
| all, as in release 0.3.0 | 7 | 4 | 39 |
| the search for variants | 2 | 2 | 0 |
| the count of holders | 0 | 0 | 1 |
| the greater retention | 0 | 0 | 39 |

Without the listing 14 of the 80 seeds fail, and without the exact index 2. With the whole fix, 600 seeds of each test pass (`DIMORA_SEED_COUNT=600`). The generator has no administration, evidence or details, which read no record.
