# Components that own their state

## Problem

`Replica` had 38 fields, and any of its 216 methods in 35 files could change any of them. The recovery and the group
commit both wrote the sequence number, the view change called the watchdog in the middle of a handler, and the fetchers
kept their state in the table of peers. No part could be built without the rest, so the core had 41 unit tests. The next
changes (no request on the core's thread, fewer votes, a new catch-up) each needed a boundary that did not exist.

## Options

| option | verdict |
|---|---|
| take the components of 28f8c56 | they lack over 40 later fixes, and have an open stall. A mutable context of 13 fields goes everywhere, and its notice queue is flushed by hand in eight places |
| pass each component a mutable view of the others | the same object under another name |
| layers: a component calls those below it, and returns notices for those above | chosen |

The order of the layers came from listing every call between the parts. Few went upward, such as a commit
to the execution or an entered view to the watchdog. They became the notices. The disk's timing is read by almost everything, so
`GroupCommitter` is the lowest layer, and is told what work is pending. Signing needs the lanes and the instances, so it is a separate
type above them.

Two steps could not be deferred without a visible change, since they ran in the middle of a handler: the announcement of a new
view, and the order of the replacement's journal records. We could have split each such handler into a check and an
adoption with the replica in between, but that puts protocol logic back into the replica. Instead the first commit made that
change alone, on the old structure. It alters 128 of 300 fingerprints. All scripted tests passed on it.

## The timer table

28f8c56 lets every periodic timer wake the driver. Here only the tick and the group commit do, and the other six are
checked when the core runs anyway, as they were. That adds no wakeup and keeps the behaviour. The timeouts of single
subjects (a fetch, a view change, a complaint, a height) stay with their subjects. They are not in the table, and their
durations are still separate constants: merging those changes behaviour, and belongs with the new catch-up and watchdog.

## How the behaviour was shown to be the same

The old fingerprint hashed only the times of the steps. It now covers every message, write and event, and each status once a second.

| comparison | result |
|---|---|
| seeds 0 to 299, after each of the 13 commits that move a part | identical |
| the 775 simulations of the 262 scripted tests, before the first and after the last of them | identical |
| seeds 0 to 299, before and after the two commits on cost below | identical |

One difference is known that no run reaches: a probe response with several master locks is judged after all are offered, not after each.

## Cost

Instructions inside the core's entry points, by callgrind, on a release build of the simulator. Every column executes the
same steps, with the same fingerprint. The counts include signing. In the simulator a signed message counts as verified
for all its receivers, so a real node adds signature checks, which no column changes.

| run | before | components | without empty notices and unneeded deadlines | keys checked only for a new quorum |
|---|---|---|---|---|
| 13 nodes, 2,000 requests/s, 3 s | 18,600 M | 19,046 M | 18,890 M | 8,841 M |
| 4 nodes, the same load | 1,947 M | 1,993 M | 1,975 M | 1,310 M |
| 13 nodes, idle, 5 s | 1,608 M | 1,619 M | 1,613 M | 786 M |

We had expected the components to be free, since the deadline is no longer computed twice per poll. They cost 2.4%:
calls with empty notices, deadlines that were computed although other work was waiting, and lost inlining. Fixing the first
two left 1.6%. The profile then showed that 56% of the core's instructions were one hash: every advance asked for each prepare
vote whether its key is current, and `verify_under_current_key` hashes before it looks at its cache. The votes are now
counted first without that check. The hash itself is still computed on the other calls.

Without its test files the crate grew from 10,900 to 14,100 lines, mostly through parameter lists. That is the price of signatures
that show what each method reads and changes.
