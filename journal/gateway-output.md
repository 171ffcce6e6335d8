# Output that a reader can trust

Four kinds of output could mislead the program or person that read them, each with exit code 0 or HTTP 200.

## A cut response behind nginx

A streamed export signalled failure by closing the connection before the last chunk. nginx speaks HTTP/1.0 to its upstream by default,
where there are no chunks and a close is the normal end, so a statement cut at 88,000 of 150,003 entries arrived as complete.

| option | verdict |
|---|---|
| document `proxy_http_version 1.1` | the default stays wrong |
| a trailer row in the CSV | changes the format, and old readers do not check it |
| reset the connection | depends on each proxy's handling of a reset; not tried |
| collect every export before sending | a long export starts late for all callers |
| **collect only over HTTP/1.0, and state the length** | chosen |

Behind Debian's nginx with its defaults, 150,000 entries took 0.7 s, and killing the gateway midway gave 502. An export that takes longer than
the proxy's read timeout gives 504, which is at least true. The credit feed needed only `X-Accel-Buffering: no`.

Stalled uploads had a sibling: a caller that stops reading holds its permit too. A body timeout covers the first, and `TCP_USER_TIMEOUT` on the
listener the second, which has no test because it takes 60 s.

## Formulas

The first defence quoted any cell that held `;`. That was a wrong guess: a spreadsheet that splits at `;` meets the quote in the middle of its
own cell, and ignores it. Only changing the text helps, so an apostrophe now follows each separator that precedes a formula. Writing `;` as
another character would not have been reversible.

## `ClrSysRef`

Ids are unique per payer, so two payers' `INV-1001` gave the payee one reference twice. A hash of payer and id on both sides would give one
reference per payment, but the documented `ClrSysRef` of pacs.002 is the id, and payers match on it. So the payer's own entries keep the id, and
all others get the hash. The cost is that the two banks quote different references; `Refs/Prtry` holds the id on both sides.

## Secrets in error messages

The TOML parser quotes the line of a syntax error, and a key file is one such line. A check for the key's prefix existed for cluster files, and missed
node configurations and tokens. No TOML error quotes its input now.
