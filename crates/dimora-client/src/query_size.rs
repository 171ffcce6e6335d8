//! The size of a client's history queries, which all of its statements and feeds share.

use std::sync::atomic::{AtomicU64, Ordering};

use dimora_types::MAX_PAGE_ENTRY_COUNT;

pub(crate) const MIN_QUERY_ENTRY_COUNT: u64 = 4;
const INITIAL_QUERY_ENTRY_COUNT: u64 = 64;

/// The number of entries that one client asks for in one query.
pub(crate) struct QuerySize(AtomicU64);

impl Default for QuerySize {
    fn default() -> Self {
        Self(INITIAL_QUERY_ENTRY_COUNT.into())
    }
}

impl QuerySize {
    pub fn get_entry_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn raise_to(&self, entry_count: u64) {
        (self.0).fetch_max(
            entry_count.min(MAX_PAGE_ENTRY_COUNT as u64),
            Ordering::Relaxed,
        );
    }

    pub fn lower_to(&self, entry_count: u64) {
        (self.0).fetch_min(entry_count.max(MIN_QUERY_ENTRY_COUNT), Ordering::Relaxed);
    }
}
