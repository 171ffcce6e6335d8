//! Compares the history that the store holds with what it should hold, and with what it can still get.

use std::ops::Range;

use dimora_types::Height;

use super::Reader;
use crate::coverage::Coverage;
use crate::height_ranges::HeightRanges;

impl Reader {
    /// It reads no file, so it knows only of the damage that a read or the scrub has found.
    pub fn get_coverage(&self) -> Coverage {
        // The records are durable before the checkpoint, so its height is read first.
        let derived_height = self.state.checkpoint.get_height() + 1;
        let end_height = self.get_last_height() + 1;
        let mut outcomes = self.outcomes.list_stored_ranges();
        outcomes.insert(derived_height..end_height);
        let first_entry_height = self.state.history.lock_entries().get_first_intact_height();
        // Pruning removes a block before its history, so the blocks are read last.
        let retained = self.log.list_retained_ranges(end_height);
        Coverage {
            end_height,
            blocks: retained.subtract(&self.state.damage.list_blocks()),
            entries: (first_entry_height..end_height).into(),
            outcomes,
        }
    }

    /// Returns the blocks after the last gap whose outcomes are missing.
    pub(crate) fn list_missing_outcomes(&self) -> HeightRanges {
        let coverage = self.get_coverage();
        let heights = self.get_contiguous_first_height()..coverage.end_height;
        HeightRanges::from(heights).subtract(&coverage.outcomes)
    }

    /// Returns true while entries, outcomes or evidence are missing, which only execution or the peers can supply.
    pub(crate) fn lacks_derived_history(&self) -> bool {
        self.is_history_incomplete()
            || self.state.history.evidence().is_incomplete()
            || !self.list_missing_outcomes().is_empty()
    }

    /// Returns the oldest block that the node must hold. A node that keeps its history is excused from the blocks
    /// that it and all peers have pruned.
    fn get_required_height(&self) -> Height {
        let retention = &self.state.retention;
        let is_excused = retention.has_pruned() && self.have_peers_pruned();
        match retention.keeps_history() && !is_excused || self.needs_unreleased_blocks() {
            true => 1,
            false => self.get_first_height(),
        }
    }

    /// Returns true while the node lacks a block that it must hold, an entry or an outcome of one, or evidence.
    pub fn lacks_history(&self) -> bool {
        let required_height = match self.get_required_height() {
            height if self.needs_unreleased_blocks() => height,
            height => height.max(self.state.retention.get_released_loss_height() + 1),
        };
        self.get_coverage().get_first_complete_height() > required_height
            || self.state.history.evidence().is_incomplete()
    }

    /// Like [`Self::lacks_history`], without what it can derive from its own log, and what no peer can supply any more. Such a node protects none of
    /// the history that it lacks, and depends on the others' disks for it.
    pub fn is_refilling(&self) -> bool {
        let coverage = self.get_coverage();
        let retention = &self.state.retention;
        let first_block_height = coverage.blocks.find_suffix_start(coverage.end_height);
        if first_block_height == 1 && !self.state.damage.has_rebuild_diverged() {
            return false;
        }
        let awaits_blocks = first_block_height > self.get_required_height()
            && !self.have_peers_pruned_below(first_block_height)
            && !retention.leaves_blocks_to_peers();
        let can_rebuild = self.can_rebuild_history();
        let available_height = match can_rebuild {
            true => first_block_height,
            false => first_block_height.max(retention.get_max_unavailable_height() + 1),
        };
        awaits_blocks
            || coverage.get_first_complete_height() > available_height
            || can_rebuild && self.state.history.evidence().is_incomplete()
    }

    /// Returns true if the outcomes of one of `heights` are missing, and no peer can supply them or their block.
    pub fn has_lost_outcomes(&self, heights: Range<Height>) -> bool {
        let first_height = self.get_contiguous_first_height();
        let end_height = match self.have_peers_pruned_below(first_height) {
            true => first_height,
            false => 0,
        };
        let end_height = end_height.max(self.state.retention.get_max_unavailable_height() + 1);
        let unavailable = HeightRanges::from(heights.start..heights.end.min(end_height));
        let missing = unavailable.subtract(&self.get_coverage().outcomes);
        !missing.is_empty() && !self.can_rebuild_history()
    }

    /// Returns true if the node can derive its history from its own log.
    pub(crate) fn can_replay_log(&self) -> bool {
        self.log.is_replayable() && !self.state.damage.has_rebuild_diverged()
    }

    /// Returns true unless neither this node nor any peer is known to hold every block, or a rebuild has diverged.
    fn can_rebuild_history(&self) -> bool {
        let oldest_peer_height = self.state.retention.get_oldest_peer_height();
        (self.log.is_replayable() || oldest_peer_height.is_none_or(|height| height <= 1))
            && !self.state.damage.has_rebuild_diverged()
    }
}
