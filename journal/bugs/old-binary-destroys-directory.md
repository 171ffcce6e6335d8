# One start of b6509b0 destroyed an upgraded directory

**Found by** a model that tested the operator's tools, on real nodes.

**How it showed.** The old program took the checkpoint and the log for damaged, deleted the state, cut the log and only then exited. If all owners tried that, the ledger stalled at block 0.

**Cause.** Rule version 3 changed what segments, the checkpoint and the journal can hold, and their format version had stayed at 2.

**Fix.** They have version 3. The first start begins a new segment, whose version b6509b0 checks before it changes a file.

A model that tested it found that this sealed a torn commit, which the scrub then reported as damage. The start now cuts it first.

**Cost.** One short segment. The old program refuses the directory from the first start on, even before a block of rule version 3.

**Test.** `format::a_start_on_format_2_loses_nothing_and_leaves_a_segment_that_format_2_refuses`.
