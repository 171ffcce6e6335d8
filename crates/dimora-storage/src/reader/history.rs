//! Reads of the account history and of the evidence.

use dimora_types::{
    Direction, Evidence, Height, HistoryRange, MAX_PAGE_ENTRY_COUNT, Timestamp, View,
};

use super::{HistoryPage, Reader};
use crate::error::{Result, StorageError};
use crate::state::{CHUNK_ENTRY_COUNT, EntryResolver, decode_chunk};

impl Reader {
    /// Returns the time by which a search orders block `height`, whose header has `time`.
    pub fn correct_time(&self, height: Height, time: Timestamp) -> Timestamp {
        self.state.history.correct_time(height, time)
    }

    /// Returns the evidence of up to `limit` views from `first_view`, skipping damaged files.
    pub fn read_evidence(&self, first_view: View, limit: usize) -> Result<Vec<Evidence>> {
        let store = self.state.history.evidence();
        let mut items = Vec::new();
        for view in store.list_views(first_view, limit) {
            match self.record_damage(store.load_evidence(view))? {
                Some(evidence) => items.push(evidence),
                None => _ = store.record_missing_view(view),
            }
        }
        Ok(items)
    }

    /// Returns exactly the entries of `range`, limited to the first [`MAX_PAGE_ENTRY_COUNT`].
    pub fn read_history(&self, range: &HistoryRange) -> Result<HistoryPage> {
        self.read_history_prefix(range, |_| false)
    }

    /// Like [`Self::read_history`], but calls `should_stop` with the number of entries so far before it reads
    /// a request, and returns those if that is true. So a prefix never ends within the entries of one request.
    pub fn read_history_prefix(
        &self,
        range: &HistoryRange,
        should_stop: impl Fn(usize) -> bool,
    ) -> Result<HistoryPage> {
        self.read_selected_history(range, None, should_stop)
    }

    /// Like [`Self::read_history_prefix`]. With a `direction` it omits the other entries, and reads no
    /// request for them.
    pub fn read_selected_history(
        &self,
        range: &HistoryRange,
        direction: Option<Direction>,
        should_stop: impl Fn(usize) -> bool,
    ) -> Result<HistoryPage> {
        let entry_count = u64::from(range.entry_count).min(MAX_PAGE_ENTRY_COUNT as u64);
        let Some(start) = range.first_sequence.checked_sub(1) else {
            return Ok(HistoryPage::NotReady);
        };
        let end = start.saturating_add(entry_count);
        let lookups: Vec<_> = {
            let history = &mut self.state.history.lock_entries();
            history.apply_queue();
            if end > history.get_entry_count(range.bank, range.currency) {
                return Ok(HistoryPage::NotReady);
            }
            let numbers = start / CHUNK_ENTRY_COUNT..end.div_ceil(CHUNK_ENTRY_COUNT);
            numbers
                .map(|n| history.start_chunk_lookup(range.bank, range.currency, n))
                .collect()
        };
        let (mut resolver, mut entries) = (EntryResolver::new(&self.log), Vec::new());
        let mut next_index = start;
        for lookup in lookups {
            let result = lookup.read_value();
            let has_read_error = result.as_ref().is_err_and(StorageError::is_unreadable);
            let chunk = self.record_damage(result)?.flatten();
            if has_read_error {
                return Ok(HistoryPage::NotReady);
            }
            let Some(chunk) = chunk.and_then(|chunk| decode_chunk(&chunk).ok()) else {
                return Ok(HistoryPage::Unavailable);
            };
            let selected = (chunk.entries.iter()).skip((next_index % CHUNK_ENTRY_COUNT) as usize);
            for (index, stored) in (next_index..end).zip(selected) {
                next_index = index + 1;
                if (direction.zip(stored.get_direction()))
                    .is_some_and(|(expected, actual)| expected != actual)
                {
                    continue;
                }
                if resolver.needs_log_read(stored) && should_stop(entries.len()) {
                    return Ok(HistoryPage::Entries(entries));
                }
                let Some(entry) = resolver.resolve_entry(index + 1, stored)? else {
                    return Ok(HistoryPage::Unavailable);
                };
                entries.push(entry);
            }
        }
        Ok(HistoryPage::Entries(entries))
    }
}
