# An outage that passed every probe cost a pruning node its history

**Found by** a model, by reading. A test then showed it: 1,197 entries were gone after one start in such an outage.

**Cause.** Three steps took a read error for final. A start renamed a run whose header it could not read, an evidence file, and all runs
if it could not read `history`. A merge dropped the unreadable entries and deleted its inputs. A node that prunes rebuilds none of that unless a peer has every block.

**Fix.** A read error is now a kind of damage of its own, and causes no such step. The run stays open under the salt that the checkpoint lists, the evidence file stays for the
next start, and the merge is abandoned. If the node has pruned and cannot read `history`, it refuses the start, as for the journal. Wrong bytes are handled as before.

A model that tested it on real nodes found that such an error still ended a feed as pruned. The page is now refused as not ready.
It also found that the refused start needed the marker of pruning, which b6509b0 does not write. A log without block 1 now suffices.

**Not chosen.** A fourth probe: three were each broken by another cache.

**Cost.** An unreadable run is not merged while the error lasts, which leaves up to seven more runs per tier.
Lasting bad sectors in both copies of `history` need a manual step on a pruning node.

**Tests.** `device_errors::*_in_an_outage_that_passes_every_probe_*`, `random_partial_outages_cost_a_pruning_node_no_history`, `a_lasting_bad_sector_in_one_run_*` and `a_page_with_a_read_error_*`.
The error still counted as a loss after this fix: see `read-error-as-loss.md`.
