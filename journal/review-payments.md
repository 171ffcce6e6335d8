# Review of payment files, repeats and statements

A second reader tried new inputs on 4 local nodes. CSV inputs also ran through the dry run of 96ac404, as the control.

## Confirmed

| suspicion | test | control | result and fix |
|---|---|---|---|
| A split amount is noticed only if another amount ends in a zero | `B,b,4,310` below `980.25,Rent`; `1,000`; `980,00`; `12,5`; `€4,310`; `4,310 EUR`; yen | below `980.00`, it was refused | Each paid the part before the comma. Text or an omitted cell after another row's amount is now evidence too, and a cell of zeros is refused at once. `100,101` with `200,102` still passes. |
| The truncation check forgets the separator | `1,50`, `100`, and then `3.45` cut from `3.450,25` | without the row `100`, it was refused | It paid 3.45. The last separator is now kept. |
| A row that is commented out has a new id | `#A,b,1.00,EUR` | | It was accepted, so a row that was disabled after its payment paid again. Refused unless quoted. |
| More altered ids | `1.23457E11`, `4,711` | `1.23457E+11` was refused | Accepted as new ids. Refused. |
| A time without an offset does not date a repeat in a short id window | window of 8 s, repeat after 27 s | nine other dated forms, through the CLI and the gateway, paid once | It paid twice, because the time stood for a range that ended 12 hours later. The range now ends at its UTC reading. A sender west of UTC needs the offset in such a window, and gets `created_too_long_ago` without it. |
| The harmless words are too few | 115 names of notes, contacts, addresses and invoice dates | 96ac404 ignored all | 93 were refused, such as `Contact person` and `Date of invoice`. A name that ends in a noun for text is now harmless, and the lists are longer. One remains refused. The lists were extended from this set, so it is no independent measure. |
| They are also too many | `Extra cost`, `Project cost`, and `Tag`, which is a day in German | `Fee` was refused | Ignored. A cost is now harmless only as a cost centre. |
| Titles | `Amounts in US dollars`, `in minor units`, `Execute on 30 June 2027`; `Currency: USD` over empty currency cells | `Currency: USD` without the column was refused | Paid in euros, at once. Refused. `All payments` was read as the Albanian lek, and now passes. |
| An envelope's `PDIndication` | a message without a UETR | `PossibleDuplicate` was refused | Paid. Refused. |
| A caller that retries on exit code 3 never ends after a conflict | a shell loop | | A conflict exits with 4. Code 1 invites a new id, and 2 says that nothing was sent. |
| `pay.py` misreports after a lost answer | read, and then tested with a mock: a proxy's HTML 504, then 401 | 401 alone exits with 2 | The page raised an exception, whose exit code 1 means rejected, and a later error read as invalid input. Both are now `unknown`. |
| `keygen` replaces a public key | read, and then tested | | Refused. |

## Refuted

- 42 XML inputs with agents that disagree, other clearing systems, dates, repeated elements and cut files paid no wrong bank or amount.
- An import of 100,000 rows, ended by SIGKILL, SIGHUP, SIGINT and SIGTERM and then repeated, paid each row once. So did `pay.py` through a quorum outage.
- An old creation time does not shorten how long an id is kept: the ledger counts from the execution too.
- 25 pacs.002 and 7 camt.053 outputs validate against the schemas. Empty days have different statement ids, and reversed ranges are refused.
- None of 166 generated variants of three files was misread.

## Left open

- A UETR that is reused for another customer of the same bank gets `ACSC` with `DUPL`. Only a hash of the customer in the ledger can tell it from a repeat. An unkeyed hash would let a node confirm a guessed name, and banks have no secret that outlives a key change. Any other status for all duplicates would keep a repeated import from ever ending in `ACSC`.
- A conflict is `PDNG` in pacs.002, so a reader that ignores the reason resends it for ever, without effect. The `pay.py` of 96ac404 prints "do not pay again" and then fails on the new status with exit code 1, as it exited before.
