# Fifth review of the file import

143 new files went through `transfer import` and `/v1/files` on 4 nodes, and all balances were read after each.
14 sequences of repeats also used `transfer send` and `/v1/transfers`, and none paid twice. Each expected result was written
after reading `docs/files.md` and before reading the importer. The labels are model-labelled.

| inputs | count | unexpected before | unexpected after |
|---|---|---|---|
| CSV instructions | 40 | 1 paid | 1 paid |
| a labelled value above the CSV header | 5 | 2 paid | 0 |
| pacs instructions and agents | 23 | 4 paid | 3 paid |
| damage | 33 | 2 paid | 0 |
| only the prose of a note or title contradicts the row | 2 | 2 paid | 2 paid |
| ordinary files | 40 | 1 refused | 1 refused |

The last column uses the inputs that the fixes were written for, so it is no independent result.

- A plus sign bypassed the check for zero padding, so `+0000012050` paid 12050.00.
- German Excel's subtotal row, `bank-2 Ergebnis`, paid its rows a second time. The labels remain a word list.
- A count or a control total above the header was ignored, although it is the only sign of a cut between two rows.
- An envelope's sender was compared with the payer, but its receiver was not compared with the payee.

Not changed:

- Without `InstgAgt`, a `DbtrAgt` or header `Fr` outside the ledger, or a `PrvsInstgAgt1`, lets the key's bank pay.
  A correspondent's message has this form, so the expected refusal may be too strict.
- `Account Name` may be the payer's or the payee's, so it is compared with neither.
- The creditor name `3` is refused because it is another bank's member id.
- Since `beneficiary name` is compared with the members, a file with 410,000 distinct names exceeds the limit of
  400,000 identifiers. It passes with `--ignore-column`. Removing the limit needs the directory while the file is read.
