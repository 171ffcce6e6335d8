//! Tells a slow cluster or a full link of the bank from a censoring entry node, so that delay does not
//! become load.
//!
//! While requests are overdue, the client pings its nodes. A node is congested if its pong says so or comes
//! late. Once f+2 are, a copy would be slow too, and resends wait for the recent latency. So f hostile nodes
//! and one slow correct node cannot postpone a resend.

use std::time::Duration;

use dimora_types::NodeId;

use crate::dispatcher::Dispatcher;
use crate::health::ConnectionState;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// For how long a pong shows congestion. The resend delay falls earlier, with the latency.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(10);
/// A node is asked again this long before its report expires.
const RENEWAL_MARGIN: Duration = Duration::from_secs(2);

/// The greatest resend delay, as a multiple of the configured one.
const MAX_DELAY_FACTOR: u32 = 6;

impl Dispatcher {
    fn count_congested_nodes(&self, now: Duration) -> usize {
        let is_congested = |node: &&NodeId| now < self.router.health(**node).congested_until;
        self.router.ranking().iter().filter(is_congested).count()
    }

    /// Returns true if exactly f+1 nodes are congested. A further node then gets copies too: it is either
    /// fast, or its pong waits behind them as the others did.
    pub(crate) fn is_congestion_unconfirmed(&self, now: Duration) -> bool {
        self.count_congested_nodes(now) == self.router.weak_quorum
    }

    pub(crate) fn check_congestion(&mut self, now: Duration) {
        let is_suspected = self.count_congested_nodes(now) >= self.router.weak_quorum;
        if self.resent.is_empty() && (!is_suspected || self.pending.is_empty()) {
            return;
        }
        for node in self.router.ranking().to_vec() {
            let health = self.router.health_mut(node);
            if health.connection == ConnectionState::Open
                && !health.is_unavailable(now)
                && !health.pings.is_check_outstanding
                && now + RENEWAL_MARGIN >= health.congested_until
                && now >= health.checked_at + CHECK_INTERVAL
            {
                health.checked_at = now;
                health.pings.is_check_outstanding = true;
                // If the node gets a request later, its silence counts from now.
                if health.outstanding_count == 0 && !health.is_ping_outstanding {
                    (health.is_ping_outstanding, health.silent_since) = (true, now);
                }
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

    /// Returns the resend delay if the cluster or the bank's link is congested.
    pub(crate) fn find_congested_resend_delay(&self, now: Duration) -> Option<Duration> {
        let limit = self.config.resend_delay;
        let min_delay = if self.router.is_overloaded(now) {
            limit * 2
        } else if self.count_congested_nodes(now) > self.router.weak_quorum {
            limit
        } else {
            return None;
        };
        let latencies = self.monitor.carrier_latencies.iter();
        let latency = latencies.max().copied().unwrap_or_default();
        Some((latency * 3 / 2).clamp(min_delay, limit * MAX_DELAY_FACTOR))
    }
}
