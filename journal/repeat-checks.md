# Markers, guards, pins and replays

## The problem

Four kinds of wrong answer had one cause: the ledger did not store what a later request had to be compared with, so clients guessed. An undated file was paid again after the id window. `17.20` was paid after `17.2`, despite up to 11,750 lookups per file. Consecutive statements lost entries after a clock error. A call could report its own payment as a duplicate. A transfer with a dated UUID, the main job, was to cost no more than before.

## Where permanent records go

| option | result |
|---|---|
| keep every id | 130 million ids a day add 2.7 TB of randomly read ids a year (computed) |
| a distant `retain_until` in the id log | compaction copies each marker every two windows |
| a new record type with its own page format | a second encoder, decoder and index type, to save about 3 bytes |
| **a second `IdLog` with the same records** | chosen: storage needs only a second index, and knows nothing of markers, guards or pins |

A guard and a pin are records under the payer `NO_BANK`, with their value as the fingerprint. Under a bank's own id, a hashed key would raise its greatest id, and its time-ordered ids would lose their path without a lookup. A marker drops the fingerprint, since every repeat of it is a conflict.

## Naming the first request without more bytes

The first plan added 8 bytes of the request's digest to each record of 40 to 43 bytes, and a new operation whose results return them.

| option | result |
|---|---|
| 8 more bytes | a fifth more id log for the main job |
| omit the fingerprint of an empty reference | saves nothing where transfers have references |
| cut the fingerprint to 12 bytes | a payer finds two references with one hash in 2^48 tries |
| **8 bytes of tag, and 12 of a hash that the tag salts** | chosen: the same 20 bytes, and released programs still decode the record |

The tag depends on the reference, so each target of a birthday search costs 2^64 tries, or 2^51 with 8,192 items per request. With k targets the search costs k * 2^51 + 2^96 / k, at least 2^74, where it was 2^80 (computed). A collision gains a payer a `settled` duplicate with another reference, and moves no money. Hashing the tag per item would restore 2^80, for one more SHA-256 block per transfer.

The tag includes the item's index. Without it, a request that holds one id twice reads as two own payments. A resolution needs a second tag, which only two-phase records pay for.

No new operation was needed: another byte before the nonce asks for the third value of the duplicate flag. The signed flag stays set, since a second receipt must not look like a payment.

## Cases that changed the design

- **A marker for a pending transfer** goes stale if a dated reservation is repeated undated. So the repeat flags the pending transfer, and every marker is written once, with a final status.
- **An undated repeat of a dated or earlier payment** makes that outcome permanent, also if it conflicts. Otherwise the next copy of the file pays.
- **A query for a marker** answers `id_reused`. `settled` would tell a bank that lost the answer to a dated reuse that it was paid.
- **`date_required` is no rejection.** A rejection without a marker would not be final once the limit rises.
- **The quota is decided once per request**, or a chain's plan could pass and its execution stop halfway. For the same reason, contradictory guards in a chain are found before any lookup.
- **The marker limit** of 2^30 lasts 8 days of the average load if UETRs are undated. It is 2^36.
- **Pins have a daily quota per bank.** A shared total lets one bank's poller use up the others' statements, and needs an operator to raise it.
- **Future times get no pin**, or a stolen key empties every later statement. Such a key can still write markers and guards for predictable ids, which a date avoids.

## What tests on real nodes found

The model agreed with the ledger on all of these, since both had the same design.

| fault | cause | change |
|---|---|---|
| `42` was paid after a released program had paid `0042` on upgraded nodes | the time of unguarded ids was set only by the upgrade, but banks upgrade later | each request of an earlier program raises its bank's time |
| a released program reported `no_quorum` for a healthy cluster | it could not decode a conflict that another program of its bank had caused | such a request gets only statuses of version 3 |
| a paid undated transfer read `rejected` | a later dated transfer under its id was in the window, and the window was read first | the marker is read first, and the conflict names the one that settled |
| `similar_id` said `rejected` while the original was pending | another reservation with the same guard had been released | a guard counts its reservations, and one on success is void after the last |

## Cost

A request has the same bytes as before, and a test compares the bytes of the records.

`examples/execution_cost.rs` ran against 2d7b256, both with a nonce in each request, alternately, five times each, with 2,400 banks, on a host with a load average near 60. Each cell is the execution's nanoseconds per transfer, as least / median / greatest.

| build | 800 requests of one per block | 100 requests of 100 |
|---|---|---|
| 2d7b256 | 1,099 / 1,213 / 1,270 | 420 / 492 / 557 |
| with this page's changes | 1,083 / 1,212 / 1,450 | 479 / 496 / 655 |

Customer details and each account's turnover followed. The host's noise exceeded their cost, so a variant that executes one block repeatedly ran 21 times per build:

| build | 800 requests of one | 100 requests of 100 | one transfer per block |
|---|---|---|---|
| 2d7b256 | 554 / 720 / 996 | 350 / 468 / 685 | 3,325 / 3,676 / 4,116 |
| all of version 4 | 723 / 937 / 1,425 | 400 / 481 / 937 | 4,246 / 5,107 / 5,268 |
| and each book keeps its encoding, and postings are inlined | 591 / 660 / 963 | 366 / 514 / 867 | 3,395 / 3,815 / 4,136 |

The last two changes were not timed apart. By the least runs, **version 4 still costs 2 to 7% more**, and decoding a transfer of a large request 6 ns more. Callgrind counts 9% more hashing in the first column, which is the turnover. Loading all payees' accounts ahead of a request gained nothing (386 against 373 ns).

The storage benchmark, with the real indexes and 3 million random ids, in three runs:

| `benchmark --skip-log` | lookups for checks | ns per transfer | per lookup, in transfers |
|---|---|---|---|
| | 0 | 637 / 888 / 897 | |
| `--undated` | 1 | 1,158 / 1,284 / 1,681 | 0.45 |
| `--guards` | 2 | 2,278 / 2,507 / 2,836 | 0.9 |
| `--undated --guards` | 4 | 2,920 / 3,402 / 4,424 | 0.7 |

Wrong guess: a lookup was first weighed as two operations. A lane's rate limit counts operations, so imports took 2 to 2.6 times as long as before, on idle processors. It now weighs one. These lookups are not prepared with their block, and a guard is read once to check it and once to write it. A permanent index whose filters exceed memory was not measured.

With checks on every second id, the simulator's load had about twice its operations, and seed 231423 missed its 60 s for progress. Its lanes have a share of 80 operations, and two nodes withhold. Blocks kept flowing, 12 requests waited, and the seed passed with 600 s. So that was an overload in which single requests starve, and no stall. Reducing the load to checks on one id in eight hid that, which was wrong. The heavier load is back, and the fixed seeds and all scripted simulations pass with it. We did not trace which change made that seed pass.
