//! Tells an outage of the cluster from the failures of single nodes.

use std::time::Duration;

use dimora_types::{ClientMessage, NodeId};

use super::Router;
use crate::effect::Effect;
use crate::error::NodeFailures;
use crate::health::{ConnectionState, NodeHealth};

/// The silence after which a node confirms another node's report of no quorum.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(1500);

impl Router {
    pub fn get_failures(&self, now: Duration) -> NodeFailures {
        let failures =
            self.nodes.iter().zip(0..).filter_map(|(health, index)| {
                Some((NodeId(index), health.get_failure(now)?.clone()))
            });
        NodeFailures(failures.collect())
    }

    pub(super) fn count_no_quorum_reports(&self, now: Duration) -> usize {
        let reporters = self.nodes.iter().filter(|it| it.reports_no_quorum(now));
        reporters.count()
    }

    /// Sends a barrier, which the node returns once it can order requests. So the end of an outage reaches
    /// the client before its back-off is over, and no request waits in a connection across a partition.
    pub(super) fn await_availability(&mut self, node: NodeId) {
        let health = self.health_mut(node);
        if health.connection == ConnectionState::Open
            && !health.send_window.is_disabled
            && !std::mem::replace(&mut health.is_awaiting_availability, true)
        {
            let offset = health.send_window.get_sent_offset();
            let barrier = ClientMessage::Barrier { offset };
            self.effects.push_back(Effect::Send(node, barrier));
        }
    }

    /// Returns true if f+2 nodes have recently refused the bank as overloaded or queued its requests, which
    /// is as many as [`Self::select_node`] tries.
    pub fn is_overloaded(&self, now: Duration) -> bool {
        let nodes = self.nodes.iter().filter(|it| it.is_limiting(now));
        nodes.count() > self.weak_quorum
    }

    /// Returns the number of nodes that have recently refused the bank as overloaded.
    pub fn count_refusing_nodes(&self, now: Duration) -> usize {
        self.nodes.iter().filter(|it| it.is_overloaded(now)).count()
    }

    /// Returns true if f+1 nodes have been found down, not ready or without a quorum since
    /// `last_receipt_at`, unless f+1 nodes hold requests. One of those is correct, and would have
    /// refused them. The first receipts after an outage can take seconds.
    ///
    /// The cluster may reach a node that this client cannot, so such a node counts only if no
    /// working node holds a request or is about to, and the client was not late itself. The holder may
    /// be hostile, so one report of no quorum overrules both exceptions. It also makes a silent node count before its
    /// timeout, or nodes that fall silent in turn would each postpone the answer.
    pub fn is_quorum_lost(&self, last_receipt_at: Duration, now: Duration) -> bool {
        let has_report = (self.nodes.iter())
            .any(|it| it.reports_no_quorum(now) && it.failed_at() >= Some(last_receipt_at));
        let is_silent = |it: &NodeHealth| {
            let is_awaited = it.is_ping_outstanding || it.connection == ConnectionState::Connecting;
            has_report && is_awaited && now >= it.silent_since + SUSPICIOUS_SILENCE
        };
        let holders = (self.nodes.iter()).filter(|it| it.has_admitted_requests() && !is_silent(it));
        let failed_nodes = (self.nodes.iter()).filter(|it| {
            is_silent(it) || (it.is_unavailable(now) && it.failed_at() >= Some(last_receipt_at))
        });
        let has_working_holder = holders.clone().any(|it| it.get_failure(now).is_none())
            || self.nodes.iter().any(NodeHealth::is_about_to_admit);
        let is_inconclusive =
            |it: &NodeHealth| it.is_unreachable() && (has_working_holder || it.was_client_late);
        let failed_nodes = failed_nodes.filter(|it| has_report || !is_inconclusive(it));
        failed_nodes.count() >= self.weak_quorum && holders.count() < self.weak_quorum
    }
}
