//! Paces the backlog of an outage.
//!
//! All banks have a backlog at once. If each sent as much as its credit allows, the nodes would spend
//! seconds reading and refusing requests, the oldest among them. So each bank starts with a window in
//! proportion to its own rate, and the cluster serves about the oldest requests first. The recovery ends
//! with the queue, once it has lasted as long as the outage, or if receipts stop.

use std::time::Duration;

/// The first window holds what the bank offers in this time, which is about three round trips.
const INITIAL_SPAN: Duration = Duration::from_millis(750);
/// The window grows by this fraction of the work of each punctual receipt, and shrinks by the work of each refusal.
const GROWTH_DIVISOR: u64 = 4;
/// The work of eight single transfers. The rate of a bank that sends less is mostly noise.
const MIN_WINDOW: u64 = 32;
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Recovery {
    outage_started_at: Duration,
    outage_ended_at: Duration,
    /// Since `outage_started_at`, without retries.
    offered_work: u64,
    /// Also the least window, so that hostile refusals cannot close it.
    initial_window: u64,
    /// The limit on the work that nodes hold.
    window: u64,
}

impl Recovery {
    pub fn new(outage_started_at: Duration, offered_work: u64) -> Self {
        Self {
            outage_started_at,
            outage_ended_at: outage_started_at,
            offered_work,
            initial_window: 0,
            window: 0,
        }
    }

    pub fn outage_started_at(&self) -> Duration {
        self.outage_started_at
    }

    pub fn extend_outage(&mut self, now: Duration) {
        let duration = INITIAL_SPAN.max(now - self.outage_started_at);
        self.outage_ended_at = now;
        self.initial_window =
            (self.offered_work as f64 * INITIAL_SPAN.div_duration_f64(duration)) as u64;
        self.window = self.initial_window;
    }

    pub fn has_ended(
        &self,
        is_queue_empty: bool,
        last_receipt_at: Duration,
        now: Duration,
    ) -> bool {
        let outage_duration = self.outage_ended_at - self.outage_started_at;
        // Until a receipt arrives, the queue may be empty only because a node has yet to refuse.
        (is_queue_empty && last_receipt_at > self.outage_started_at)
            || now > self.outage_ended_at + outage_duration
            || now > self.outage_ended_at.max(last_receipt_at) + RECEIPT_TIMEOUT
    }

    pub fn has_room(&self, held_work: u64) -> bool {
        held_work <= self.window.max(MIN_WINDOW)
    }

    pub fn record_offer(&mut self, work: u64) {
        self.offered_work += work;
    }

    pub fn record_receipt(&mut self, work: u64) {
        self.window += work.div_ceil(GROWTH_DIVISOR);
    }

    pub fn record_refusal(&mut self, work: u64) {
        self.window = self.window.saturating_sub(work).max(self.initial_window);
    }
}
