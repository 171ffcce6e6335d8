# An outage that passed the probes stalled pruning nodes for good

**Found by** a model, by reading, after three versions of the probe in `passing-read-errors.md` had been broken.

**How it showed.** btrfs serves small files from its cached metadata, and a write-back cache serves new ones. Together they pass both probes, so an outage counted
as damage. Pruning nodes then set their intact checkpoint aside, and waited for a block 1 that no node had.

It repeated on real nodes, on btrfs over an emulated cache.

**Cause.** An irreversible step rested on a guess.

**Fix.** A node that cannot rebuild its state leaves the files in place, waits on an empty placeholder, and tries them again until block 1 has arrived.
The probe also reads one of the oldest sealed segments, which protects the history.

**Not chosen.** Refusing the start on any read error: a real bad sector would then need a manual step.

**Cost.** While it waits, the node spends up to a tenth of the time on reading its state again.

**Tests.** `device_errors::a_pruning_node_takes_its_state_again_once_it_is_readable` and `an_outage_that_spares_small_files_and_new_ones_is_no_damage`.
