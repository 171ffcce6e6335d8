# Sixth review of the file import

68 new files went through `transfer import` on 4 nodes, with the payees' balances read after each, and the example files went through 86 mechanical variants.
The expected results are model-labelled.

| input | result | now |
|---|---|---|
| `Sent by: bank-3` above the header | paid from bank-1 | refused |
| labels in one row and their values in the next, as `Currency` above `USD` | paid in the rows' currency | refused |
| `PssblDplctFlg` in a head.002 payload description, without a UETR | paid | refused |
| an envelope with `CancelRequestId`, or the request type `camt.056` | paid | refused |
| a pacs.008 root in the namespace of pacs.003 | paid | refused |
| a message inside `Signature` | paid | paid: that is an enveloping signature |
| titles such as `ACME Ltd: outgoing payments` or `Treasury,Daily payments` | refused as unknown labels | paid |
| `Account: 12345678` | refused, with the option to pass | the same |

No variant was misread. No input in the rows or in a message's own elements was paid wrongly: every finding is in text around them.
