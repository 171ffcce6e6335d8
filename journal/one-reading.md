# A CSV row is paid only if it has one reading

**Problem.** A row may omit its last cells, so a damaged row can have exactly the header's width. `Inv,4711,1250` under `reference,amount,invoice no` paid 4711.00, and `1,b,10` joined to `2,b,20` paid 102.00 if the second payee fell in a name column. Each earlier fix named one more column or one more spelling (`bugs/shifted-cells.md`, `bugs/joined-short-rows.md`).

**Rule.** `repairs.rs` reads the row again with cells joined into a text, or with a line end restored. A second reading whose payee is a member refuses the file, unless the decimals single out the row as written.

## Options

| option | result |
|---|---|
| require the header's width | Both rows above have it. |
| run the real row parser on each repair | Rejected by reading the existing tests: the original of a damaged row may itself be invalid, as `4,310.75 Euro` and `1234,567` are, and the damaged row would then pay 4.00. So a repair needs only the form of a transfer, and the rules for a split amount and a short row remain. |
| join any cells | `A,2,100,4711` is also the id `A,2` and the payee `100`. Only texts and amounts hold delimiters. |
| count every changed id | Any text is an id, so `reference,id,note` would always be refused. An id counts only after prose, as in `Rent, May`. |
| let only a filled text start a repair | Fewer refusals, but 2 of 35,211 damaged files that 2d7b256 refused paid a wrong amount. Undone. |
| let the decimals decide in a reference column too | It would pay `10.5` joined to `2,b,20`, which 2d7b256 refuses. They decide only in columns that ordinarily name a member. |

## Measured

Dry runs of 2d7b256 and of this rule on generated files: 3 to 12 columns in any order, three delimiters, four number formats, and one damage each (an unquoted, lost or added delimiter, a lost line end, lost or stray quotes).

| files | 2d7b256 | now |
|---|---|---|
| 70,474 damaged: wrong result | 150 | 117 |
| 3,017 clean, with all cells: refused | 60 | 62 |
| 8,983 clean, with last cells omitted: refused | 2,923 | 2,876 |

- 51 clean files are newly refused, all for a second reading, and 96 are newly accepted. 40 of the 51 have a spreadsheet's general number format, which writes 1250 for 1250.00.
- One damaged file passes a dry run that it did not pass, because 2d7b256 refused its correct address. Its second payee is another member, and a cluster refuses it.
- 98 of the 117 have a delimiter inserted at a random byte, mostly inside a number, and are well-formed files. 2d7b256 misreads all of them but that one too.
- 100,000 rows take 0.68 to 0.81 s of CPU in a dry run, and took 0.66 to 0.77 s. With 8 columns and no currency column, where repairs are tried in every row, they take 2.1 to 2.7 s, and took 1.4 to 2.5 s. Five alternating runs each, on a busy host.
- The repairs are linear in a row's length: rows of 4,000 columns with a reading at every second cell cost the same as before. The search for rows inside quotes was quadratic: 60 kB with 1,000 date columns took over 12 s, and take 0.2 s.

**Wrong guess.** The rule was expected to delete about 160 lines net. With the typed titles, the founding files and the layers' imports, the reader grew from 2,598 to 3,743 lines. It has no import cycle now.

**What remains** has the bytes of an ordinary row, and only a control total shows it: `Fee for 1,250.00,96013` is also a reference, an amount with its decimals and an invoice number.
