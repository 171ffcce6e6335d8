# Second review of payment files and clients

## Inputs

265 files were written before the importer's word lists were read, and labelled by a model with the result that a bank would expect. Each went through `transfer import` and then through `POST /v1/files` on a 4-node cluster. Both agreed on every file, and the second submission never paid again.

| kind | files | unexpected before | after |
|---|---|---|---|
| an instruction in a column, title, element or envelope | 95 | 13 paid | 5 paid |
| damage | 68 | 5 paid another amount, 2 complete files refused | none |
| a bank's identifiers | 11 | none | none |
| a harmless column | 60 | 5 refused | none, but the list was extended from this set |
| a file as programs save it | 31 | 4 refused | the same 4 |

One more damaged file, `"12",500.00 EUR`, pays 12.00: the quotes say where the amount ends. The ids `=A1`, `01-Feb`, `NULL` and misdecoded UTF-8 had no label, and are paid as written.

Still paid: a `payee name` that is another member's name, since it is the customer's column; the title `Payer: bank-3`; `!p` after a `BizSvc`; a message inside an envelope element named `Rejected`; and an amount element in a foreign namespace. Still refused, each with its cause: a final Ctrl-Z, the column `Amount (EUR)`, the date `08/01/2027`, and a last id without a line end. `TstCode` is from memory of the SEPA file headers, and was not checked against a schema.

35 repeats and odd amounts went through `transfer send`, a CSV file and the JSON endpoints: other spellings of one id, payee and amount, old dates, and 12 concurrent copies. The balance fell by exactly the sum of the distinct ids. A UUID in braces without hyphens is text, and so another id than the UUID; derived ids never change.

## `A,bank-2,12,50`

The first rule refused it only if another row differed, so a lone row paid 12.00, and so did a file in which every amount had a decimal comma. Now it passes only if another row shows a number after its amount that cannot continue it. The cost is that `A,bank-2,100,17`, alone or among rows like it, needs quotes or decimals.

## A last amount without a line end

| rule | `300`, `12500` | `300`, `125` cut from `12500` |
|---|---|---|
| require all decimals | refused | refused |
| **or the form of every earlier amount** | paid | pays 125.00 |

No rule separates the two files. A complete file has to pass, and some programs write no final line end, so the second rule won. A lone row and mixed forms give no evidence, and stay refused. Amounts with decimals keep the full protection.

## A reused UETR with another creditor

It is still `ACSC` with `DUPL`. The gateway stores nothing, so the first creditor can only be remembered in the ledger.

| option | why not |
|---|---|
| a plain hash of the creditor in the fingerprint | nodes see the id and every other input, so they can test a guessed IBAN |
| the creditor in the derived id | changes ids, and a repeat with a corrected address pays twice |
| a hash keyed by the signing key, or by a signature | after `set-bank-key`, every true repeat is a conflict, just when banks must resend their unknown transfers |
| a hash keyed by the gateway's token | the CLI and a second gateway do not have it |
| a hash keyed by a long-lived secret of the bank | right, but the secret has to be created, shared and backed up, and a repeat without it, or of an older record, needs a rule |

The last option is the first step of encrypted customer details, for which flag 8 is reserved.

## Suspicions

| suspicion | test and control | result |
|---|---|---|
| An entry node withholds a revocation from a library program | client `entry_node_that_withholds_a_revocation_*`. Without the fix it returned a forged rejection for a settled transfer | fixed in the typed calls. They check their first receipt again after asking all nodes. Asking first would add a second timeout to an outage |
| Two provable lists cut a client off | node `a_file_that_stops_inside_a_skipped_pair_*` failed with a gap. The control, `a_list_that_skips_a_key_change_*`, must stay refused | fixed: an update may follow an earlier one across reversible commands. The file stays append-only |
| `admin create --bank DIMOZZ02LON` with a stale file names `DIMOZZ02` | by hand with `fund`; kept in `a_stale_file_that_is_read_only_*` | fixed |
| `cluster init` registers the member id `="0042"` for good | by hand; kept in `text_wrapper_of_a_spreadsheet_*`. Seven other tables were refused or read as written | fixed |
| One silent node delays each command | below | refuted |
| The pending table, the shares, the receipt cache and the ranking of query nodes lack a bound or an authorization | read only | nothing found |

If a registration or a node change lies between two skipped commands, a file that has only the first keeps it. A bank then stays suspended in that file, and its digest differs. That was read, not run.

## `transfer send` with paused nodes

Milliseconds for 8 alternating commands of 4 banks per row, 2 in the last. 4 nodes on loopback on a shared host; the new binary was a development build.

| paused | 96ac404 | now |
|---|---|---|
| none | 75 to 187 | 67 to 149 |
| node 0 | 72 to 547 | 76 to 152 |
| node 1 | 68 to 990 | 60 to 170 |
| node 2 | 64 to 1,822 | 76 to 141 |
| node 3 | 57 to 1,849 | 65 to 139 |
| two, until exit code 3 | 3,021 to 3,023 | 5,068 to 5,089 |

Asking all nodes first ends after 2f+1 answers, and leaves connections to nodes that answer. In an outage it adds the connect timeout of 2 s.
