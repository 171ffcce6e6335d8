# A title is checked by the type of its values

**Problem.** A title's total, date or scale was compared only after a listed word. `Totaal: 12.00`, `15th February 2028` and `Amounts in lakhs` were paid against, and no list is complete.

**Rule.** An amount is a number with a currency's decimals or beside a currency, and must be a sum of the rows. A day, a word and a later year are a future date. What follows "Amounts in" must be a currency, and a last plural after "in" is a unit. This reverses `bugs/control-total.md`: a wrong payment now ranks above a refusal that `--ignore-column` lifts.

## Options

| option | result |
|---|---|
| delete the labels too | `Number of payments: 1200` and `Total rows: 8` have no type, and a cut file under them would be paid. They stay, on one tokenizer with the amounts. |
| allow only the sums of all rows and of a payee | It refuses subtotals by department. Once a title states the sum, the rows are complete, so any lower amount passes. |
| let a currency between two numbers belong to either | `Total bank-2: EUR 765` passed for a cut file of 2 rows, in 3 of 5,174 damaged files, which 2d7b256 refused. It now belongs to one of them. |
| refuse any unknown word after "in" | It refuses `Payments in January`. Without the subject "Amounts", only a plural counts. |
| compare a count after any label | `Aantal: 2` has the form of `Batch: 2`. No rule separates them, and `docs/files.md` states the contract. |

## Measured

Dry runs on generated files of three rows, under 37 labels with 11 spellings of the value, or under 72 ordinary titles that a model wrote.

| files | 2d7b256 | now |
|---|---|---|
| 6,844 with a row cut or added: paid | 1,906 | 293 |
| 3,422 with a correct total: refused | 287 | 112 |
| 578 with an ordinary title: refused | 3 | 64 |

No file that 2d7b256 refused for its total is paid. The 293 have a whole number without a currency after an unknown label or inside a sentence, or a count that is too low after a phrase. The newly refused titles are `Version 2.10`, `Time 10.30`, `Balance: 9,000.00`, `Account 12345678 EUR`, `Salaries in arrears`, `Payments in batches` and `Amounts in EUR only`.

**Still refused:** `Export version 4.2.28`, which is also a German date.

**Narrowed afterwards.** Of 175 further titles that another model wrote to be near these rules, 48 were newly refused. Those whose number has another type now pass: `19,00 %`, `20270108 EUR`, `08.01.2027 um 14.30`, and the postcode in `Postbus 12 Leiden 2300`. The others have the form of a total or a unit.
