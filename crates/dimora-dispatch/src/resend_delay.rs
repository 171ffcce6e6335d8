//! The age at which a request is first resent. It is the longest of three delays:
//!
//! | while | the delay | at most |
//! |---|---|---|
//! | receipts are prompt | 1.5 times their latency | the configured delay |
//! | all receipts have been slow for a while | twice their latency | twice that |
//! | f+2 nodes are congested (`congestion.rs`) or overloaded | 1.5 times their latency | six times that |
//!
//! The second needs no message, so a cluster near its capacity gets neither copies nor pings. A hostile entry node can
//! cause it, and its bound leaves the time for a sample and a move within three configured delays.

use std::time::Duration;

use crate::dispatcher::Dispatcher;
use crate::monitor::push_latency;
use crate::pending::{LARGE_REQUEST_BYTES, PendingRequest};

const MAX_SLOW_FACTOR: u32 = 2;
const MAX_CONGESTED_FACTOR: u32 = 6;

impl Dispatcher {
    fn get_min_resend_delay(&self) -> Duration {
        // It leaves the entry node the allowance that `entry` grants it.
        self.config.resend_delay * 3 / 5
    }

    /// `latency` is from the sending to the node whose lane has carried `pending`. That of a large request
    /// includes its uploads, and does not show a slow cluster.
    pub(crate) fn record_carrier_latency(
        &mut self,
        pending: &PendingRequest,
        latency: Duration,
        now: Duration,
    ) {
        push_latency(&mut self.monitor.carrier_latencies, latency);
        if pending.request.encoded_len() > LARGE_REQUEST_BYTES {
            return;
        }
        // A node that orders only the samples makes those slow too, but a slow cluster skips no older request.
        let has_skipped = pending.holders.len() > 1
            && !self.is_cluster_slow()
            && self.get_longest_wait(now) > latency + self.config.resend_delay / 4;
        let is_slow = latency > self.get_min_resend_delay() && !has_skipped;
        let started_at = self.monitor.slow_period.as_ref().map_or(now, |it| it.start);
        self.monitor.slow_period = is_slow.then_some(started_at..now);
    }

    /// The receipts of a stall arrive together, and say nothing about the next ones.
    fn is_cluster_slow(&self) -> bool {
        let period = self.monitor.slow_period.as_ref();
        period.is_some_and(|it| it.end >= it.start + self.config.resend_delay)
    }

    pub(crate) fn update_resend_delays(&mut self, now: Duration) {
        let limit = self.config.resend_delay;
        let carrier_latencies = self.monitor.carrier_latencies.iter();
        let latency = carrier_latencies.max().copied().unwrap_or_default();
        let is_slow = self.is_cluster_slow();
        self.check_delay = match is_slow {
            true => (latency * 2).clamp(limit, limit * MAX_SLOW_FACTOR),
            false => limit,
        };
        let compute_congested_delay =
            |min_delay| (latency * 3 / 2).clamp(min_delay, limit * MAX_CONGESTED_FACTOR);
        self.first_resend_delay = if self.router.is_overloaded(now) {
            compute_congested_delay(limit * MAX_SLOW_FACTOR)
        } else if self.count_congested_nodes(now) > self.router.weak_quorum {
            compute_congested_delay(self.check_delay)
        } else if let Some(median) = self.monitor.get_median_latency()
            && !is_slow
            // An early resend must cost no handshake.
            && self.router.has_standby_connections(now)
        {
            (median * 3 / 2).clamp(self.get_min_resend_delay(), limit)
        } else {
            self.check_delay
        };
    }

    /// Returns the time from which `pending` is overdue. A slow latency includes the time to relay a large request.
    pub(crate) fn get_resend_time(&self, sequence: u64, pending: &PendingRequest) -> Duration {
        let base_delay = self.first_resend_delay.min(self.config.resend_delay);
        let relayed_delay = (base_delay + self.get_relay_delay(sequence, pending))
            .min(self.get_max_relay_age(pending));
        pending.held_since + relayed_delay.max(self.first_resend_delay)
    }
}
