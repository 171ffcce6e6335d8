# The thresholds of evidence followed the watchdog's limits

- **Found by:** a model that read the code for whatever can change a block's result.
- **Symptom:** None yet. Tuning a rule would have changed which evidence old blocks record, and which released files verify.
- **Cause:** Execution and `verify evidence` computed their thresholds from the constants of the running release.
- **Fix:** `Thresholds` holds them as literals. The ledger selects them by the block's rule version, and a file by its format. No value has changed.
- **Test:** `thresholds::tests::no_rule_fires_below_its_current_threshold`, and the pinned hashes of the fixtures.
