# Silent nodes and one dead link replaced a correct primary (partly fixed)

- **Found by:** a model that worked on commit 28f8c56, and reproduced in the simulator.
- **Symptom:** f hostile nodes fall silent towards the primary and accuse it, and its link to one correct node is down. It was replaced under `lag`.
- **Cause:** It proposed nothing without the median of 2f+1 clocks, although it uses its own clock whenever f others agree.
- **Fix:** Only a primary whose clock lacks that support needs the median.
- **Still open:** After 10 s fewer than 2f peers confirm its keys, so it accepts no lane's certificate and is replaced once. Announcements are unsigned, so a relay cannot confirm a key. Exempting certificates from the lease would undo `batch-vouched-by-a-missed-key.md`.
- **Cost:** None measured.
- **Tests:** `framing::silent_accusers_and_a_link_that_is_dead_for_seconds_replace_no_primary`, and `..._that_stays_dead_...`, which is expected to fail.
