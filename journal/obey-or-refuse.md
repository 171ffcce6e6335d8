# Obey or refuse: what a payment file may leave unread

## Problem

The importer read the fields that it knew and dropped the rest. On a running cluster, each of these exited with 0: a `Ccy` column was dropped and 700 USD were paid in EUR; the incoming row of an account export was paid; a `COVE` announcement settled, so that its real cover was rejected; `4,310.75` without quotes paid 4.00. After the id window, 7 of 8 ways to repeat a payment paid it again. Our own advice for `id_conflict`, a new id, also paid twice.

## Unknown columns

| default | verdict |
|---|---|
| Ignore, with a list of dangerous names | The list is never complete: a direction alone is `D/C`, `Soll/Haben`, `Sens`, `Af Bij`. Each omission is an irreversible payment. |
| Judge by content: refuse what looks like a currency, a flag or a number | Misses `on hold`, and refuses every postcode. |
| Refuse all | Breaks each export with an address or a note, which used to work. |
| Refuse, with a list of harmless words and `--ignore-column` | Chosen. An omission costs one option. |

A name is harmless only if all its words are, so `invoice number` passes and `invoice amount` does not. An unknown column that is empty passes, since it says nothing. `Valuta` is a currency in Italian and a value date in German. It is read as a currency, and a date in it is refused.

XML follows the same rule, as one table of paths. Validating against the schemas would not have helped, because every faulty input was valid. Codes are listed by what is allowed: refusing only `INST` would pass `INSTNT01` and the service level `G005`.

`INDA` was the hard case. Strictly it settles on an account between two agents. But it leaves the settlement to the receiver, and 4 of the 7 public samples use it, so it settles here unless it names that account. `INGA` says that the sender has already booked the amount, and is refused.

An instant payment could become a two-phase transfer. Its deadline and who answers for it belong to a scheme that the message does not name, so it is refused.

## Damaged rows

Counting cells finds `P-2,bank-3,4,310.75,`, but not the same row from a writer that omits its last empty cell. Two more rules cover most of that: the amount and the next cell join into one grouped number, or the amount is whole in a file that pads its others. A file of the single row `A,bank-2,12,50` is valid as it stands, and is still read as 12.00 with the reference 50.

A cut is visible only in a last row without a line end. Refusing every such row would refuse what most editors save. A test cuts seven files at each byte of their last row, and requires a refusal or the same payment. Listing its cases showed that "has all its decimals" is not enough: `3.45` is the start of `3.450,25`. So the separator must also match the previous row. A currency without decimals cannot show completeness, and needs the line end.

## Dates

The ledger's rule is sufficient if every attempt carries the same creation time, and that time is not after the first execution. Three first ideas broke one of those conditions:

| idea | gap |
|---|---|
| Cap a date at now | A date an hour ahead gives the first attempt an earlier time than the repeat, so for one hour at the window's end the id is forgotten and the repeat executes. Future dates are refused instead. |
| Read a time without an offset as UTC | The same gap, of up to 14 hours. It now means its earliest instant. |
| Read a day as its end | The same gap, of up to a day. It now means its start, unless the window is so short that today's start is outside it. |

An old transfer does not refuse its file. It is sent, and the ledger answers `created_too_long_ago` for it alone. Refusing the file would leave `--allow-old-file` as the only way to pay rows that were appended to it, and that pays the old rows again.

`transfer send` now generates version 7 ids, so the printed id alone makes a repeat safe. The price is that camt.053 has no `UETR` for them.

With a window of 8 s, we repeated a piped message, a copied CSV file, `send --id --created-at` and a generated id 20 s later. None paid again.

## Conflicts in pacs.002

`RJCT` makes the reader pay again, and `ACSC` makes it book details that never settled. `PDNG` with `AM05` and the first status does neither. A UETR that is reused for another customer of the same bank is no conflict, since the ledger holds no customer details. Putting a hash of them in the reference would make each file that was paid before the upgrade conflict with itself. The report marks it `DUPL`.

## Output files

Refusing every existing path broke our own advice, since "run the same command again" includes its `--receipt` or `--report`. Two tests showed that at once. An earlier output for the same id is now renamed, and any other file is refused.

## Checks and cost

We generated 239 variants of three CSV and two XML files, each changed in one way. None was misread. For a million CSV rows and 200,000 XML transactions, the dry run prints the same ids and payments as 96ac404.

`transfer import` of a million rows into 4 local nodes, release builds, run alternately with 96ac404 on a shared 32-core host with a load average of 60 to 100. Each binary ran its own nodes, so the rows also differ in changes to the client and the node.

| build | wall time, s | the command's user CPU time, s |
|---|---|---|
| 96ac404, first series | 8.4, 7.5, 6.2 | 2.9, 3.3, 2.4 |
| with these checks | 8.9, 7.9, 7.6 | 4.0, 4.1, 3.7 |
| 96ac404, second series | 8.2, 8.1, 7.9 | 4.2, 4.0, 2.7 |
| with a separate spool for the duplicate check | 7.6, 7.0, 8.3 | 2.8, 2.8, 3.2 |

The duplicate check had decoded every instruction in each of its three passes. The noise is as large as the differences, so we conclude only that the import takes about as long as before. Before that change, the dry run of the XML file took 1.6 to 2.4 s against 1.2 to 1.4 s, since every element is now looked up and every agent is read.
