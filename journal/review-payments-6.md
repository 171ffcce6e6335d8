# Sixth review of payments: other currencies, administration and clocks

A reader who wrote none of the earlier fixes tried 240 inputs on three local clusters of 4 nodes, controls and set-up steps included, and read every bank's balances after each.
Each payment file went through `transfer import` and `/v1/files`, in alternating order, and no such repeat paid. The currencies were EUR, MXN, CNY, JPY, CLP and KWD.
The expected results are model-labelled. The CSV inputs were written after reading the importer, and aim at its gaps. The XML files were not validated against the schemas, and no generated variants or hash collisions were tried.

| inputs | count | wrong amount | paid again |
|---|---|---|---|
| CSV payment files | 102 | 15 | 33 |
| pacs.008, pacs.009 and pacs.004 | 41 | 0 | 0 |
| JSON and `transfer send` | 20 | 0 | 2 |
| administration: concurrent, early, cancelled, rejected and repeated commands; CSV batches | 24 | 2 | 0 |
| registrations, and stale or edited cluster files | 30 | 0 | 0 |
| all nodes' clocks at +8, +400 and -8 days, by a preloaded library; a lost quorum; `created_at`; SIGKILL | 23 | 0 | 0 |

**Wrong payments were found.** The fixes were written for these inputs, so their passing is no independent result.

## Confirmed

| input | result | control | now |
|---|---|---|---|
| a last EUR row cut to `125` below a JPY row; a KWD row cut to `12.34` below a EUR row | **paid the truncated amount**, twice | a cut JPY row below a EUR row was refused | an earlier amount counts only in a currency with as many decimals |
| KWD cut to `1,250` with `--decimal-separator point`, and the reverse | **paid the truncated amount**, twice | refused in EUR | the decimals must follow the stated separator |
| `1.250` KWD in a comma-delimited file that also has `"2.500,750"` or `"12,50"` | **paid 1.250 for 1,250**, 3 times | right beside `"2,500.750"` | the point is assumed only if every amount of the file allows it |
| `1'250,000` MXN, `$1250.000` CLP, `100,0000` JPY and the like, also as fundings | **paid a thousandth or less**, 10 times | JSON and `--amount` refuse surplus zeros | surplus decimals are accepted only in a count that is no digit group, or with the option |
| a paid id again as `9,661.00 kr`, `966100%`, `M√º-1`, `M&uuml;-1`, `b'INV 1'`, with `_x000D_`, a thin space and so on | **paid again**, 33 times | `9,661` and `MÃ¼-1` were refused | a grammar of accepted ids replaces the lists of characters |

The first two rows contradict the manual's intent or text. The next two are well-formed under another reading, but the importer chose between two readings silently. About half of the ids are of kinds that the manual called refused.
The grammar refuses real ids such as `INV[1]`, `Nº 7`, `5.` and `請求A1`. Values that are made of valid characters, such as `NULL`, still need a list.

## Second reading of the fifth review

Its three fixes refuse what they state, and their tests pass. Its two id rules were still lists: four currency symbols, and one code page.
Its relaxation for `012,345` paid `9661` again as `09,661`, which the number format `00,000` writes, and is undone. Its test accepted the id `5.`, which is now asserted as refused.
Two assertions now expect the grammar's message. The status page's tests were not read.

## Left

- A second reader found that `1.250,00` cut to `1.25` still pays if no earlier amount shows the comma, and that the grammar refuses realistic ids such as `123//456`, `2027-001(2)` and `Ні-1`.
- A paid UUID again with the prefix `0x` or `uuid:` pays again. It is a valid text id, and the manual now says so.
- The member id `02` registers beside `2`, and `Bank 2` beside `bank-2`. Each pays the bank that it names, but a spreadsheet that drops the zero changes the payee. Refusing it changes a ledger rule.
- `1.25E+02` pays 125.00, although a spreadsheet may have rounded its cents.
- The transfer with an expiry was refused during the lost quorum and never ordered, so an expiry inside the queue was not exercised.
