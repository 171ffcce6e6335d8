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
| digits rounded to zeros are missed | a symmetric guard would refuse nine in ten ids of a 16-digit counter | long numbers write their first 15 digits, and one with a tail of zeros only reads them, and only from CSV |
| the XML guard is written at any outcome | a rejected transaction could not be sent again under a new `MsgId`, which is how banks do it | it is written when money moves |
| the XML guard has the customers' values | they include `EndToEndId`, so a rewritten one was missed; a cluster test showed it | it leaves that one out |

**Not built.**

- *A serial number reads the form guard*, which would catch `JAN-1` to `46388`. A counter that passes 46,000 would then conflict with every `INV-1` of
  the same payee and amount.
- *Day and month are unordered.* `1/02/2027` and `2/01/2027` are two invoices, and `2027-01-02` and `2027-02-01` two days of one rent.
- *Non-ASCII runs are a placeholder*, which would also cover a file that is converted between two runs. `田中-202701` would refuse `佐藤-202701`.
- *Keys with a date's numbers*, so that only `OKT-1` and `INV-1` meet the first of a month. A date would need six guards.

**Undated transfers.** The interfaces flag a transfer that nothing dates, so the advice to repeat it with `--created-at` is gone: following it after an attempt that
never arrived would have left no marker. A file's modification time still sets `created_at`, for payments from before the upgrade, but is no date.
