# Fourth review of the file import

185 new inputs, each with its expected result written first, went through `transfer import` and `/v1/files` on 4 nodes.
Each accepted file was sent again through the other interface, and all balances were read after it. None paid twice.
The labels are model-labelled.

| inputs | count | wrong before | wrong after |
|---|---|---|---|
| written before reading the code: instructions 42, damage 23, repeats 6, payees 10, saved forms 7 | 88 | 0 | 0 |
| the same: ordinary files | 41 | 2 refused | 1 refused |
| the same: only a note or title contradicts the row | 10 | 7 paid | 7 paid |
| aimed at the code: a column or envelope field contradicts the payment | 19 | 15 paid | 0 |
| the same: only a note or title contradicts the row | 7 | 5 paid | 0 |
| the same: ordinary files | 20 | 17 refused | 7 refused |

The last column uses the inputs that the fixes were written for, so it is no independent result.

- `state` was harmless as part of an address, which also admitted `Payment State`. The other words of the name now decide.
- Only `payee name` was compared with the members, and not `beneficiary name` or `debtor name`.
- An envelope's sender was missed in an attribute, a distinguished name and a 12-character Swift address.
  Flags counted only when true, so `Approved` = `false` was paid.
- A title's currency was compared with the rows only after a label and a colon or cell boundary.
- Stop words refused the category `Training`, and the end of a period was read as an execution date.

Word lists err in both directions, and each added word refuses more ordinary files. So the notes that are still paid
got no new words, and `docs/files.md` states the limit. Unknown envelope elements are still ignored: a further search
will probably find another flag. Refusing them would close that gap, and would refuse most vendors' envelopes.
