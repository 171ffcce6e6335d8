# Repairing pages from a peer

**Problem.** A damaged page of the id log was repaired by executing the log again from block 1. That takes longer with every
day of history, and is impossible once all nodes prune. It was bearable because such a page expires within two id windows.
A page of the permanent log never does, so on a pruning cluster each bad sector would stay until a lookup met it and stopped
the node. The same gap kept a file that was deleted just before a crash from coming back.

**Options.**

| option | verdict |
|---|---|
| Keep the second execution alone | No repair if all nodes prune, which the retention rule now allows |
| Two local copies of the permanent log | Twice the space, and both are on one device |
| Accept a page that f+1 peers send alike | Needs no scratch file, but rests on the peers' keys, where a digest rests on nothing but the node's own state |
| A hash tree over the pages in the state hash | One page could be proved alone, but it changes the ledger's rules for a rare event |
| **Fetch the damaged pages, and check the digest of the whole generation** | chosen |

**Design.** Pages are a function of the blocks, so they are equal on all correct nodes, and the checkpoint has each generation's
digest. Fetched pages go to a scratch file, never to the live one: a forged page with a fresh checksum would be read as a wrong
record before the digest could refute it. If the digest fails and own pages were used, one of those may be the wrong one, so the
whole generation is fetched once more.

**What the first design missed.**
- Peers checkpoint at other heights, so none may have written the newest pages, for hours on an idle cluster. Serving them from the
  executor's memory would put a lock on its path. A request that cannot be served now causes a checkpoint, at most once a minute.
- Copying the intact ranges first would write up to 1 GiB per peer that turns out to lack the pages. They are copied last.
- A file that another node's copy has overwritten has valid pages under another salt. The scrub took it for intact, though the
  executor could not read it. A changed salt is now damage.
- The second execution ran to its end after the pages were repaired. It now stops once nothing needs it, and removes its runs.
- A lookup that met a damaged page stopped a pruning node. It now waits, as a start does.

**What a test on real nodes then found**, with damage on all four nodes of a pruning cluster, and every page intact on two or three:
- A node served only the files of a checkpoint that it had opened, so nodes that all waited supplied nothing. It now serves every page
  with a right checksum from the named file. It need not trust them, since the receiver's digest decides.
- The unit was 1 MiB from a single peer, so one flipped bit on each node left no supplier. Each page now comes from the first peer
  that has it. The digest cannot say which peer lied, so a refuted attempt rotates the peers, and a failed round shuffles them.
- The status named block 1 as unavailable and advised a restore, which costs the journal. It now reports `damaged_id_log`.
- By reading: a requested checkpoint waited for the next block, which never comes if the waiting nodes stall the ledger. An idle executor now looks every 2 s.

**Left.** A node that has block 1 still executes its log again if a start or a lookup finds the damage before the scrub does. That
needs no peer, but is slow on a large ledger. A node without block 1 builds the log's index again after such a repair.
