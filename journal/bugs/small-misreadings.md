# Four rows were paid although they can mean another payment

**Found by** models that tested payment files and their fixes, in dry runs.

| row | how it was read | cause | fix |
|---|---|---|---|
| the amount `050` | 50.00, although it may be in minor units | only four digits counted as padded | any leading zero is refused |
| the id `Total EUR` | a transfer | the code hid the listed word | currency codes are left out of the label |
| `15:00[America/New_York]` | UTC, so five hours early | the zone's name was ignored | it is refused without an offset |
| `do not pay` under `Payment Reference` | paid; b6509b0 refused it | the column had become the reference, which is never checked | such a column keeps its check |

**Test.** `csv_damage::row_that_may_mean_another_payment_is_refused`.

**Cost.** Files with these four forms are refused, although some mean what was read.
