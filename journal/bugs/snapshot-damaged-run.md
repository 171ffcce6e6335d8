# A first snapshot copied a damaged history run

**Found by** a model, testing the operator's tools (area `operator`).

**How it showed.** The command exited with 0 without a warning, and `verify ledger` rejected the snapshot.

**Cause.** The result of the run's check was used only if there was an earlier backup.

**Fix.** A damaged run is left out and recorded as a loss, and the command warns.

**Cost.** None.

**Test.** `backup::a_damaged_history_never_replaces_that_of_an_earlier_snapshot`.
