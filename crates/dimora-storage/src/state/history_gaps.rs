//! Bounds the entries that a history lacks, and finds those of format 2, which recorded no loss.
//!
//! Pruning drops whole runs, oldest first, and a run holds the chunks that were completed in one range
//! of blocks. Anything else that is absent was dropped by a merge after damage.

use dimora_types::{BankId, Currency, Height};

use super::history::History;
use super::history_chunk::{CHUNK_ENTRY_COUNT, ChunkEntry, decode_chunk};
use super::history_store::HistoryStore;
use crate::error::{Result, catch_damage};
use crate::index::Lookup;

impl History {
    /// Records the loss of any absent entries up to `unchecked_height`, and resets that unless a run has a read
    /// error. Returns true if the loss reaches the log's `first_height`, and so must be made durable.
    pub(super) fn check_absent_entries(&mut self, first_height: Height) -> Result<bool> {
        if self.unchecked_height == 0 {
            return Ok(false);
        }
        let height = match catch_damage(self.bound_absent_entries())? {
            Err(error) if error.is_unreadable() => {
                self.record_damage(&error, 0);
                return Ok(false);
            }
            result => result.unwrap_or(Height::MAX),
        };
        let unchecked_height = std::mem::take(&mut self.unchecked_height);
        self.record_loss(height.min(unchecked_height));
        Ok(self.lost_height >= first_height)
    }

    /// Returns a height that no entry of an absent chunk exceeds, or `Height::MAX` if there is a hole.
    fn bound_absent_entries(&self) -> Result<Height> {
        let (mut stored_count, mut first_completed_height, mut absent_height) = (0, Height::MAX, 0);
        for (bank, tails) in (0..).map(BankId).zip(&self.tails) {
            for tail in tails {
                let start_lookup = |number| self.start_chunk_lookup(bank, tail.currency, number);
                let Some(first_number) = find_first_chunk(tail.entry_count, start_lookup)? else {
                    return Ok(Height::MAX);
                };
                stored_count += tail.entry_count / CHUNK_ENTRY_COUNT - first_number;
                let entries = read_entries(start_lookup(first_number))?;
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
}

/// Returns a height that no entry exceeds which a merge has dropped from the start of the account's history.
/// That cannot be told from pruning if the damaged bucket held nothing but oldest chunks.
pub(crate) fn bound_dropped_entries(
    history: &HistoryStore,
    bank: BankId,
    currency: Currency,
) -> Result<Height> {
    let entry_count = history.lock_entries().get_entry_count(bank, currency);
    let start_lookup = |number| {
        history
            .lock_entries()
            .start_chunk_lookup(bank, currency, number)
    };
    let number = find_first_chunk(entry_count, start_lookup)?;
    let entries = number.map_or(Ok(Vec::new()), |it| read_entries(start_lookup(it)))?;
    // The loss of a missing entry is recorded.
    let oldest_height = (entries.first()).map_or(Height::MAX, |it| it.get_height().unwrap_or(0));
    let runs = history.lock_entries().list_runs();
    let merged_runs = runs
        .iter()
        .map(|run| run.descriptor)
        .filter(|it| it.tier > 0);
    let merged_height = merged_runs.map(|it| it.retain_until).max();
    Ok(oldest_height.min(merged_height.unwrap_or(0)))
}

/// Returns the height of a stored entry of the account from `index` on, which follows a hole or is the one
/// at `index`. Returns `None` if the search finds none.
pub(crate) fn find_stored_height(
    history: &HistoryStore,
    bank: BankId,
    currency: Currency,
    index: u64,
) -> Result<Option<Height>> {
    let entry_count = history.lock_entries().get_entry_count(bank, currency);
    let (mut first_number, mut end_number) = (
        index / CHUNK_ENTRY_COUNT,
        entry_count.div_ceil(CHUNK_ENTRY_COUNT),
    );
    let mut stored_height = None;
    while first_number < end_number {
        let number = first_number.midpoint(end_number);
        let lookup = history
            .lock_entries()
            .start_chunk_lookup(bank, currency, number);
        let entries = match read_entries(lookup) {
            Err(error) if error.is_damage() && !error.is_unreadable() => Vec::new(),
            result => result?,
        };
        let skipped_count = index.saturating_sub(number * CHUNK_ENTRY_COUNT) as usize;
        match (entries.iter().skip(skipped_count)).find_map(ChunkEntry::get_height) {
            Some(height) => (end_number, stored_height) = (number, Some(height)),
            None => first_number = number + 1,
        }
    }
    Ok(stored_height)
}

/// Returns no entry if the chunk is absent.
fn read_entries(lookup: Lookup) -> Result<Vec<ChunkEntry>> {
    let chunk = decode_chunk(&lookup.read_value()?.unwrap_or_default());
    Ok(chunk.unwrap_or_default().entries)
}

/// Returns the number of an account's oldest stored chunk, or `None` if the search meets a hole.
fn find_first_chunk(entry_count: u64, start_lookup: impl Fn(u64) -> Lookup) -> Result<Option<u64>> {
    let is_stored = |number| start_lookup(number).read_value().map(|it| it.is_some());
    let (mut first_number, mut end_number) = (0, entry_count / CHUNK_ENTRY_COUNT);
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
