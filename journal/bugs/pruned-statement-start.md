# A pruned statement named a start that did not work

**Found by** a model that tested the `clients` area on real processes.

**Symptom.** The error said that the lowest usable `after` is 19, and 40 entries were in pruned blocks.

**Cause.** An acceptance stays readable after its block is pruned, and the binary search took the first readable entry for the end of the pruned ones.

**Fix.** The client searches for the time of the oldest stored block, which is monotonic, and from there bisects ranges for the last unreadable entry.

**Rejected** (argued). Refusing every entry of a pruned block would hide data that the nodes still have.

**Test.** `pruning_error_names_the_last_pruned_entry_although_earlier_ones_are_readable`.

**Cost.** A refused statement takes a second search; that time was not measured.
