# Open findings after rule version 2

Each area was read by two to five reviewers in turn, and **the last one of every area still found something**. The `review-*.md` entries have the
reproductions. This entry lists what is open, worst first.

## Promises

| finding | state | entry |
|---|---|---|
| A repair stores a certificate without executing its block, and renewal signs that header after a signer is revoked (T2) | reproduced up to `read_header` | `review-storage-3.md` |
| A node that missed a key's replacement can reply for an abandoned proposal, or stall the revocation (T2) | reproduced | `review-trust-3.md` |
| With all nodes pruning, two restores without journals stall the ledger, and moving the old directory back did not end it. The node had voted for a handover while `recovering`, which probably made its old journal look outdated | seen once, no control | `review-slips-2.md` |
| A backup that is named as `data_directory` is accepted, and loses its manifest | reproduced | `review-slips-2.md` |
| One correct node with an old vote on complaints, and f hostile ones, can record a handover as a replacement (R5) | reported by its reviewer | |
| Imports still pay three forms of pacs message without `InstgAgt`, a contradicting `Account Name`, and contradicting prose | reproduced | `review-client-5.md` |
| Imports refuse `Creditor Name=3` where 3 is a member id, and over 400,000 distinct beneficiary names | regressions | `review-client-5.md` |
| A hostile entry node's 0.8 s adds to a stall in the cooldown: 4.8 s, and 6.5 s with four primaries | simulated | `review-late-proposals.md` |
| `no_quorum` lasted 5.12 s after a full restart | one run, not traced | `separate-machines.md` |

The import's lists of forbidden words in notes, titles and envelopes grew with every review, and each growth refused some ordinary files. That
does not converge. Columns and XML elements have allowlists, and had far fewer findings.

## Seeds

Seeds 200000 to 299999 ran on commit 08723bb, in 25 ranges of 4,000 on 8 cores each. Twenty ranges finished. Those from 204000, 232000, 252000, 284000
and 292000 were ended after 480 s; whether their machines were slow or a seed hangs is unknown.

| failure of `CorrectMessages` | seeds |
|---|---|
| a node blames a correct peer for an invalid proposal | 211731, 214100, 222227, 226817, 231653, 261767, 269361, 272871, 277614, 291436; in unfinished ranges 252416, 252947, 295976 |
| a statement's sequence number is reused | 257213 |

Only 231653 was replayed. The blame comes 32 ms after the node's second change of keys, so a proposal under the revoked key was probably in transit. That is not confirmed.

## Timing on one host

Scenarios at 40,000 requests/s ran on 20 cores while builds and tests used the other 12. That was a mistake: latency grew before any attack began, and
five of nine `replace-*` and `wait-*` files missed a limit, with waits of up to 9.5 s. They show nothing about the code either way, and the set has not run
on a quiet host. Raising the process priority did not help, because the kernel groups each terminal's processes. A fresh 32-core machine was no better:
its processors waited about as long as they ran, and the reference p99 was 7.1 to 17.9 s for 96ac404 and 0.4 to 4.3 s for 4a9512c, three runs each.

In a calmer period, with data in memory and one run each, 015fd1f against 96ac404:

| | p50, ms | p99, ms | cores | MiB per node |
|---|---|---|---|---|
| reference, 15 s | 221 against 226 | 271 against 261 | 12.3 against 12.5 | 209 against 131 |
| 348,000/s in requests of 100 | 65 against 42 | 129 against 63 | 16.2 against 14.5 | 315 against 248 |

`flooding_peer_is_throttled_by_its_cpu_budget` failed in four runs on an overloaded host, and passes otherwise. It needs a third of a core to reach its limit.

Two node tests failed once on an idle host, and passed 12 of 12 times afterwards. By reading, each had a race in its setup, and now waits for its precondition.
One copied a snapshot into place before its checkpoint's certificate was on disk, which a start refuses by design. The other probably restarted the nodes before
all had pruned, so that the history came back and the search rightly succeeded.
