//! Tells what is pruned from what is lost, and bounds the blocks of both.

use std::ops::Range;

use dimora_types::{BankId, Currency, Height};

use super::Reader;
use crate::error::Result;
use crate::state::{
    CHUNK_ENTRY_COUNT, ChunkEntry, bound_dropped_entries, decode_chunk, find_stored_height,
};

impl Reader {
    /// Takes the oldest block that any peer claims to hold, or `None` if too few have said.
    pub fn set_oldest_peer_height(&self, height: Option<Height>) {
        self.state.retention.set_oldest_peer_height(height);
    }

    /// Returns the oldest block after all that are pruned: the end of the last gap that no peer can fill, or else
    /// [`Self::get_first_height`].
    pub fn get_first_retained_height(&self) -> Height {
        let last_gap = self.list_permanent_gaps().pop();
        last_gap.map_or_else(|| self.get_first_height(), |gap| gap.end)
    }

    /// Returns true if this node or all of its peers have pruned the blocks before
    /// [`Self::get_first_retained_height`]. Otherwise it lacks them only until a peer or its archive supplies them.
    pub fn has_pruned(&self) -> bool {
        self.has_pruned_first_blocks() || !self.list_permanent_gaps().is_empty()
    }

    /// Returns true if the node lacks block `height` for good, because it or all of its peers have pruned it.
    pub fn is_block_pruned(&self, height: Height) -> bool {
        height < self.get_first_height() && self.has_pruned()
            || (self.list_permanent_gaps().iter()).any(|gap| gap.contains(&height))
    }

    /// Returns the gaps from a snapshot whose blocks all peers have pruned, and that the archive cannot fill.
    fn list_permanent_gaps(&self) -> Vec<Range<Height>> {
        let mut gaps = self.log.list_gaps();
        gaps.retain(|gap| {
            self.have_peers_pruned_below(gap.end)
                && self.log.list_unchecked_segments(0..gap.end).is_empty()
        });
        gaps
    }

    fn has_pruned_first_blocks(&self) -> bool {
        let first_height = self.get_first_height();
        let is_archived = !self.log.list_unchecked_segments(0..first_height).is_empty();
        let has_marker = self.state.retention.has_pruned();
        first_height > 1 && (has_marker || !is_archived && self.have_peers_pruned())
    }

    /// Returns true while a node that prunes must fetch blocks before [`Self::get_first_height`], because
    /// the retention rule has not released them and a peer may hold them.
    pub fn needs_unreleased_blocks(&self) -> bool {
        self.state.retention.lacks_unreleased_blocks() && !self.have_peers_pruned()
    }

    /// Returns true if no peer could supply a block before [`Self::get_first_height`].
    pub(super) fn have_peers_pruned(&self) -> bool {
        self.have_peers_pruned_below(self.get_first_height())
    }

    pub(crate) fn have_peers_pruned_below(&self, end_height: Height) -> bool {
        let is_gone = |height: Height| height > 1 && height.saturating_add(1) >= end_height;
        self.state
            .retention
            .get_oldest_peer_height()
            .is_some_and(is_gone)
    }

    /// Returns true if the unavailable page that starts at `sequence` needs pruned blocks: its own, or
    /// those from which its lost entries could be rebuilt, if every peer has pruned them too.
    pub fn is_page_pruned(&self, bank: BankId, currency: Currency, sequence: u64) -> Result<bool> {
        // Pruning takes the oldest entries first.
        Ok(self.precedes_history(bank, currency, sequence)?
            || self.has_lost_history() && self.is_rebuild_impossible())
    }

    /// The same for a header that [`Self::read_header`] lacks.
    pub fn is_header_pruned(&self, height: Height) -> bool {
        self.is_block_pruned(height) || self.is_rebuild_impossible()
    }

    fn is_rebuild_impossible(&self) -> bool {
        let oldest_peer_height = self.state.retention.get_oldest_peer_height();
        self.has_pruned() && oldest_peer_height.is_some_and(|height| height > 1)
    }

    /// If the account's entry `sequence`, which exists, counts as pruned, returns a block of the log that is
    /// not older. That is the first one unless format 2 may have lost the entry. An entry that
    /// damage has made unreadable does not count.
    pub fn bound_pruned_entry(
        &self,
        bank: BankId,
        currency: Currency,
        sequence: u64,
    ) -> Result<Option<Height>> {
        if !self.precedes_history(bank, currency, sequence)? {
            return Ok(None);
        }
        let mut low = self.get_first_retained_height();
        if self.log.is_after_format_2(low)? {
            return Ok(Some(low));
        }
        let bound = bound_dropped_entries(&self.state.history, bank, currency);
        let Some(mut high) = self.record_damage(bound)? else {
            return Ok(None);
        };
        while low < high {
            let height = low.midpoint(high);
            match self.log.is_after_format_2(height)? {
                true => high = height,
                false => low = height + 1,
            }
        }
        Ok(Some(low))
    }

    /// Returns a block that is not older than the account's entry `sequence`, which
    /// [`Self::read_history`] has found unavailable: that of a later entry, or else the last one of the loss.
    pub fn bound_lost_entry(
        &self,
        bank: BankId,
        currency: Currency,
        sequence: u64,
    ) -> Result<Option<Height>> {
        let result = find_stored_height(
            &self.state.history,
            bank,
            currency,
            sequence.saturating_sub(1),
        );
        let first_height = self.get_first_retained_height();
        let height = match self.record_damage(result)? {
            Some(None)
                if self.has_lost_history() && self.log.is_after_format_2(first_height)? =>
            {
                Some(self.state.history.lock_entries().get_max_lost_height())
            }
            height => height.flatten(),
        };
        Ok(height.map(|height| height.max(first_height)))
    }

    /// Returns true if the entry belongs to a pruned block, or is absent without a recorded loss.
    fn precedes_history(&self, bank: BankId, currency: Currency, sequence: u64) -> Result<bool> {
        if !self.has_pruned() {
            return Ok(false);
        }
        let index = sequence.saturating_sub(1);
        let lookup = {
            let history = &mut self.state.history.lock_entries();
            history.apply_queue();
            if index >= history.get_entry_count(bank, currency) {
                return Ok(false);
            }
            history.start_chunk_lookup(bank, currency, index / CHUNK_ENTRY_COUNT)
        };
        let Some(bytes) = self.record_damage(lookup.read_value())? else {
            return Ok(false);
        };
        let chunk = bytes.and_then(|bytes| decode_chunk(&bytes).ok());
        let entries = chunk.unwrap_or_default().entries;
        let entry = entries.get((index % CHUNK_ENTRY_COUNT) as usize);
        Ok(match entry.and_then(ChunkEntry::get_height) {
            Some(height) => height < self.get_first_retained_height(),
            None => !self.has_lost_history(),
        })
    }
}
