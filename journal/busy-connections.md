# Busy connections give way on a late thread

**Problem.** At twice the capacity, small banks should wait under 1 s (`overload-onset.md`). Four nodes on four virtual processors with AVX-512 now settle about 180,000 single transfers/s, so `overload/spike` needs a load
factor of 2. Small banks then had a median of 800 ms and waited up to 2.9 and 3.7 s, while the admission queue was nearly empty and certificates were on time. A round of the `banks` thread took 80 to 260 ms,
and a request waits for two. A quarter of that thread's time was in the kernel, so most of it served the few hundred busy connections.

**Decision.** For 1 s after a round of over 15 ms, a connection with over 200 messages/s waits after each read for one of eight slots per round, for at most 250 ms. The bound keeps many small connections from starving the busy ones.
A fixed pause would be simpler, but idles the thread, and the clients' windows would take it for a queue.

The fair queue also counts a bank's new transfers of all lanes in full. Before, a busy bank began with no usage on each further node.

| `spike` at a load factor of 2, on a shared host | small banks' median; longest wait, ms | settled per second |
|---|---|---|
| before both changes | 680; 3,678 and 631; 2,922 | 166,000 and 179,000 |
| with them | 490; 1,216 and 458; 1,202 | 174,000 and 186,000 |
| 2780207e, which admitted less at the onset | 442; 1,192 | 184,000 |

The second change alone moved no simulated wait of a small bank. One real pair of `threefold-batched` differed less than the host's noise.

A quiet machine without AVX-512 settles about 75,000 single transfers/s, and 500,000 in requests of 100. Three alternating runs each, with all changes between the two commits, and generators that were at most 61 ms late:

| | settled per second | longest wait beyond rank 200, s | peak MiB |
|---|---|---|---|
| `spike` at four times the capacity, 2780207e | 47,100, 51,800, 62,500 | 6.3, 6.1, 5.2 | 521 |
| e0134176 | 76,900, 72,600, 69,200 | 4.7, 4.6, 5.1 | 426 |
| `threefold-batched` at 3.6 times, 2780207e | 486,000, 467,000, 462,000 | 1.7, 2.3, 1.9 | 466 |
| e0134176 | 543,000, 526,000, 457,000 | 1.7, 2.0, 2.3 | 461 |

At those loads the banks just beyond rank 200 offer about their share or more, and in `spike` they retry. These runs do not tell their waits from those of the smallest banks.

## What stands in the way

- **An executor whose speed is unknown.** In the simulator the first 400 ms are acked at nearly three times its speed, so its queue reaches 700 ms and a small bank waits 1.01 to 1.12 s (four seeds). The first
  large block is the first evidence. A factor of 1.5 instead of 2 on the estimate changed nothing, and a prior of 2 ms instead of 10 gave 0.98 to 1.18 s. Neither was kept, since both slow a rising load.
- **Large requests pass whole.** Four requests of 670 ms each passed one lane within 330 ms, and small banks waited 4.0 s. Later three lanes admit one each at the same moment, which costs up to 1.9 s.
- **A bank just above its share** waits at each of f+2 nodes in turn, and hears of the overload after 3 to 4 s with requests of 20 transfers.
