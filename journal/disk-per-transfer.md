# Disk per transfer

## Problem

The target is 250 bytes at 2,000 transfers/s, one per request. The estimate of 295 came from an
overloaded host. An idle one makes 1,000 batches and 100 blocks a second, which in the first format
would have been about 370 (computed).

## Changes

| change | saves, bytes per transfer |
|---|---|
| a segment stores a bank's key once, and a request points at it | 30 (computed) |
| the [id log](id-log.md) | 11 |
| varints in batch headers and references | 5 (computed) |
| a sealed segment is rewritten without batch signatures and parent digests | 55 |

The result is 261: [storage.md](../docs/storage.md) has the parts. It was measured on one node's
directory after a 15 s run, whose segment was then sealed and compacted by hand. Compacting 8 MB
took 0.25 s.

## Options that were not built

| option | why not |
|---|---|
| omit the keys that the cluster file lists | It stops working as banks replace their keys. |
| never write a batch's signature | After a restart, a node needs it to relay a batch whose owner is down. |
| compact every segment | At 40,000/s it would rewrite the whole log to save a few percent. |
| keep one certificate in eight | It saves 21 bytes and meets the target. But catch-up anchors its ranges on certificates, and I did not establish that it always progresses without them. |

The miss is the 60 bytes of blocks and certificates. They follow the block rate, so the target is
met from about 2,500 transfers/s (computed).
