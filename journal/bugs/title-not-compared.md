# A title's date, scale or total was not compared in common spellings

- **Found by:** a model that tested the clients.
- **How it showed:** in January 2027, files under `Execution date: 03/04/2028`, `Value date,2/15/28`, `Amounts in EUR k`, `Total rows: 2000` and `Grand total 60 EUR` were paid at once, at scale 1, or with rows missing.
- **Cause:** a date that a column would refuse as ambiguous counted as no date, and only a plain space separated words. A scale had to be part of the currency's word. Every number from 2000 to 2099 counted as a year, and an amount inside a phrase needed decimals.
- **Fix:** a title's date is future if its earliest reading is. The abbreviations that were already listed count beside a currency. A number is a year only from 2020 to the next year and not after a colon, and a currency makes it an amount.
- **Cost:** a harmless title of these forms, such as `Payroll 01.01.27 - 31.01.27` before its end or `Total account 12345678 EUR`, is refused.
- **Limits:** `01/02/2027` is accepted from 2 January on, since it is also the date of an ordinary export. A two-digit year after the next is no date, since `20-11-45` is a sort code. `Total rows 8` is not compared, since `Total batch 4711` has the same form.
- **Regressions**, found by a model that tested this fix: `Total for batch 4711 EUR 30.00` was refused for a total of 4711, and `Sort code 20-12-27`, `8 Jan (28 payments)` and `Created 26/12/28` for a future date. A whole number in a phrase now counts only if no other amount is beside it. The first two date forms need a word such as `date` in their row, and without one a year-first reading of the last 31 days counts. So `Payment run 15 Feb 28` is again paid at once (`short_future_date_without_a_label_is_refused`, an expected failure). A version such as `4.2.27` and an initial in `Prepared by M (EUR)` are still refused (`title_with_a_version_that_resembles_a_future_date_is_accepted`, `title_with_an_initial_that_resembles_a_scale_is_accepted`, expected failures).
- **Tests:** `csv_columns::identifier_beside_the_currency_of_a_total_is_not_compared`, `title_with_numbers_that_resemble_a_short_date_is_accepted`, `year_is_first_only_in_a_recent_date_without_a_label`, `csv_columns::title_with_a_date_that_is_future_in_every_order_is_refused`, `title_with_a_scale_beside_its_currency_is_refused`, `csv_damage::every_number_after_a_total_label_is_compared`.
