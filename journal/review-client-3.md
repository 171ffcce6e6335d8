# Third review of payment files and clients

## The five inputs that were still paid

| input | can change | now |
|---|---|---|
| the title `Payer: bank-3` | the payer | a payer or payee in a title may name no other member |
| a `payee name` that is another member's | the payee, as after sorting one column | the same check |
| `!p` after `BizSvc` | the kind: a pilot service | refused, also in an envelope's `Service` |
| an envelope named `Rejected` | the kind | refused, for a state in a name, a value or an attribute |
| an amount in another namespace | the amount | refused, as is an unknown attribute |

Such free text is compared with the cluster file alone. A lookup in the ledger would send customers' names to the nodes. The cost is that a member that the file lacks is not recognised, and that distinct names count towards the limit of 400,000 identifiers. The Swift forms (`!p`, `SubFormat`) are from memory.

## Inputs

A model wrote and labelled them before each run, after it had read the word lists. Each went through `transfer import` on a 4-node cluster. After each run that did not exit with 2, the balances of the payer and two payees were compared with the label. Where the label allowed the right payment or a refusal, both count as right.

| kind | first set | paid wrongly | second set | paid wrongly | still paid |
|---|---|---|---|---|---|
| an instruction | 66 | 24 | 20 | 11 | 3 |
| damage | 37 | 5 | 6 | 1 | 0 |
| a repeat, with its first file | 23 | 2 | 4 | 0 | 0 |
| a bank's identifiers | 15 | 0 | 3 | 0 | 0 |
| an ordinary file | 42 | 0 | 10 | 0 | 0 |

The first set ran after the five fixes, and the second after the fixes for the first. The last column is after the fixes for both, so it is no estimate for new inputs. The first title rule also refused two ordinary files, such as `Rows 1 to 4`, whose number it took for a member id.

The repeats paid twice under an id with an autocorrected dash or misdecoded UTF-8. The damaged files had a zero-padded amount that may be in minor units, a totals row with a payee, or `NULL` or an error value as the id.

Still paid are the notes `Stopped by compliance`, `pay on 2027-03-01` and `amount in USD`. Column names and message elements have an allowlist, and no such input was paid. Notes, titles and envelopes have a denylist, and half of the second set's instructions passed it, so more words will not close that gap. Refusing every note, title and unknown envelope would, but ordinary files have them.

## The cluster file

| suspicion | test and control | result |
|---|---|---|
| Removed operators continue a file from before their removal, since `set-operators` counted as reversible | node `removed_operators_cannot_continue_*`; the control skips a suspension | reproduced and fixed. It also needs f+1 node keys that the file trusts, such as f hostile nodes and a stolen key whose revocation the file lacks. The file then had the old operators for good |
| A rewind drops a key change or a revocation | the existing `a_list_that_skips_a_key_change_*` | refuted |
| f nodes alone roll a file back or truncate it | read: a rewind needs a receipt and a higher sequence number, and the file is append-only | nothing found |
| One paused node delays a command's first outcome | `transfer send` with each of 4 nodes paused, and with none | later commands took 56 to 92 ms. The first took up to 3.6 s, whichever bank sent it, and 0.6 to 2.5 s if it started 2 s after the pause. That suggests a replacement of the primary and not the client, but it was not confirmed |

A file that stops between two skipped changes of the operators now reports a gap, and needs the operators' file.

Read and not run: if fewer than f+1 nodes answer the first request for updates, the client reports its receipt and does not ask all nodes again. A file that has passed the first command of a skipped pair, and a later one of both lists, keeps that first command.
