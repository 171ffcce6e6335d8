//! Finds the entries that a history of format 2 lacks, since that format recorded no loss.
//!
//! Pruning drops whole runs, oldest first, and a run holds the chunks that were completed in one range
//! of blocks. Anything else that is absent was dropped by a merge after damage.

use dimora_types::{BankId, Height};

use super::History;
use super::history_chunk::{AccountTail, CHUNK_ENTRY_COUNT, ChunkEntry, decode_chunk};
use crate::error::Result;

impl History {
    /// Returns a height that no entry of an absent chunk exceeds, or `Height::MAX` if there is a hole.
    pub(super) fn bound_absent_entries(&self) -> Result<Height> {
        let (mut stored_count, mut first_completed_height, mut absent_height) = (0, Height::MAX, 0);
        for (bank, tails) in (0..).map(BankId).zip(&self.tails) {
            for tail in tails {
                let Some(first_number) = self.find_first_chunk(bank, tail)? else {
                    return Ok(Height::MAX);
                };
                stored_count += tail.entry_count / CHUNK_ENTRY_COUNT - first_number;
                let lookup = self.start_chunk_lookup(bank, tail.currency, first_number);
                let chunk = decode_chunk(&lookup.read_value()?.unwrap_or_default());
                let entries = chunk.unwrap_or_default().entries;
                let get_height = |index: u64| {
                    let entry = entries.get(index as usize);
                    entry
                        .and_then(ChunkEntry::get_height)
                        .unwrap_or(Height::MAX)
                };
                first_completed_height =
                    first_completed_height.min(get_height(CHUNK_ENTRY_COUNT - 1));
                if first_number > 0 {
                    absent_height = absent_height.max(get_height(0));
                }
            }
        }
        if stored_count != self.index.count_entries() {
            return Ok(Height::MAX);
        }
        Ok(absent_height.min(first_completed_height.saturating_sub(1)))
    }

    /// Returns the number of the account's oldest stored chunk, or `None` if the search meets a hole.
    fn find_first_chunk(&self, bank: BankId, tail: &AccountTail) -> Result<Option<u64>> {
        let is_stored = |number| -> Result<bool> {
            let lookup = self.start_chunk_lookup(bank, tail.currency, number);
            Ok(lookup.read_value()?.is_some())
        };
        let (mut first_number, mut end_number) = (0, tail.entry_count / CHUNK_ENTRY_COUNT);
        while first_number < end_number {
            let number = first_number.midpoint(end_number);
            match is_stored(number)? {
                true => end_number = number,
                false => first_number = number + 1,
            }
        }
        for number in (1..).map_while(|power| first_number.checked_sub(1 << power)) {
            if is_stored(number)? {
                return Ok(None);
            }
        }
        Ok(Some(first_number))
    }
}
