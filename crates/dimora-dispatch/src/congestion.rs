//! Tells a slow cluster or a full link of the bank from a censoring entry node, so that delay does not
//! become load.
//!
//! While requests are overdue, the client pings its nodes. A node is congested if its pong says so or comes
//! late. Once f+2 are, a copy would be slow too, and resends wait for the recent latency. So f hostile nodes
//! and one slow correct node cannot postpone a resend. The pings go on while the bank gets no receipt, and a prompt
//! pong ends the node's report, so the memory of a stall gives a censor no time.

use std::time::Duration;

use dimora_types::NodeId;

use crate::dispatcher::Dispatcher;
use crate::health::ConnectionState;

/// For how long a pong shows congestion. The resend delay falls earlier, with the latency.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(10);

/// While receipts arrive, a node is asked again only this long before its report expires.
const RENEWAL_MARGIN: Duration = Duration::from_secs(2);

impl Dispatcher {
    pub(crate) fn count_congested_nodes(&self, now: Duration) -> usize {
        // A report counts only while the client can ask again.
        let is_congested = |node: &&NodeId| {
            let health = self.router.health(**node);
            health.connection == ConnectionState::Open && now < health.congested_until
        };
        self.router.ranking().iter().filter(is_congested).count()
    }

    /// Returns true if exactly f+1 nodes are congested. A further node then gets copies too: it is either
    /// fast, or its pong waits behind them as the others did.
    pub(crate) fn is_congestion_unconfirmed(&self, now: Duration) -> bool {
        self.count_congested_nodes(now) == self.router.weak_quorum
    }

    pub(crate) fn check_congestion(&mut self, now: Duration) {
        if self.resent.is_empty() && self.get_longest_wait(now) < self.check_delay {
            return;
        }
        let lacks_receipts = now >= self.last_receipt_at + self.config.resend_delay / 2;
        for node in self.router.ranking().to_vec() {
            let health = self.router.health_mut(node);
            if health.connection == ConnectionState::Open
                && !health.is_unavailable(now)
                && !health.pings.is_check_outstanding
                && (lacks_receipts || now + RENEWAL_MARGIN >= health.congested_until)
                && now >= health.checked_at + self.config.resend_delay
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
        let is_check = std::mem::take(&mut health.pings.is_check_outstanding);
        let is_prompt = now <= health.checked_at + self.config.resend_delay / 2;
        if is_reported || (is_check && !is_prompt) {
            health.congested_until = now + CONGESTION_LIFETIME;
        } else if is_check {
            health.congested_until = now;
        }
        if is_check && is_prompt {
            let checked_at = health.checked_at;
            self.suspect_unresponsive_nodes(checked_at);
        }
    }
}
