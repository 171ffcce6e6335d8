# An amount with two readings was paid

- **Found by:** a model that replayed public bug reports of other systems. Earlier reviews found the siblings.
- **How it showed:** `INR.500` paid 0.50. `1'250,000` MXN paid a thousandth, and `1.25E+02` a rounded amount.
- **Cause:** the point after an upper-case prefix went to the number, and surplus zeros were dropped before the decimals were counted.
- **Fix:** a separator between a currency and the digits is refused, except in `$.50` and `kr.50`. So are surplus decimals that can be a digit group, and a file whose mantissas all have a spreadsheet's two decimals.
- **Tried and dropped:** refusing each mantissa of two decimals, which refuses exact exponent notation.
- **Cost:** `€.50` must be written `€0.50`.
- **Test:** `csv_damage::amount_with_two_readings_is_refused`.
