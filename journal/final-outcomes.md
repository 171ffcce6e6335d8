# Whatever is called rejected is final

## Problem

An id conflict was `rejected`, whose advice is a new id, although the first payment had settled. A command
with too high a number was `rejected` and not recorded, so a replay funded a bank twice. Two references with
one 64-bit hash took 154 s to find.

## Decisions (argued, not measured)

| question | chosen | not chosen |
|---|---|---|
| the status of a conflict | a fifth one, with the first status | `unknown`: its advice is to send again, which never ends |
| a number that is too high | the rejection uses the number up | recording the digest: the same action under the same number has the same digest, so it could never be signed again when that number is due |
| too few signatures | a failed request | recording it: one operator could then burn any number |
| the fingerprint | 160 bits, 12 more bytes per id | 128 bits: a collision costs 2^64 hashes, which can be bought; 256 bits nearly double the id log |
| the nonce | 8 bytes before the operation | a field of each operation, which needs three new tags |
| the encoding of an outcome | new variants, chosen by the block's rule version | by the request's tag: old receipts keep their bytes either way, and a request without a nonce would still be told `rejected` for a conflict |

## Ledger time

The first plan for searches by time was to skip the blocks of an undone step. But a step stays open for a
week, so setting the clocks back by 11 s could have hidden six days. The ledger keeps the height and time of
each fall instead, and an entry counts at the least time of any later block.

A fall also broke two older assumptions. `created_too_long_ago` wrote nothing, since such a submission could
never execute again; now it can, so it leaves a retention time. And compaction assumed that generations
become due in order, and would have dropped one without copying it.

## Names

Look-alike names are refused at registration, and lookups are unchanged, so no identifier resolves differently
after the upgrade. One skeleton is not enough: a Cyrillic capital that looks like `B` has a small form that
does not look like `b`, so the ledger compares the skeleton both before and after case folding. The tables are
a ledger rule, so their crates are pinned, and a test hashes their effect on every character. A branch may still
register under its own BIC: it is a real participant, and the operators vouch for the BIC.
