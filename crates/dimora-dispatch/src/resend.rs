//! The timer: timeouts, and resends of overdue requests.
//!
//! At most [`RESEND_WINDOW`] requests are resent at a time, so a stalled cluster gets a
//! constant number of resends from a client, whatever its load. They are samples: if one shows that
//! the entry node is at fault, every other request moves with it (see `entry`). New requests do not
//! wait for that proof if the region has another node, since a needless change to it costs nothing.

use std::time::Duration;

use crate::dispatcher::Dispatcher;
use crate::error::{DispatchError, NodeFailure};
use crate::node_set::NodeSet;
use crate::pending::PendingRequest;

pub(crate) const RESEND_WINDOW: usize = 4;
/// The time after which a holder of a resent request gets it again, in case it has dropped it.
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);

impl Dispatcher {
    /// `lateness` is how long after its deadline the tick runs.
    pub fn handle_tick(&mut self, lateness: Duration, now: Duration) {
        self.last_tick_at = now;
        self.router.scheduling_delay.record_tick(lateness);
        self.monitor_uploads(now);
        self.router.standby_count =
            self.router.weak_quorum - 1 + self.count_entry_nodes(now).max(2);
        for (node, cause) in self.router.check_connections(&self.config, now) {
            self.handle_disconnected(node, NodeFailure::Unreachable(cause), now);
        }
        self.expire_requests(now);
        self.failed_requests.forget_old_failures(&self.config, now);
        self.mark_late_requests(now);
        self.expire_queries(now);
        self.monitor_entry_node(now);
        self.leave_silent_nodes(now);
        self.update_resend_delays(now);
        self.select_overdue_requests(now);
        for sequence in self.resent.clone() {
            self.resend_request(sequence, now);
        }
        self.check_congestion(now);
        self.open_standby_connections(now);
        self.send_parked(now);
        self.fail_overloaded_requests(now);
        self.start_queued_uploads(now);
    }

    /// Opens one per tick after a receipt, which shows that the nodes have time for handshakes.
    fn open_standby_connections(&mut self, now: Duration) {
        let duration = self.config.resend_delay * (self.router.weak_quorum as u32 + 2);
        let has_recent_receipt =
            !self.last_receipt_at.is_zero() && now < self.last_receipt_at + duration;
        if has_recent_receipt && self.resent.is_empty() && self.parked.is_empty() {
            self.router.connect_standby_node(now);
        }
    }

    fn expire_requests(&mut self, now: Duration) {
        let is_quorum_lost = self.router.is_quorum_lost(self.last_receipt_at, now);
        let timeout = self.config.timeout;
        let abandoned_calls = self.upload_queue.remove_abandoned(timeout, now);
        if !abandoned_calls.is_empty() {
            let failures = self.router.get_failures(now);
            let error = DispatchError::Timeout { timeout, failures };
            self.complete(abandoned_calls, Err(error));
        }
        self.fail_queued_uploads(|this, queued_at| {
            let started_at = queued_at.max(this.upload_queue.progress_at);
            this.find_expiry_error(queued_at, started_at, is_quorum_lost, now)
        });
        let uploads = self
            .upload_queue
            .started
            .iter()
            .filter_map(|(sequence, it)| {
                let error = self.find_expiry_error(
                    it.queued_at,
                    it.timeout_started_at,
                    is_quorum_lost,
                    now,
                );
                Some((*sequence, error?))
            });
        let small_requests = (self.pending.iter())
            .filter(|(sequence, _)| !self.upload_queue.started.contains_key(sequence))
            .map_while(|(sequence, it)| {
                let error =
                    self.find_expiry_error(it.submitted_at, it.submitted_at, is_quorum_lost, now);
                Some((*sequence, error?))
            });
        for (sequence, error) in uploads.chain(small_requests).collect::<Vec<_>>() {
            let is_rate_limited = self.pending[&sequence].rate_limit.is_confirmed
                && self.config.overload_timeout.is_some();
            let error = match error {
                DispatchError::Timeout { .. } if is_rate_limited => self.build_overload_error(),
                other => other,
            };
            self.fail_attempt(sequence, error, now);
        }
    }

    fn find_expiry_error(
        &self,
        submitted_at: Duration,
        timeout_started_at: Duration,
        is_quorum_lost: bool,
        now: Duration,
    ) -> Option<DispatchError> {
        let stall = now.saturating_sub(submitted_at.max(self.last_receipt_at));
        let is_timed_out = now.saturating_sub(timeout_started_at) >= self.config.timeout;
        let is_stalled = (self.config.unavailable_timeout).is_some_and(|limit| stall >= limit);
        if is_quorum_lost && (is_timed_out || is_stalled) {
            let failures = self.router.get_failures(now);
            Some(failures.into_outage_error(self.router.weak_quorum))
        } else {
            is_timed_out.then(|| DispatchError::Timeout {
                timeout: self.config.timeout,
                failures: self.router.get_failures(now),
            })
        }
    }

    /// The latency includes the wait in this client, so under overload that wait settles at half of
    /// the time that the nodes leave of the timeout.
    fn mark_late_requests(&mut self, now: Duration) {
        let timeout = self.config.timeout;
        let allowance = timeout - self.last_latency.clamp(timeout / 4, timeout / 4 * 3);
        let late = self
            .pending
            .range(self.parked.first_timely_sequence..)
            .take_while(|(_, pending)| now.saturating_sub(pending.submitted_at) >= allowance);
        if let Some((sequence, _)) = late.last() {
            self.parked.first_timely_sequence = sequence + 1;
        }
    }

    /// Fills the window with the oldest and the newest overdue requests in turn. A node that orders
    /// the newest must order all before it, so it gains nothing from knowing the samples.
    fn select_overdue_requests(&mut self, now: Duration) {
        self.is_next_sample_newest &= !self.resent.is_empty();
        while self.resent.len() < RESEND_WINDOW
            && let Some(sequence) = self.find_next_sample(now)
        {
            self.resent.push(sequence);
            self.is_next_sample_newest ^= true;
            let entry_node = self.router.get_entry_node();
            // A request that has just moved to the entry node says nothing about it.
            let is_entry_overdue = self.pending[&sequence].holders.iter().any(|holder| {
                holder.node == entry_node && now >= holder.sent_at + self.first_resend_delay
            });
            if is_entry_overdue && self.config.entry_node != Some(entry_node) {
                self.router.rotate_entry_node();
            }
        }
    }

    fn find_next_sample(&self, now: Duration) -> Option<u64> {
        // This spares the scan of an outage's backlog.
        if self.count_waiting_requests() == self.pending.len() {
            return None;
        }
        let delay = self.first_resend_delay;
        let is_large = |sequence: &u64| self.upload_queue.started.contains_key(sequence);
        let allows_large_sample = !self.resent.iter().any(is_large);
        let old = (self.pending.iter()).take_while(|(_, it)| now >= it.submitted_at + delay);
        let overdue = old.filter(|(sequence, pending)| {
            !pending.holders.is_empty()
                && now >= self.get_resend_time(**sequence, pending)
                && (allows_large_sample || !self.is_resent_alone(**sequence, pending))
                && !self.resent.contains(sequence)
        });
        // A sample convicts only its first holder, so each entry node of a busy bank gets one.
        let mut sampled_nodes = NodeSet::default();
        let first_holders = self
            .resent
            .iter()
            .filter_map(|it| self.pending[it].holders.first());
        first_holders.for_each(|holder| sampled_nodes.insert(holder.node));
        let is_sampled = |pending: &PendingRequest| sampled_nodes.contains(pending.holders[0].node);
        let sample = if self.is_next_sample_newest {
            overdue.max_by_key(|(_, pending)| !is_sampled(pending))
        } else {
            overdue.min_by_key(|(_, pending)| is_sampled(pending))
        };
        sample.map(|(sequence, _)| *sequence)
    }

    fn resend_request(&mut self, sequence: u64, now: Duration) {
        while let Some(holder) = self.pending[&sequence].holders.first().copied()
            && now >= holder.sent_at + REPEAT_INTERVAL
        {
            self.remove_holder(sequence, holder.node, now);
        }
        // Requests outside the window move only after the sample's receipt, one round trip later, so
        // the few banks that have some do not wait. A missing standby connection costs as much, and a long resend delay leaves less.
        // An entry node can feign a slow cluster by itself, which uses up all of that time.
        let is_uncorroborated = self.first_resend_delay == self.check_delay
            && self.check_delay == 2 * self.config.resend_delay
            && !self.router.is_overloaded(now);
        let spread_delay = if self.pending.len() > RESEND_WINDOW || is_uncorroborated {
            Duration::ZERO
        } else if self.router.has_standby_connections(now)
            && self.first_resend_delay <= self.config.resend_delay
        {
            self.config.resend_delay * 3 / 5
        } else {
            self.config.resend_delay / 2
        };
        let pending = &self.pending[&sequence];
        let resend_time = self.get_resend_time(sequence, pending);
        let mut spread_time = resend_time + spread_delay;
        // A large request's relay delay comes out of that time.
        if !self.get_relay_delay(sequence, pending).is_zero() {
            let has_followers =
                self.upload_queue.started.len() > 1 && self.is_resent_alone(sequence, pending);
            let max_age = self.config.resend_delay * if has_followers { 3 } else { 4 } / 2;
            let max_age = max_age.min(self.get_max_relay_age(pending));
            spread_time = spread_time.min(resend_time.max(pending.held_since + max_age));
        }
        let is_late = now >= spread_time;
        let max_holder_count =
            self.router.weak_quorum + usize::from(self.is_congestion_unconfirmed(now));
        let holder_count = if is_late { max_holder_count } else { 2 };
        self.add_holders_while(sequence, now, |it| it.holders.len() < holder_count);
    }

    /// Sends a request to further nodes while `needs_holder` is true and a node can take it.
    pub(crate) fn add_holders_while(
        &mut self,
        sequence: u64,
        now: Duration,
        needs_holder: impl Fn(&PendingRequest) -> bool,
    ) {
        while needs_holder(&self.pending[&sequence])
            && !self.is_copy_deferred(&self.pending[&sequence], now)
            && self.add_holder(sequence, now)
        {
            self.parked.remove(sequence, &self.pending[&sequence]);
        }
    }
}
