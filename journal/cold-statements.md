# Statements from a cold log

## Problem

Two runs saved 693,000 to 695,000 transfers/s and then failed their audit: a quiet bank's statement got no
answer in 10 s. The disk read 600 to 880 MB/s meanwhile. A history entry points into the log, and a
quiet bank has about one entry per block.

## Two causes

| change | result |
|---|---|
| none | bank 1,200 times out, 2 of 2 runs |
| no read-ahead | bank 150 or 300 times out, 2 of 2 runs |
| and a table of requests in each large batch | every sampled statement is answered |

A record is read as its length and then its body. The kernel takes that for a scan, and the device had a
read-ahead of 8 MiB, so one page read the whole log. `POSIX_FADV_RANDOM` applies to one open file, so a
statement opens its own, and catch-up and scrubbing keep their read-ahead.

I expected that to be enough. But a record's checksum covers a whole batch of up to 256 KiB, so a page of
1,000 entries still read about 100 MB, on each of up to nine nodes.

| option | verdict |
|---|---|
| smaller batches | more signatures and headers on the main path |
| check the request's signature instead of a checksum | still has to walk the lengths before it |
| copy the transfer into the history | over 100 more bytes per transfer |
| **offset, length and checksum per request** | 12 bytes per request, only where that is under 1/64 of a batch of 16 KiB or more |

Batches of single transfers get no table, so the reference load writes the same bytes as before.

The table's cost on the main path did not show at 504,000 transfers/s: in three alternating runs the nodes
used 320 to 337 s of processor time without it and 313 to 332 s with it. At 700,000/s offered, the four runs
before it saved 617,000 to 695,000/s, and three runs an hour later with it 602,000 to 650,000/s. Those did not
alternate, so a loss at the very limit is not excluded.
