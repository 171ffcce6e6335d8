//! The timer: lookups, timeouts and the upkeep of connections.

use std::time::Duration;

use crate::dispatcher::Dispatcher;
use crate::error::{ClientError, NodeFailure};
use crate::table::QueueKey;

/// The least time between two ticks.
const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// For this long after a receipt, each tick opens a standby connection.
const STANDBY_OPENING_DURATION: Duration = Duration::from_secs(3);

impl Dispatcher {
    /// Returns the time at which [`Self::handle_tick`] is due, or `None` if the client is idle.
    pub fn get_deadline(&self) -> Option<Duration> {
        let soon = self.last_tick_at + TICK_INTERVAL;
        let oldest = self.table.requests().values().next();
        let deadlines = [
            (!self.table.queued().is_empty() || self.pool.needs_more_links()).then_some(soon),
            self.pool
                .has_connections()
                .then_some(self.last_tick_at + self.config.resend_delay),
            self.pool.find_silence_deadline(self.config.connect_timeout),
            self.lookups.get_deadline(self.table.get_next_lookup_time()),
            oldest.map(|it| it.submitted_at.saturating_add(self.config.timeout)),
        ];
        Some(deadlines.into_iter().flatten().min()?.max(soon))
    }

    /// `lateness` is how long after its deadline the tick runs.
    pub fn handle_tick(&mut self, lateness: Duration, now: Duration) {
        self.pool
            .scheduling_delay
            .record_tick(lateness, now - self.last_tick_at);
        self.last_tick_at = now;
        let (entry_node, standby_nodes) = (self.get_entry_node(), self.failover.standby_nodes());
        for (node, cause) in
            self.pool
                .check_connections(&self.config, entry_node, standby_nodes, now)
        {
            self.handle_disconnected(node.into(), NodeFailure::Unreachable(cause), now);
        }
        if let Some(missing) = self.missing_receipt.take_if(|it| now >= it.deadline) {
            let reason = "it withheld a receipt that another node delivered";
            self.failover.prefer_node(missing.sender, now);
            self.failover.distrust_node(missing.lane_owner, reason, now);
        }
        self.update_ranking(now);
        self.expire_requests(now);
        if let Some(time) = now.checked_sub(self.config.timeout / 4 * 3) {
            self.table.mark_expiring(time);
        }
        self.expire_queries(now);
        self.advance_lookups(now);
        self.send_probes(now);
        self.open_connections(now);
        self.send_queued(now);
    }

    /// A receipt shows that the nodes have time for handshakes. A bank that has just become busy needs
    /// its links before the first one, so only a late request holds those back.
    fn open_connections(&mut self, now: Duration) {
        let oldest = self.table.requests().values().next();
        let waiting_since = oldest.map_or(now, |it| it.submitted_at.max(self.last_receipt_at));
        let may_grow = now < waiting_since + self.config.resend_delay;
        self.pool.adjust_links(may_grow, now);
        if !self.last_receipt_at.is_zero()
            && now < self.last_receipt_at + STANDBY_OPENING_DURATION
            && self.table.queued().is_empty()
        {
            self.pool
                .connect_standby_node(self.failover.standby_nodes(), now);
        }
    }

    fn expire_requests(&mut self, now: Duration) {
        let is_quorum_lost = self.pool.is_quorum_lost(self.last_receipt_at, now);
        while let Some((&sequence, oldest)) = self.table.requests().first_key_value() {
            let age = now.saturating_sub(oldest.submitted_at);
            let stall = age.min(now.saturating_sub(self.last_receipt_at));
            let is_timed_out = age >= self.config.timeout;
            let is_stalled = self
                .config
                .unavailable_timeout
                .is_some_and(|limit| stall >= limit);
            let error = if is_quorum_lost && (is_timed_out || is_stalled) {
                self.pool
                    .get_failures(now)
                    .into_outage_error(self.pool.weak_quorum)
            } else if is_timed_out {
                let failures = self.pool.get_failures(now);
                ClientError::Timeout {
                    timeout: self.config.timeout,
                    failures,
                }
            } else {
                return;
            };
            self.retries.record_failure(oldest, now);
            self.fail_request(sequence, error);
        }
    }

    pub(crate) fn refuse_queued_requests(&mut self, now: Duration) {
        while let Some((priority, limit)) = self.overload.get_delay_limit()
            && let first_key = (QueueKey {
                priority,
                ..QueueKey::default()
            })
            && let Some(&QueueKey { sequence, .. }) = self.table.queued().range(first_key..).next()
            && now >= self.table.requests()[&sequence].submitted_at + limit
        {
            self.retries
                .record_failure(&self.table.requests()[&sequence], now);
            self.fail_request(sequence, ClientError::Overloaded);
        }
    }
}
