# The guards of a text id

**Problem.** A spreadsheet rewrites ids without a sign, and the saved file paid again. Looking up other spellings cost up to 11,750 ordered reads per file,
sampled large files, knew only English months, and covered neither JSON nor XML. The ledger now compares two hashed guards per transfer, and knows nothing
of spellings. This entry is about how `dimora-gateway/src/guards/` derives them.

**First design.** A value guard for each id with at most one run of letters, and a form guard whose value is `other` for a number or an id with letters,
and otherwise the id's pattern. In one file, the later of two clashing guards is dropped. Working through ordinary inputs, and then the measurements below,
changed it:

| first design | what went wrong | now |
|---|---|---|
| every id without letters has a pattern | `2027-001` or `20270109-1030-0001-01` would refuse `INV-1` with the same payee and amount | only a possible date or time has a pattern, and only a possible input of one is plain |
| letters may touch digits | the base-62 ids `aB3` and `Ab3`, and the hexadecimal `01a2` and `1a02`, have one value | such ids have no value guard. No spreadsheet keeps their value while it changes their text |
| drop the `20` of each three-part id | `INV-2027-2001` equals `INV-2027-1` | only in a date's form |
| drop a clashing guard in a file | `OKT-1, SEP-1` saved as `OKT-1, 2027-09-01` pays the second again, and so does the second of two equal XML transactions under a new `MsgId` | later value guards are numbered, and form guards share the union of their values |
| a lowercase word after a number is a month | `1bbcdc80` and `1900-inv` conflicted within their series | the word must be separated, and follow a day |
| the pattern ignores the year's length | `13/03/26` to `03/13/2026` paid again | a long year is part of the pattern, and a day over 12 is put last in the value |
| one value per number | a German spreadsheet makes `2027001` of `2027.001` | that reading is the second guard |
| a UUID has no guards | a counter that is padded to 32 digits parses as one, and paid again without its zeros | text of digits alone is no UUID here |
| an XML transaction's day is in UTC | a resend at 09:00+02:00 of a message from 01:00+02:00 paid again, and the next day's was refused | the day is that of the text |
| digits rounded to zeros are missed | a symmetric guard would refuse nine in ten ids of a 16-digit counter | long numbers write their first 15 digits, and one with a tail of zeros only reads them, and only from CSV |
| the XML guard is written at any outcome | a rejected transaction could not be sent again under a new `MsgId`, which is how banks do it | it is written when money moves |
| the XML guard has the customers' values | they include `EndToEndId`, so a rewritten one was missed; a cluster test showed it | it leaves that one out |

**Not built.**

- *A serial number reads the form guard*, which would catch `JAN-1` to `46388`. A counter that passes 46,000 would then conflict with every `INV-1` of
  the same payee and amount.
- *A long number also writes its digits rounded up*, as LibreOffice rounds them. `…25` would then stop the `…30` of the same counter.
- *Day and month are unordered.* `1/02/2027` and `2/01/2027` are two invoices, and `2027-01-02` and `2027-02-01` two days of one rent.
- *Non-ASCII runs are a placeholder*, which would also cover a file that is converted between two runs. `田中-202701` would refuse `佐藤-202701`.
- *Keys with a date's numbers*, so that only `OKT-1` and `INV-1` meet the first of a month. A date would need six guards.

**Undated transfers.** The interfaces flag a transfer that nothing dates, so the advice to repeat it with `--created-at` is gone: following it after an attempt that
never arrived would have left no marker. A file's modification time still sets `created_at`, for payments from before the upgrade, but is no date.

**Real rewrites.** A first corpus of 3,822 rewrites by LibreOffice 7.4 was used to correct the design: the misses fell from 325 to 204 with the year and day rules,
of which most were fractions such as `1 5/4`. The figures below are from other ids, on four real nodes (`benchmarks/id_rewrites.py`: 1,975 ids, 12 import
locales, saved as en-US, 2,067 distinct rewrites, each imported after its original).

| | original refused | saved file refused | conflict | paid twice |
|---|---|---|---|---|
| 2d7b256 | 110 | 1,281 | 0 | 676 |
| guards | 110 | 879 | 1,046 | 32 |

The 32 are 14 swaps of a day and a month up to 12, 9 fractions, 8 zeros with an exponent, and `9-9-008`. Excel was not available, so its rewrites are argued only.

**False conflicts.** 27 series of 10,000 ids, each id sent alone with one payee and amount and no reference, have none in a model of the ledger's rule
(`ids_of_an_ordinary_series_do_not_conflict`). Two kinds of series do conflict, and were changed in that test because their ids have the bytes of a rewrite:
a decimal counter that outgrows its padding (`2027.1000` after `2027.100`), and a short hexadecimal or base-62 counter (`1e1` after `010`).

**Time.** Seconds for `transfer import`, three alternating runs, with four nodes and the command on 4 cores of a busy host. A request has 1,000 transfers.

| ids of 100,000 rows | 2d7b256 | now |
|---|---|---|
| version 7 UUID | 1.38 to 1.41 | 1.04 to 1.24 |
| version 4 UUID, undated | 1.37 to 1.41 | 1.72 to 1.77 |
| `INV-000017`, dated | 1.12 to 1.45 | 1.80 to 1.90 |
| `INV-000017`, undated | 1.20 to 1.39 | 2.48 to 2.93 |
| `17`, undated | 1.37 to 1.70 | 2.49 to 2.77 |
| XML with UETR | 2.08 to 2.23 | 1.69 to 1.91 |
| XML without | 1.90 to 2.08 | 2.16 to 2.68 |
| `17`, only 250 rows | 0.50 to 0.66 | 0.09 to 0.11 |

An earlier run had the version 7 row at 0.90 to 1.12 against 1.02 to 1.23, so that difference is noise. A million undated text ids took 11 s, 45 MiB and 72 MB per node
before, and 26 s, 59 MiB and 207 MB now (one run each).

The processors were mostly idle in the slower rows. The first guess, the one refusal by a bank's admission window, was wrong: 2d7b256 with long references
is as fast as without. A lane acks at most 131,072 operations/s, and each lookup of a check weighed 2. The executor took 0.87 µs for a dated UUID, 1.5 µs for an
undated one and 3.2 µs for an undated text id, so the weight is now 1. That rate limit is still the bound. Leaving out the value guard of ids such as `INV-000017`,
which no spreadsheet reads as a date, would halve their cost, but `INV-17` would then pay again.

One import of 300,000 version 7 ids took 21 s instead of 3 s, while the host was overloaded and the nodes' threads were idle. It did not recur, and its logs were not kept.
