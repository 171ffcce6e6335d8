# A row with an unquoted number paid a wrong amount

**Found by** a model that damaged generated files.

**How it showed.** `Fee for 1,250.00,96013` before an omitted last cell paid 250.00.

**Cause.** The row has as many cells as the header, so it passed as written.

**Fix.** A row is refused if joining two cells to one number gives another valid row. Quotes or a control total decide between the readings.

**Cost.** A correct row of that form needs quotes or a control total.

**Tests.** `csv::readings`.
