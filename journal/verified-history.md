# Statements and the credit feed

## Problem

One node can forge or omit an entry, and even f+1 matching answers can be stale. But an ordered read
is stored by every node for good, and its outcome is computed inside execution, where a page of
1,000 entries read from disk would delay everyone's payments.

## Options

| option | cost | verdict |
|---|---|---|
| each page is an ordered read | disk reads inside execution; every node must keep all history | no |
| a hash chain per account, with its head in the ordered read | one more hash for each side of every transfer on every node; a page verifies only backwards from the head | no: it taxes payments for the sake of reads |
| an ordered read of the entry count and balance, then f+1 matching pages | f+1 times the page's bytes | chosen |

Entries up to a verified count never change, so a matching answer cannot be stale: a node that is
behind can only say that it does not have them yet. The client asks f+1 nodes, and more when one
fails, disagrees or is slow. The price is that a page is verified by the client that fetched it and
is no proof for a third party. A transfer's receipt is.

Running balances alone were the first idea for the check, and are not enough. They miss an altered
reference or counterparty, and a debit and a credit of equal size omitted together. The tests' lying
node alters a reference for that reason.

## The feed

Polling with ordered reads every 200 ms would be 12,000 requests/s for 2,400 idle banks, four times
the average payment load. So an idle feed asks its entry node for the next entry, unordered, and
makes the ordered read only when the node has one. The node can conceal a credit, so the feed also
reads every 3 s regardless. That is still 800 requests/s if every bank watches, and it is the first
thing to replace if that matters: asking f+1 nodes for the hint would do, at five connections a bank.

The cursor is the last sequence number per currency, because that is what the statements already
prove to be free of gaps. There is no order across currencies.

## The certificate cache

A receipt needs f+1 signature checks, about 150 µs, against about 2 µs for its path. All receipts of
a block share the certificate, so it is cached by height. The trap is the cache hit: a node can send
the right header with invalid signatures, the client would accept it, and the bank would archive a
receipt that fails offline. A hit therefore returns the cached certificate, not the received one.
