# Input that was resolved silently: currency codes, durations and founding rows

A model found all three by trying situations from other systems' bug reports.

- **`1250 GBp` paid 1250.00 GBP.** Five places folded the case of a code. Requiring capitals would refuse `eur`, which released programs may send. So only the market's form of a minor unit is refused, a capital before a last small letter, in the one parser that every interface uses.
- **`--id-window 3m` was three minutes, and `--expires-in 5M` five months.** Refusing `m` everywhere would break the documented `--expires-in 5m`. So `M` is refused everywhere, and `m` where a period can be months. Durations are printed in days and smaller units, by name.
- **A short row of `banks.csv` made a balance a member id.** The repairs of `one-reading.md` would refuse nearly every short row here, since a balance is also a valid credit limit. So the rule is simpler: a row has all its cells, unless it ends in its key, or several rows are all equally short. A full row can still be shifted by an unquoted `;` in a list of amounts, which is refused if the next cell has only other currencies. `cluster init` prints each bank as it was read.
- **The first fix knew only one spelling of an amount.** `EUR 900.50`, `900,50 EUR` and a list still became a member id, `EUR 1,250` was a balance of 1.00 beside the member id `250`, and `1.000 KWD` in a file with `;` was one dinar. The checks now use the forms that the reader accepts, and every amount goes through the payment file's parser.
