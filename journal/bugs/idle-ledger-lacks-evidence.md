# A view that lacked evidence just after an upgrade

**Symptom.** A tester saw one ended view without evidence just after an upgrade, and saw the evidence in a rerun.
No log or data directory of that run was kept. A lost record would break R5.

**Attempts to repeat it.** None lost a record.

| attempt | runs |
|---|---|
| upgrades of the fixture of format 2 | 36, in none of which a view ended |
| handovers during staggered restarts of 2d7b256 | 60 |
| simulated upgrades | 400 |
| simulated upgrades with an unprepared proposal of rule version 1, 2 or 3, and starts up to 0.2, 2 or 6 s apart | 300. Every ended view had its record less than 1 s after the first view change |

**A wrong guess.** A handover or resignation with fewer than 2f+1 endorsements is recorded only after 10 s of running
time, and only blocks advance that time. We suspected that an idle ledger would never write the record, and planned to
make the core seal empty batches while a tally waits. The core does so already: an idle cluster orders an empty batch
about once a second (I5). With four nodes, one down, one that only follows the votes and no load, the record appears
10.6 s after the handover. Nothing was changed. Test: `idle_ledger_records_a_handover_with_only_f_plus_1_endorsements`.

**What can explain the sighting.** Both causes come from reading the code. Neither is confirmed as the one that was seen.

1. The record was late, not lost. While nodes restart for an upgrade, one is often absent or only follows the votes, so
   the record takes the 10 s above, or 35 s for `unconfirmed`. A check just after the view change finds nothing.
2. The old program lost it. 96ac404 and b6509b0 journal neither the complaints of a vote nor the endorsed evidence
   (`crash-loses-evidence.md`). If their primary is stopped first, and the others between their vote and the record,
   no disk holds the evidence. The programs from 2d7b256 on journal both.
