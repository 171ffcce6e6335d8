# Stopping the last survivor made a pruned ledger impossible to resume

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The plan refused the only disk: no certificate covered its checkpoint. That followed 4 of 12 crashes under load.
- **Cause:** A stop wrote a checkpoint at the last executed block, in place of the only certified one.
- **Fix:** A node without block 1 writes no final checkpoint unless a certificate covers it. A record proves the checkpoint at its base. For any other one the operators can pass `--trust-checkpoint`, which a crash just after a periodic checkpoint still needs.
- **Cost:** Such a node's next start replays from its earlier checkpoint.
- **Test:** `disasters::pruned_sources::uncertified_checkpoint_*`. The stop itself was checked on running processes only, since no test can make the last reply miss.
