//! Leaves the nodes that have fallen silent, without waiting for a receipt.
//!
//! A node that loses power closes no connection. If the master was in its site, no receipt can convict it until
//! the stall has ended, although the other lanes could have certified its requests meanwhile. A node is **silent**
//! if it has sent nothing since a ping of `congestion`, while another has answered its own promptly. So neither
//! a stall, in which nodes answer pings, nor a failure of the bank's link makes a node silent.

use std::time::Duration;

use dimora_types::NodeId;

use crate::dispatcher::Dispatcher;

impl Dispatcher {
    /// A node has promptly answered the ping that was sent at `checked_at`.
    pub(crate) fn suspect_unresponsive_nodes(&mut self, checked_at: Duration) {
        for node in self.router.ranking().to_vec() {
            let health = self.router.health_mut(node);
            if health.pings.is_check_outstanding
                && health.checked_at.max(health.silent_since) <= checked_at
            {
                health.suspected_at.get_or_insert(checked_at);
            }
        }
    }

    fn has_fallen_silent(&self, node: NodeId, now: Duration) -> bool {
        let health = self.router.health(node);
        let timeout = self.config.resend_delay / 2
            + health.send_window.get_round_trip()
            + health.send_window.estimate_upload_time()
            + health.resolution_window.estimate_upload_time()
            + self.router.scheduling_delay.estimate_round_trip_delay();
        let is_uploading = health.pings.list_sequences().next().is_some();
        !is_uploading && (health.suspected_at).is_some_and(|time| now >= time + timeout)
    }

    /// A silent node gets no requests until it sends a message. Those that it holds move, unless more than f
    /// nodes have not answered: that is a partition, in which no other lane is certified either.
    pub(crate) fn leave_silent_nodes(&mut self, now: Duration) {
        let nodes = self.router.ranking().iter().copied();
        let suspects = nodes.filter(|node| self.router.health(*node).suspected_at.is_some());
        let suspects: Vec<_> = suspects.collect();
        let is_partition = suspects.len() >= self.router.weak_quorum;
        for node in suspects {
            if !self.router.health(node).is_silent && self.has_fallen_silent(node, now) {
                self.router.health_mut(node).is_silent = true;
                if self.router.health(node).outstanding_count > 0 && !is_partition {
                    self.demote(node, "it is silent while other nodes answer", now);
                }
            }
        }
    }
}
