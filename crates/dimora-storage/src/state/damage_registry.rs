//! What the store knows to be damaged, from the finding until the repair.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use dimora_types::Height;
use parking_lot::Mutex;

use crate::height_ranges::HeightRanges;
use crate::ids::PageFileId;

#[derive(Default)]
pub(crate) struct DamageRegistry {
    finding_count: AtomicU64,
    awaited_height: Mutex<Option<Height>>,
    /// The first unreadable block of each range that no repair has supplied, by the range's end.
    block_ranges: Mutex<BTreeMap<Height, Height>>,
    /// Each value is true while a rebuild may still repair the file.
    page_files: Mutex<BTreeMap<PageFileId, bool>>,
    is_awaiting_pages: AtomicBool,
    has_scrubbed_all: AtomicBool,
    has_rebuild_diverged: AtomicBool,
}

impl DamageRegistry {
    pub fn count_finding(&self) {
        self.finding_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_finding_count(&self) -> u64 {
        self.finding_count.load(Ordering::Relaxed)
    }

    /// Returns the damaged or missing block for which execution waits.
    pub fn get_awaited_height(&self) -> Option<Height> {
        *self.awaited_height.lock()
    }

    pub fn set_awaited_height(&self, height: Option<Height>) {
        *self.awaited_height.lock() = height;
    }

    /// Returns true while a damaged page file keeps the executor from opening its checkpoint.
    pub fn is_awaiting_pages(&self) -> bool {
        self.is_awaiting_pages.load(Ordering::Relaxed)
    }

    pub fn set_awaiting_pages(&self, is_awaiting: bool) {
        self.is_awaiting_pages.store(is_awaiting, Ordering::Relaxed);
    }

    /// Returns true if a range with the end of `heights` needs a repair.
    pub fn contains_blocks(&self, heights: &Range<Height>) -> bool {
        self.block_ranges.lock().contains_key(&heights.end)
    }

    pub fn insert_blocks(&self, heights: Range<Height>) {
        self.block_ranges.lock().insert(heights.end, heights.start);
    }

    /// The log holds the blocks of `heights` intact, or has pruned them.
    pub fn clear_blocks(&self, heights: &Range<Height>) {
        (self.block_ranges.lock()).retain(|end, _| !heights.contains(&(end - 1)));
    }

    /// Returns the blocks from the first unreadable one of each range to its end.
    pub fn list_blocks(&self) -> HeightRanges {
        let ranges = self.block_ranges.lock();
        ranges.iter().map(|(end, start)| *start..*end).collect()
    }

    /// Returns the first unreadable block of the first range that reaches `first_height`.
    pub fn find_block(&self, first_height: Height) -> Option<Height> {
        let ranges = self.block_ranges.lock();
        let mut later_ranges = ranges.range(first_height + 1..);
        later_ranges.next().map(|(_, height)| *height)
    }

    pub fn contains_page_file(&self, id: PageFileId) -> bool {
        self.page_files.lock().contains_key(&id)
    }

    /// Returns true if the file is damaged, and no rebuild has failed at it since the last finding.
    pub fn is_rebuild_due(&self, id: PageFileId) -> bool {
        self.page_files.lock().get(&id) == Some(&true)
    }

    pub fn insert_page_file(&self, id: PageFileId) {
        if self.page_files.lock().insert(id, true).is_none() {
            self.count_finding();
        }
    }

    pub fn clear_page_file(&self, id: PageFileId) {
        self.page_files.lock().remove(&id);
    }

    pub fn clear_page_files(&self) {
        self.page_files.lock().clear();
    }

    /// A rebuild has left these files damaged, so another waits until the scrub finds damage again.
    pub fn postpone_rebuilds(&self) {
        (self.page_files.lock().values_mut()).for_each(|is_due| *is_due = false);
    }

    /// Returns true once an execution from block 1 has contradicted the ledger. Another would do so too.
    pub fn has_rebuild_diverged(&self) -> bool {
        self.has_rebuild_diverged.load(Ordering::Relaxed)
    }

    pub fn record_diverged_rebuild(&self) {
        self.has_rebuild_diverged.store(true, Ordering::Relaxed);
    }

    /// Returns true once a scrub pass has ended without a failed step. Its findings are visible then.
    pub fn has_scrubbed_all(&self) -> bool {
        self.has_scrubbed_all.load(Ordering::Acquire)
    }

    pub fn record_complete_pass(&self) {
        self.has_scrubbed_all.store(true, Ordering::Release);
    }
}
