# Third review of payments and slips: the inputs that were left open

This pass took what `review-payments-2.md` and `review-slips-2.md` left open, and looked for siblings. Its author also wrote the fixes, so it is
no independent check. The column "before" comes from those entries, from the earlier tests and from reading the code; the new tests were not run on the old code.

## Payments

| input | before | now |
|---|---|---|
| unquoted `1234,567` in EUR | **paid 1234.00** | refused |
| `12,50` or `4,310`, if another row had a number after its amount | **paid the part before the comma** | refused |
| a third member's BIC or name in an allowlisted column, or its BIC inside a party's name | **paid the `payee` column** | refused, unless `--ignore-column` names the column |
| `--ignore-column currency --currency EUR` with a USD row | **paid euros** | a cell of the only currency column must be the row's currency or a date |
| a pacs.004 whose `OrgnlUETR` and `OrgnlClrSysRef` name two transfers | **returned the first** | a reference in the form of a UUID must be the id, or the hash that camt.053 has for it |
| a pacs.004 with two different `OrgnlGrpInf` | **returned the transfer of the last** | refused |
| a partial return without `RtrId`, sent again under a new `MsgId` | **returned twice**, up to the original's amount | `RtrId` is required |

The split amount had a rule that inferred from the other rows whether the next column holds numbers. One numeric reference then switched the check off for the
whole file. Each row is now judged alone, which removes three fields of state. The cost is that a clean `100,25` is refused until it is written as `100.00,25`.
Three inputs of `unquoted_delimiter_does_not_change_an_amount_or_an_id` moved from accepted to refused, and an accepted `1500,251` became `1500,2510`.

For a return without `RtrId`, an id from the original alone was the other option. It never pays twice, but it answers a real second return of the same amount with `ACSC`.

## Slips

| slip | before | now |
|---|---|---|
| `archive_directory` inside the data directory | accepted. The guide's restore moves the archive into `data.old`, and its last step **deletes it** | the start is refused, by the check that a backup's target has |
| `keygen --output new.key.pub` | wrote the secret key under the name of the file that one sends to the operators | refused |
| a restart with an archive and no archived segment | a false warning, `stored data is damaged` | no warning |

## Missing tests

- `references_with_one_short_fingerprint_are_in_conflict` has two references with one 64-bit fingerprint, and asserts that collision first.
- `documented_curl_commands_have_no_token_in_their_arguments` runs the commands of both pages and of `gateway --help` with a shell function as `curl`.

## Left as documented

Each of these is also a correct file with another meaning, so no grammar can refuse it without refusing ordinary files.

- `100,4711` pays 100.00 with the reference `4711`, also if its author meant an unrounded amount with a decimal comma.
- A file that is cut between two rows, or inside the last of only whole amounts. An id that has lost its leading zeros.
- Free text other than a member's BIC, its name as the whole cell, or a stop phrase is not understood.
- A pacs.008 without a UETR is a new payment under a new `MsgId`. Its derived ids are released, and early versions of the message have no UETR.
- `OrgnlTxId` and `OrgnlEndToEndId` are not compared with the transfer that `OrgnlUETR` names.

The restore's journal step still fails without a message if `data` has the marker `recovering`. It changes nothing, and the guide says what the failure means.
