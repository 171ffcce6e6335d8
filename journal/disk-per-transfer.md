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

## 200 bytes at 40,000 requests/s

The figure was 223, of which the signed request took 143 and the id record 43. About 116 bytes of such a request are random: the signature, the id,
the nonce and a reference of 32 letters and digits.

| option | saves, bytes per transfer | verdict |
|---|---|---|
| rebuild the tags, the count, the flags and a common currency from one byte | 6 | built |
| the creation time as a difference from the batch's | 4 to 5 | built |
| a reference in the SEPA character set as base 74, without a length | 8 of 33 | built |
| a general compressor on sealed segments | not measured | Four fifths of the bytes are random, and a statement would have to decompress a frame |
| an id record that points at the log for its id and fingerprint | 30 (computed) | A node that prunes, and a snapshot, have no log to point at |

The short form is used only for a request of one transfer without expiry, details or return. Larger requests are at 130 bytes already, and are the ones
that reach the processors' limit. It is safe only while every accepted encoding is canonical, which a test checks for each changed or inserted byte.

After 25 s on 13 nodes at 37,000 requests/s, a node's log had 128 bytes per request, or 130 once the 9% without a reference are counted with one. The id log had
44 per id and the history 14, and the index of a large window has 11.4 to 12.4. That sums to 200, with no margin, and leaves out files of a fixed size.
