# A batch as one buffer, off the core's thread

## Problem

On 13 machines at 250,000 requests/s the core's thread ran 65 to 80% of the time, and rounds of 8 to 128 ms were common. Each of
a transfer's eight hops waits for such a round, so the waits passed the banks' resend timer, and the index for resends then took 45% of the
thread. Without resends its top costs were the allocator, SHA-256, copies and the decoding of incoming batches.

## Three changes

| change | before | after |
|---|---|---|
| a batch is one buffer and a row per request | two allocations per request and node, freed by the core | three per batch |
| the bulk connections have `links` threads | the core decrypted, decoded and hashed every batch | only those of up to 8 KiB |
| the index for resends is per lane, and never removes an entry | two insertions and a removal per request, and a rebuild each second | one insertion |

They were measured only together, on the same machines: the core took 2.6 µs per transfer and node before, and 0.9 after, most of which is
agreement and does not grow with the load. The `links` threads take 1.2 µs, which includes the sending that was on the `banks` threads.
At 450,000/s the core runs 25% of the time.

## The buffer

A row holds the digest, the submitter, the counts and the offsets. It is a `SignedRequest` whose buffer is shared, so every reader
kept its accessors.

| option | verdict |
|---|---|
| a borrowed view instead of a row that counts a reference | It saves one atomic increment and decrement per request, and changes the type in every reader. Not built |
| rows per transfer, with id, payee and amount | The executor's first stage decodes those on its own thread anyway |
| omit a key that the directory has | A batch could then be decoded and verified only with ledger state, which a lagging node lacks, and a key can change while a batch is in flight |
| a dictionary of keys per connection | A batch is encoded once for all peers, and the queues drop frames |
| **each key once per batch** | No state. A repeated sender costs 1 byte instead of 33 to 35, and batches repeat more senders the higher the load is |
| the log writes the buffer as it is | The log already stores a key once per segment, which is smaller, and its format is released. Its encoding is under 1% of a node's samples |

The digests are unchanged, since they cover the requests and not their layout. The limits on a lane still count each request with its own key.

## The index

The old index was exact, so it had to follow every change of a batch's stage. The new one stores a height and a row under 8 bytes of the digest, and a
lookup checks the row in the batch that the lane has now. A stale entry is then harmless. Two generations per lane replace the removals. One table
for all lanes would save 24 probes per resend, but a hostile lane's uncertified batch could keep a generation alive, or hide a certified copy.

## What the core still visits

| where | why it stays |
|---|---|
| its own lane: admission, the copy into the buffer, and the batch's hash | The digest starts with the batch's time, and the batch is sealed just before the write that acks it |
| batches of up to 8 KiB | They share a write with their statement. On a bulk connection each would cost both sides a system call and a wake-up |
| the index, while resends arrive; the last reference to a batch | Sequential passes over the rows |

The `links` threads are under 4% of all samples of a loaded cluster. Their top costs are the copies through TLS and SHA-256, in equal parts, and the kernel.
