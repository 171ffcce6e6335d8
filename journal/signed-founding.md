# The operators sign the founding

## Problem

Three of four nodes that were reinstalled while the fourth was down started a second ledger, and one account of
1,000,000.00 settled 600,000.00 twice. `bugs/second-ledger.md` has the earlier guards: a marker file, which a reinstall
loses, and a date in the cluster file, which left 30 days open. A reinstall has exactly the inputs of the founding, so
the founding needs one more input. `founding-hook.md` covers the core's side.

## What that input is

| option | result |
|---|---|
| a flag such as `node init --new-ledger` | a reinstall by the same steps repeats it |
| a signed statement "found this cluster", with or without a deadline | it can be replayed, until the deadline |
| a nonce that is stored in the data directory | a restart during the round would be free, but an image of the waiting machines and the old signatures found again |
| **m operators sign 2f+1 nonces that exist only in the processes' memory** | chosen |

The price of the last looked like "any restart during the round needs new signatures", which is hard on operators who
carry a file between offline machines for days. It is lower: an unlisted node joins once f+1 peers have voted, so the
round survives while f+1 listed nodes keep their nonce. For the same reason f listed nodes with false nonces cannot
stop it. `submit` delivers nothing to fewer than f+1, which would hold a permission that starts no ledger now.

## A node that claims a ledger

| the command goes on unless | result |
|---|---|
| f+1 nodes claim one | three reinstalled nodes beside the one true copy are founded |
| a node proves one | a node that has lost its data has no proof, and that is the case of an unmounted disk |
| **any node claims one** | chosen. A hostile node can delay a founding until the operator passes `--ignore-node`, for at most f nodes |

The nodes check too: one that knows a block or an update takes no founding, and one that a peer remembers recovers.

## Smaller decisions

- **The marker `node.started` stays**, though the plan was to replace it. Without it, three failed mounts make `status`
  say "not founded", which invites the signatures. With it the nodes report lost data, and the commands refuse.
- **Only the genesis operators count.** Other operators come from a command, and its update rules out a founding. So
  replaced keys found nothing on a node that is installed from a current cluster file.
- **The nonce travels as a `Problem`,** so the status keeps its encoding, and the page and the alert show the wait.
- The cluster file's nonce is random again. Those with a date stay what they were, so no cluster id changes.

## What remains

The operators can still sign for a cluster that has run, if no node that knows of it answers. A snapshot of the
machines' memory keeps the nonces. Images of 2f+1 disks from after their first vote are old disks like any others.

## Measurements

An optimized test build on 4 cores of a busy host, three runs each.

| | 4 nodes | 13 nodes |
|---|---|---|
| `cluster found` with all nodes waiting, until 2f+1 hold a block | 254 to 266 ms | 300 to 366 ms |
| `local start` of a new cluster | 1.44 to 1.54 s | 1.86 to 1.93 s |
| the same with the release build of 2d7b256, alternately | 0.72 to 0.78 s | 1.08 to 1.47 s |

With 9 of 13 nodes the command first took 11.2 s, because drafting and delivering each waited 5 s for the absent ones.
It now waits once.
