//! Chooses the connection for each message, and tells an overload from an outage.

use std::time::Duration;

use dimora_types::NodeId;

use crate::api::Link;
use crate::health::{ConnectionState, NodeHealth};
use crate::node_set::NodeSet;
use crate::pool::ConnectionPool;

impl ConnectionPool {
    /// Returns the open connection for a request, or `None` if the request has to wait.
    ///
    /// A connection to a better node is opened in the background. While a handshake has lasted less than
    /// `handshake_allowance` no other starts, and then up to f+1 run together. The search ends one node
    /// after f+1 have reported no quorum, and no node is dialled once 2f+1 refuse as overloaded. A distrusted node gets nothing while others are merely full.
    pub fn select_link(
        &mut self,
        ranking: &[NodeId],
        excluded: NodeSet,
        distrusted: NodeSet,
        handshake_allowance: Duration,
        now: Duration,
    ) -> Option<Link> {
        let (mut link, mut closed) = (None, None::<NodeId>);
        let (mut report_count, mut full_count) = (0, 0);
        let (mut handshake_count, mut max_handshake_count) = (0, 1);
        for &node in ranking.iter().filter(|node| !excluded.contains(**node)) {
            let health = self.health(node);
            if report_count > self.weak_quorum
                || (distrusted.contains(node) && full_count >= self.weak_quorum)
            {
                break;
            } else if health.connection == ConnectionState::Connecting {
                handshake_count += 1;
                if now >= health.silent_since + handshake_allowance {
                    max_handshake_count = self.weak_quorum + 1;
                }
            } else if health.is_full(now) {
                full_count += 1;
            } else if !health.has_capacity(now) {
                report_count += usize::from(health.reports_no_quorum(now));
            } else if health.connection == ConnectionState::Open {
                link = health.links.select_link().map(|index| Link { node, index });
                break;
            } else if !self.is_redial_deferred(health, now)
                // The oldest failure goes first, or dead nodes could use up every token.
                && closed.is_none_or(|best| health.failed_at() < self.health(best).failed_at())
            {
                closed = Some(node);
            }
        }
        if full_count > 0 {
            max_handshake_count = self.weak_quorum + 1;
        }
        let spare_token_count = if link.is_some() { self.weak_quorum } else { 0 };
        if let Some(node) = closed
            && handshake_count < max_handshake_count
            && self.count_tokens(now) > spare_token_count
            && self
                .list_nodes()
                .filter(|(_, it)| it.may_be_overloaded(now))
                .count()
                < self.quorum
        {
            self.connect(node, now);
        }
        link
    }

    /// A resend needs no credit, or a censored request would starve behind new ones in an overload.
    pub fn select_resend_link(&self, node: NodeId, now: Duration) -> Option<Link> {
        let health = self.health(node);
        let index = health.links.select_link().unwrap_or(0);
        (self.is_open(node) && !health.is_blocked(now)).then_some(Link { node, index })
    }

    /// Returns up to f+2 nodes: the standby nodes, and the best others for those that cannot answer.
    pub fn select_lookup_nodes(
        &mut self,
        standby_nodes: &[NodeId],
        ranking: &[NodeId],
        now: Duration,
    ) -> Vec<NodeId> {
        let others = ranking.iter().filter(|node| !standby_nodes.contains(node));
        let mut nodes = Vec::new();
        for &node in standby_nodes.iter().chain(others) {
            let health = self.health(node);
            let is_reachable = health.connection != ConnectionState::Closed
                || (self.count_tokens(now) > 0 && !self.is_redial_deferred(health, now));
            let is_backing_off = health.is_unavailable(now) && !health.has_capacity(now);
            if nodes.len() <= self.weak_quorum && is_reachable && !is_backing_off {
                self.connect(node, now);
                nodes.push(node);
            }
        }
        nodes
    }

    /// Returns true if 2f+1 nodes are full or unusable. f+1 could be the hostile nodes and a slow one. Of
    /// them f+1 must be full, or else it is an outage.
    pub fn is_cluster_full(&self, distrusted: NodeSet, now: Duration) -> bool {
        let full_count = self.list_nodes().filter(|(_, it)| it.is_full(now)).count();
        let is_unusable = |(node, health): &(NodeId, &NodeHealth)| {
            health.is_full(now) || health.is_unavailable(now) || distrusted.contains(*node)
        };
        full_count >= self.weak_quorum
            && self.list_nodes().filter(is_unusable).count() >= self.quorum
    }

    /// Returns true if f+1 nodes have been found down, not ready or without a quorum since
    /// `last_receipt_at`, unless f+1 nodes are working. One of those is correct, and would have reported
    /// the outage. The first receipts after an outage can take seconds.
    ///
    /// The cluster may reach a node that this client cannot, so such a node counts only if no node is
    /// working, and the client was not late itself. That node may be hostile, so one report of no quorum
    /// overrules both exceptions.
    pub fn is_quorum_lost(&self, last_receipt_at: Duration, now: Duration) -> bool {
        let nodes = || self.list_nodes().map(|(_, health)| health);
        let working = || nodes().filter(|it| it.is_working(now));
        let failed = || {
            nodes().filter(|it| it.is_unavailable(now) && it.failed_at() >= Some(last_receipt_at))
        };
        let has_working_node = working().any(|it| !it.is_unavailable(now));
        let is_reported = failed().any(|it| it.reports_no_quorum(now));
        let is_inconclusive =
            |it: &NodeHealth| it.is_unreachable() && (has_working_node || it.was_client_late);
        let failed_count = failed()
            .filter(|it| is_reported || !is_inconclusive(it))
            .count();
        failed_count >= self.weak_quorum && working().count() < self.weak_quorum
    }
}
