# A pacs.002 that both accepted and rejected a payment settled it

**Found by** a model that used the product by its manual.

**How it showed.** `GrpSts` said `RJCT` and `TxSts` said `ACCP`, or two transactions named one payment with opposite statuses. The payment settled.

**Cause.** The reader took one status for each transaction, and compared none.

**Fix.** The statuses of the group and of all transactions that name a payment must agree. Otherwise those transactions get `PDNG` with `FF01`, and the payment
stays open. The others are decided.

**Tests.** `contradicting_statuses_decide_nothing_and_spare_the_other_transactions`.
