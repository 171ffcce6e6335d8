# Reports from a data directory failed while its node pruned

**Found by** a model that tested the clearing house's tools on real processes.

**How it showed.** `ledger positions`, `transfers` and `commands` with `--data` exited with 1 in 32 of 475 runs under load, because a segment was gone.

**Cause.** They listed the segments and opened them later. `verify ledger` had been given the fix for that (`verify-races.md`), and they had not.

**Fix.** They keep the oldest 128 segments open, and start again if one goes before that.

**Cost.** Up to 128 more open files.

**Tests.** `ledger_copy::copy_stays_readable_while_its_node_prunes` in `dimora-storage`.
