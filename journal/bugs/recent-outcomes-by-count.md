# An outcome of 16 KiB counted as one recent outcome

- **Found by:** a model, by reading.
- **Symptom:** None was seen. On a ledger with 1,024 time falls, reads of that list could have made a node keep 4 GiB of recent outcomes (computed).
- **Cause:** The limit weighs the lists of results and of accounts, and the list of time falls came later. Every other outcome has a small fixed size.
- **Fix:** 16 time falls count as one outcome.
- **Cost:** None known, since a list of up to 16 counts as before.
- **Test:** `long_list_of_time_falls_counts_as_several_outcomes` in `dimora-node`.
