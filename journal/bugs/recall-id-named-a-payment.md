# A recall's id read as a settled payment

- **Found by:** a model that tested ISO 20022 messages between two gateways.
- **How it showed:** a pacs.002 with a delivered camt.056's `Assgnmt/Id` as `OrgnlMsgId`, and pacs.008 as `OrgnlMsgNmId`, got `ACSC` while the payment was pending. No money moved, but the payee would have credited its customer.
- **Cause:** that id had the form of a payment's `MsgId`, so it named the notice's own record, which is settled.
- **Fix:** a notice is delivered under a hash of its entry, which names no transfer. Reading the record to tell a notice from a payment was rejected: it would cost every repeated decision an ordered read.
- **Test:** `messages::id_of_a_delivered_recall_names_no_payment`.
