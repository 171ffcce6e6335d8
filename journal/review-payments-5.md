# Fifth review of payments: other locales

A reader who wrote none of the earlier fixes tried 230 inputs on 4 local nodes, controls included, and read all four banks' balances after each: 102 CSV files,
74 pacs.008, pacs.009 and pacs.004 files, and 54 resends, requests and steps of the manual's advice. Each of the 176 files went through `transfer import` and `/v1/files`,
in alternating order, and no such repeat paid. 41 XML files validate against the schemas. There was no schema for pacs.004. None of 67 generated variants of a CSV file was misread in a dry run.
The expected results are model-labelled, and were written after reading the importer. The cluster had only EUR. Administration, cluster files, clocks and hash collisions were not tried.

**18 inputs paid wrongly, all of them CSV.** The fixes were written for these inputs, so their passing is no independent result.

## Confirmed

| input | result | control | now |
|---|---|---|---|
| the amounts `EUR.500`, `EUR.75`, `EUR,75` | **paid 0.50 and 0.75**, where `kr.50` means 50 | `Eur.500` and `EUR. 500` were refused | a separator between a currency and the digits is refused, except in `$.50` and `kr.50` |
| the paid id `5811` again as `5,811.00`, `5.811,00`, `5.811`, `5 811`, `5'811`, `5811.000` and four more | **paid again**, 10 times | `5,811` was refused | an id that the amount parser reads as an integer must be plain digits |
| a paid id again as `????-811`, `Op?ata-811`, `OpÅ‚ata-811`, `AÃ‘O-811`, or misdecoded Cyrillic | **paid again**, 5 times | `Ã–BB-811` was refused, for its dash | `?` is refused, and so is any text whose Windows-1252 bytes have a UTF-8 sequence |

Both id checks were lists of English or Western European forms. The cost of the general rules is that real ids such as `1.001` and `a?b` are refused on every interface, and so is the amount `€.50`.
The ids `0,123` and `012,345` are no longer refused, since no standard number format writes an integer that way.

## Paid twice, and now stated as limits

Each is a well-formed new payment, and derived ids never change.

- The id `2027-01` again as `Jan-27`, and a 16-digit id again with 0 as its last digit. Spreadsheets make both changes.
- A pacs.008 without a UETR, sent again with the same `MsgId` and `EndToEndId` and an added UETR.

## Second reading of the fourth review

The relaxation is right. If a row ends in its id or payee, a split amount adds a cell, which has no header or is not the required one. 22 files had a numeric payee or id
after the amount, with trailing delimiters, unnamed columns, omitted optional cells and truncation. No split one paid. Tables of administration have no id or payee column,
and refuse any cell beyond the header first (read, not run). The other fixes of that review were read, and their tests pass.

## The status page

| fault | test | control |
|---|---|---|
| a node that is 3,700 blocks behind shows 0 | `test_lagging_node_shows_its_own_distance_from_the_ledger`, in a browser with a mocked overview | fails with the former subtraction in the script |
| the same, in the node's data | `lagging_node_reports_its_own_distance_from_the_ledger`, with one executor stalled for 20 blocks | none |
| no replacement is listed after a catch-up of over 10 s | `test_view_end_is_listed_when_its_evidence_arrives_a_minute_late`, in a browser with withheld evidence and an advanced clock | fails with a timeout of 10 s in the script |

All three passed without a change to the product. None was run against 96ac404 itself.

## Left

- `amount,payee,id` with `100,2,A53` is refused, because `A53` resembles an amount with a unit.
- `IntrBkSttlmDt` `2027-01-09-12:00` was paid on that date in UTC, before the day began in its own zone.
