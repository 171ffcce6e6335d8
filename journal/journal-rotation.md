# One sync per group commit, also at a compaction

## Problem

A compaction of the consensus journal took five serial syncs: the log, the new file, and the directory after each of three renames. On a disk with
400 ms syncs that is 2 s without a vote, at least every 10 s.

## Options

| option | serial syncs | what recovery must learn |
|---|---|---|
| two fixed files with a generation number | 1 | which file is newer; whether an invalid one is torn or damaged. If the newer file's header is damaged, the older one looks current, and the log exposes that only if it was written since |
| **append the checkpoint like any commit, and rotate the file behind it** | 1 | one record kind that supersedes the earlier records |

The second was built. The checkpoint and the commit after it go to both the journal and the spare file, and the renames run beside the second one's
syncs. The file named `journal` is whole at every instant, so the rules for torn tails, orphans and damage did not change. Two commits per compaction
have four concurrent syncs instead of two.

A checkpoint can now be an orphan, since it is synced together with its log commit. The core then gets the old records, and the checkpoint as votes that
bind it but are never sent.

The serial path remains for two cases that occur once: the first compaction of a journal of format 1, and the first after lost votes. In the second, damage
to an appended checkpoint would bring back the empty journal without its marker.

## Zeros ahead of the log

Appending changes the file's size and extents, so each sync also commits the file system's journal. Writes of 20 kB with `fdatasync` on ext4, on a busy virtual
disk, 600 per run, three alternating runs:

| | median, ms | mean, ms, with the zeros' own cost |
|---|---|---|
| appended | 0.38 to 0.48 | 0.41 to 0.53 |
| over zeros written 1 MiB ahead | 0.13 to 0.19 | 0.19 to 0.25 |

Filling whole segments in the background was not built: it doubles the bytes written at every load. The zeros follow the commit that extends the file, and
are skipped when commits exceed 128 KiB, where bandwidth matters more than the metadata. They stop at the segment's size limit, so a sealed segment needs
no truncation.

The trap was in the readers of a running node's log. A scan or a copy can see zeros at one offset and, a moment later, a valid commit behind them, which
is the definition of damage. A scan now reads that commit again, and a backup copies only up to the end that a scan has found.

## The pause after a commit

With syncs that are 120 ms slower on all 13 machines, the median was still 1,464 ms against 244, one run each. So the compaction does not set
the median. By the code, acks waited 5 ms after each group commit, a commit of blocks alone started in that pause, and the acks then waited for a whole
further sync. The pause now shrinks to nothing as a commit's duration rises from 5 to 10 ms.

The gain of that change is not measured. The only later run also had the new flow control, and a median of 9,339 ms, so either may have caused that
regression. The rotation too has no run against the five serial syncs.
