# The settlement date was a day that had closed

**Found by** a model that used the product by its manual.

**How it showed.** Between the cut-off and midnight UTC, messages and statements gave the closed day as the settlement date, and an import refused the open day
as the future.

**Cause.** Each of them took the UTC date of the ledger's time.

**Fix.** They ask the nodes for the business day of a height. See [business-days.md](../business-days.md).

**Cost.** In [business-days.md](../business-days.md).

**Tests.** `settlement_date_after_the_cut_off_is_the_open_day`.
