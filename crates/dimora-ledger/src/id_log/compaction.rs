//! Selects the generations that a submission from the future would keep beyond their lifetime.
//!
//! Execution appends their retained records to the log again, a few pages per block, and then
//! drops them. A record that is dated far ahead thus costs only its own bytes.

use std::time::Duration;

use dimora_types::Timestamp;

use super::{GENERATION_DURATION_DIVISOR, IdLog};
use crate::limits::MAX_PENDING_TIMEOUT;

impl IdLog {
    /// Returns the next page whose retained records the caller must append again in this block.
    pub(crate) fn take_overdue_page(
        &mut self,
        record_horizon: Timestamp,
        id_window: Duration,
    ) -> Option<u64> {
        let index = self.closed.iter().position(|generation| {
            let closed_at =
                (generation.opened_at).saturating_add(id_window / GENERATION_DURATION_DIVISOR);
            let due_at = closed_at.saturating_add(id_window);
            // A two-phase transfer extends a generation by a bounded time, which needs no copy.
            record_horizon > due_at
                && generation.retain_until > due_at.saturating_add(MAX_PENDING_TIMEOUT)
        })?;
        let pages = &self.closed[index].pages;
        // After a fall of ledger time, an older generation can become due after a newer one.
        let page_number = if pages.contains(&self.next_compacted_page) {
            self.next_compacted_page
        } else {
            pages.start
        };
        self.next_compacted_page = page_number.saturating_add(1);
        if self.next_compacted_page >= pages.end {
            self.closed.remove(index);
            self.closed_digest = None;
        }
        Some(page_number)
    }
}
