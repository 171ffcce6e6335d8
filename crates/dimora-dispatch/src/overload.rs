//! Tells the caller of an overload promptly, instead of keeping its backlog until the timeout.
//!
//! A request fails if no node has had room for it within `overload_timeout`, while f+2 nodes refuse or
//! queue the bank's requests. So f hostile nodes and one overloaded correct node cannot cause it. A backlog
//! that is draining does not fail (see `backlog.rs`).

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::dispatcher::Dispatcher;
use crate::error::DispatchError;
use crate::request_class::RequestClass;

/// A caller that retries wants the request to wait, and in this client the oldest go first.
const RETRY_TIMEOUT_FACTOR: u32 = 3;

/// The backlog of resolutions at the onset of an overload drains, since nodes admit them before new reservations.
const RESOLUTION_TIMEOUT_FACTOR: u32 = 8;

const RETRY_AFTER: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(1);

impl Dispatcher {
    pub(crate) fn fail_overloaded_requests(&mut self, now: Duration) {
        self.record_refusals_as_progress(now);
        let error = self.build_overload_error();
        for sequence in self.list_excess_limited_requests(now) {
            self.fail_attempt(sequence, error.clone(), now);
        }
        if self.parked.is_empty() || !self.is_overload_lasting(now) {
            return;
        }
        for node in self.router.ranking().to_vec() {
            self.router
                .health_mut(node)
                .send_window
                .record_overload(now);
            self.router.send_due_barrier(node, now);
        }
        let is_expired = |sequence: &u64| self.has_waited_out_overload(*sequence, now);
        let mut sequences = Vec::new();
        for class in RequestClass::ALL {
            sequences.extend(self.parked.list_retries(class).filter(is_expired));
            sequences.extend(
                self.parked
                    .list_first_attempts(class)
                    .take_while(is_expired),
            );
        }
        for sequence in sequences {
            self.fail_attempt(sequence, error.clone(), now);
        }
        self.fail_queued_uploads(|this, queued_at| {
            let timeout = this.config.overload_timeout?;
            let started_at = queued_at.max(this.upload_queue.progress_at);
            (now >= started_at + timeout).then(|| error.clone())
        });
    }

    /// Keeps a request that a node has just refused from going on through all the others.
    pub(crate) fn fail_overloaded_request(&mut self, sequence: u64, now: Duration) {
        self.record_refusals_as_progress(now);
        if self.has_waited_out_overload(sequence, now) && self.is_overload_lasting(now) {
            self.fail_attempt(sequence, self.build_overload_error(), now);
        }
    }

    /// A bank with a small share gets few receipts. But a correct node refuses it only while it serves others.
    fn record_refusals_as_progress(&mut self, now: Duration) {
        if self.router.count_refusing_nodes(now) >= self.router.weak_quorum {
            (self.backlog_trend).record_progress(self.get_longest_wait(now), now);
        }
    }

    fn is_overload_lasting(&self, now: Duration) -> bool {
        let is_excluded = self.count_waiting_requests() == self.pending.len()
            && self.router.count_refusing_nodes(now) > self.router.weak_quorum
            && !self.backlog_trend.is_recovering(now);
        is_excluded || (self.backlog_trend.is_growing(now) && self.router.is_overloaded(now))
    }

    pub(crate) fn has_waited_out_overload(&self, sequence: u64, now: Duration) -> bool {
        let pending = &self.pending[&sequence];
        let factor = match (pending.earlier_attempt, pending.get_class()) {
            (None, RequestClass::Others) => 1,
            (Some(_), RequestClass::Others) => RETRY_TIMEOUT_FACTOR,
            (_, RequestClass::Resolutions) => RESOLUTION_TIMEOUT_FACTOR,
        };
        let is_expired = |timeout| now >= pending.submitted_at + timeout * factor;
        pending.holders.is_empty() && self.config.overload_timeout.is_some_and(is_expired)
    }

    /// The time to retry is what the nodes need for the waiting requests. No node's claim enters it.
    pub(crate) fn build_overload_error(&self) -> DispatchError {
        let waiting_count = self.count_waiting_requests();
        let held_count = (self.pending.len() - waiting_count).max(1);
        let drain_time = self.last_latency * waiting_count.div_ceil(held_count) as u32;
        DispatchError::Overloaded {
            retry_after: drain_time.clamp(*RETRY_AFTER.start(), *RETRY_AFTER.end()),
        }
    }
}
