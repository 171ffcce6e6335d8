//! Tells a slow cluster or a full link of the bank from a censoring entry node, so that delay does not
//! become load.
//!
//! While requests are overdue, the client pings its nodes. A node is congested if its pong says so or comes
//! late. One of f+1 congested nodes is correct, so a copy would be slow too, and resends then wait for the
//! recent latency. f hostile nodes cannot postpone a resend.

use std::time::Duration;

use dimora_types::NodeId;

use crate::dispatcher::Dispatcher;
use crate::health::ConnectionState;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// For how long a pong shows congestion. The resend delay falls earlier, with the latency.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(10);

/// The greatest resend delay, as a multiple of the configured one.
const MAX_DELAY_FACTOR: u32 = 6;

impl Dispatcher {
    pub(crate) fn check_congestion(&mut self, now: Duration) {
        if self.resent.is_empty() {
            return;
        }
        for node in self.router.ranking().to_vec() {
            let health = self.router.health_mut(node);
            if health.connection == ConnectionState::Open
                && !health.is_unavailable(now)
                && !health.pings.is_check_outstanding
                && now
                    >= health
                        .congested_until
                        .max(health.checked_at + CHECK_INTERVAL)
            {
                health.checked_at = now;
                health.pings.is_check_outstanding = true;
                self.router.send_ping(node, None, now);
            }
        }
    }

    pub(crate) fn record_congestion(&mut self, node: NodeId, is_reported: bool, now: Duration) {
        let health = self.router.health_mut(node);
        let is_late = std::mem::take(&mut health.pings.is_check_outstanding)
            && now > health.checked_at + self.config.resend_delay / 2;
        if is_reported || is_late {
            health.congested_until = now + CONGESTION_LIFETIME;
        }
    }

    /// Returns the resend delay if the recent latency explains that the configured one is too short.
    pub(crate) fn find_congested_resend_delay(&self, now: Duration) -> Option<Duration> {
        let limit = self.config.resend_delay;
        let is_congested = |node: &&NodeId| now < self.router.health(**node).congested_until;
        let congested_count = self.router.ranking().iter().filter(is_congested).count();
        let min_delay = if self.router.is_overloaded(now) {
            limit * 2
        } else if congested_count >= self.router.weak_quorum {
            Duration::ZERO
        } else {
            return None;
        };
        let latency = (self.monitor.get_median_latency()).unwrap_or(self.last_latency);
        let delay = (latency * 3 / 2).clamp(min_delay, limit * MAX_DELAY_FACTOR);
        (delay > limit).then_some(delay)
    }
}
