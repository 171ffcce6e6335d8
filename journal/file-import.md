# Importing a payment file exactly once, in bounded memory

## Problem

Three requirements conflict. The whole file must be checked before anything is sent, a million rows must fit in bounded memory, and an interrupted import must be safe to run again.

## Check first, then send

| option | verdict |
|---|---|
| Parse into memory | About 300 bytes per row, so memory grows with the file. |
| Parse the file twice | Bounded, but a pipe cannot be read twice, and a file that changes between the passes sends unchecked rows. |
| Parse once into a private spool | Chosen. What is sent is what was checked. |

The duplicate-id check was the one structure that still grew with the file. It now makes one pass over the spool per 400,000 rows, each for one hash partition of the ids. Its time is quadratic, which is why a file is limited to 10 million transfers. An external sort would be linear, and more code.

Dry runs on a shared host with a load average of 75 on 32 cores, so the times are upper bounds:

| file | time | peak memory |
|---|---|---|
| CSV, 1,000,000 rows | 6.8 s | 37 MiB |
| CSV, 4,000,000 rows | 33 s | 33 MiB |
| pacs.008, 1,000,000 transactions | 7.4 s | 31 MiB |

## No progress file

A progress file can be lost, copied, or disagree with the ledger. The ids are a function of the file instead, and a second run sends everything again. A million-row import that was killed with SIGKILL and run again reported 601,000 duplicates, and the balance fell by exactly the file's total.

That leaves a gap: the ledger forgets an id after the id window, and a transfer that is dated "now" is then paid again.

| creation time | verdict |
|---|---|
| Now | The same file pays twice after 7 days, silently. |
| The message's `CreDtTm` | CSV has none. In three of the seven public pacs.008 and pacs.009 samples it has no UTC offset, so it could be hours ahead of ledger time. |
| The file's modification time | Chosen at first, and now the fallback. The ledger itself then refuses to execute an old file, and the command says so before it sends. |

A new copy of an old file still paid twice. [obey-or-refuse.md](obey-or-refuse.md) has the rule that replaced this one.

## Derived ids

A transaction's position in its message is part of its id only if it has no identifier at all. Otherwise deleting one bad transaction and importing again would give every later one a new id. The amount is left out so that a changed amount is an `id_conflict` and not a second payment. `MsgId` is included because a bank may reuse a `TxId` on another day, and the later payment would be reported as settled without moving money.

## Spreadsheets

The rule is to accept a spelling only if it has one possible value. An amount is parsed under both conventions, and refused if both succeed and differ. Inferring the convention from other rows was rejected: the value of a row would then depend on its neighbours, and a wrong inference is a factor of 1,000.

The `csv` crate's reader was not enough, so the importer drives `csv-core`: the reader has no limit on a record's size, and takes a quote after `, ` for text. Both accept an unclosed quote, which hides the following rows inside one cell, so a cell whose later lines look like rows is refused.

Encodings are not guessed. A byte order mark or `--encoding` decides, and anything else must be UTF-8, because a wrong guess changes a text id and pays it twice. For the same reason an explicit UTF-8 is passed through to validation: the decoder would replace invalid bytes silently.

We generated 66 variants of a CSV file and 20 of an XML file, each changed in one way. None was misread. Of the 19 that were refused, none is a plain save of a valid table: they have a totals or units row, a code fence, full-width or control characters, a dollar sign on a euro amount, or no valid value.

Those variants had no other encodings, so we added them with `iconv`. UTF-16 with a byte order mark gave the same result, and Windows-1252 CSV a correct message. Three were refused with a misleading one: UTF-16 without the mark as "not UTF-8" or malformed XML, Latin-1 XML as "undecodable", and an `.xls` workbook as "not UTF-8". Each now names its cause and the option. A UTF-8 file that the caller declares as Windows-1252 is still misread, because any bytes are valid in that encoding.

## XML

Elements are matched by local name below the message's root. Types generated from a schema would need one set per version, and the public samples already span versions 02 to 09, with four different root elements, one without `Document` and one that violates its schema. The risk of loose matching is a payment embedded in another message, such as a cancellation request, so any other message type fails the whole file.
