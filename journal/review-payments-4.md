# Fourth review of payments: stray quotes

A reader who wrote none of the earlier fixes tried 287 new inputs on 4 local nodes, and read the payer's and a payee's balance after each: 156 CSV files,
92 pacs.008, pacs.009 and pacs.004 files, and 39 other requests and commands. Each file went through `transfer import` and then through `/v1/files`, and no such repeat paid.
56 XML files validate against the schemas. There was no schema for pacs.004 or for envelopes. None of 73 generated variants of a CSV file was misread in a dry run.
The expected results are model-labelled, and were written after reading the importer.

**Wrong payments were found.** The fixes were written for these inputs, so their passing is no independent result.

## Confirmed

| input | result | control | now |
|---|---|---|---|
| a ditto mark (`"`) as the reference of two rows: `A,bank-2,",3.00` and `B,bank-3,",400.00`, and six more layouts; `"Rent` above `Screen 24"` | one transfer, exit code 0: **400.00 to bank-2**, or euros for a USD row, or the second row dropped | inch marks inside two cells paid both rows | refused |
| ditto marks in two adjacent cells | **paid the invoice number, 4711.00**, or euros for a USD row | refused if the amount is the last column | refused |
| unquoted `1.234,56 Euro` with `--decimal-separator comma` | **paid 1234.00** | `1.234,56 €` was refused | refused |
| a pacs.008 without a UETR, sent again with the `ü` of `EndToEndId` decomposed | **paid twice** | a JSON id in both forms paid once | an identifier that derives an id must be in NFC, since derived ids never change |
| `MsgDefIdr` `pacs.009.001.08ADV`, a constructed sibling of `…CORE` and `…COV` | paid an advice | `LclInstrm` `ADV` was refused | suffixes have an allowlist |
| the ids `NA`, `(null)`, `#NV`, `#N/D` | paid, so the row would pay again under its real id | `#N/A` was refused | refused |
| clean `id,amount,payee` with `100,2`; `payee,amount,id` with `100,17` | refused as a split amount | `100.00,2` paid | paid: a split would need an omitted required cell too |
| a pacs.004 with two `RtrRsnInf` | refused | one paid | paid, with the first reason |

The files with stray quotes are valid RFC 4180 with another meaning, but the manual promised to refuse a quoted cell that holds another row. The check read the trimmed cell, and
only whole lines inside it. It now joins the first and the last line with the cells around them. It also refuses a quoted cell that starts with the delimiter, if it spans lines or its row is short.

## Second reading of the third review

Refusing `100,25` before an optional column is right: nothing in the row distinguishes it from 100.25, and both remedies in the message paid 100.00 once.
`unquoted_delimiter_does_not_change_an_amount_or_an_id` became stricter. `return_keeps_its_id_when_another_is_removed` lost the case without `RtrId`, which another test now asserts as refused.
The cost was understated: a whole amount before `4700` is refused too, so one in a hundred four-digit references fails its file. The manual now says so.

## Tests of the known faults

Every test that [`review-payments-2.md`](review-payments-2.md) lists exists. Eight were read again, and they assert their faults. None was run against 96ac404.
Two faults of the status page have no test that a search found: a node that is thousands of blocks behind shown as 0, which is tested only for `status`, and a replacement that is not listed after a catch-up of over 10 s.

## Left

- A pacs.009 whose sender is its `Dbtr`, with another member as `DbtrAgt` and no `InstdAgt`, pays `CdtrAgt`, as documented, and not that `DbtrAgt`.
- An agent's `Nm` of `2` finds the member id 2.
- JSON and `--amount` read `000001250` as 1250.00, in major units as documented. CSV refuses it. `[object Object]` is accepted as an id.
- A final Ctrl-Z byte is refused, and so is a whole amount before `10%` or `123.456.789`.
- An error in a pacs.004 calls its `TxInf` `CdtTrfTxInf`.
