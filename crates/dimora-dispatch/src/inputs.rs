//! Handles what arrives on connections. Receipts are verified before they reach this module.

use std::time::Duration;

use dimora_types::{Digest, NodeId, NodeMessage, Receipt, Refusal};

use crate::api::Link;
use crate::dispatcher::{Dispatcher, MissingReceipt};
use crate::error::{ClientError, NodeFailure, find_most_common, sanitize_text};
use crate::table::PendingRequest;

impl Dispatcher {
    pub fn handle_connected(&mut self, link: Link, now: Duration) {
        self.pool.record_connection(link, now);
        self.send_queued(now);
    }

    /// The node's other connections are closed too.
    pub fn handle_disconnected(
        &mut self,
        Link { node, .. }: Link,
        failure: NodeFailure,
        now: Duration,
    ) {
        // A node may close a connection that is idle.
        let was_idle = self.pool.is_open(node) && self.pool.health(node).outstanding_count == 0;
        self.fail_queries(|query| query.node == node, &failure, now);
        self.cancel_lookups(node, now);
        self.release_requests(node, now);
        self.pool.close(node);
        if let NodeFailure::Misbehaving(_) = failure {
            self.failover.distrust_node(node, &failure.to_string(), now);
        }
        if !was_idle {
            self.pool.record_failure(node, failure, now);
        }
        self.update_ranking(now);
        self.send_queued(now);
    }

    /// Ignores the messages that the driver must verify: receipts, updates and the era.
    pub fn handle_message(&mut self, link: Link, message: NodeMessage, now: Duration) {
        let node = link.node;
        self.pool.health_mut(node).record_message(now);
        match message {
            NodeMessage::Refusal {
                request_digest,
                refusal,
            } => self.handle_refusal(node, request_digest, refusal, now),
            NodeMessage::Credit { limit } => {
                let health = self.pool.health_mut(node);
                health.links.record_credit(link.index, limit);
                // Only a node that can order announces credit.
                health.record_progress(now);
            }
            NodeMessage::Stages { id, result } => self.handle_stages(node, id, result, now),
            NodeMessage::Answer { id, result } => self.handle_answer(node, id, result, now),
            NodeMessage::Pong { refusal } => self.handle_availability(node, refusal, now),
            NodeMessage::ProtocolError { cause } => {
                let cause = format!("it closed the connection: {}", sanitize_text(&cause));
                self.handle_disconnected(link, NodeFailure::Unreachable(cause), now);
            }
            NodeMessage::Receipts { .. } | NodeMessage::Updates(_) | NodeMessage::Era(_) => {}
        }
        self.send_queued(now);
    }

    pub fn handle_receipts(
        &mut self,
        Link { node, .. }: Link,
        receipts: Vec<Receipt>,
        now: Duration,
    ) {
        self.pool.health_mut(node).record_message(now);
        // The request may have expired. In an outage a node gets only the oldest one, which expires
        // before any receipt can arrive.
        self.pool.health_mut(node).record_progress(now);
        for receipt in receipts {
            let digest = receipt.request_digest();
            (self.missing_receipt).take_if(|it| (it.lane_owner, it.digest) == (node, digest));
            let sequence = self.table.find_sequence(&digest);
            if let Some(pending) = sequence.and_then(|sequence| self.table.remove(sequence)) {
                self.last_receipt_at = now;
                if let Some(recovery) = &mut self.recovery
                    && let Some(holder) = pending.holders().first()
                    && now <= holder.sent_at + self.config.resend_delay
                {
                    recovery.record_receipt(pending.request.compute_work());
                }
                self.pool.health_mut(node).record_receipt(now);
                self.score_holders(&pending, node, &receipt, now);
                self.complete(pending, Ok(receipt));
            }
        }
        self.send_queued(now);
    }

    /// The receipt names the lane that carried the request, which f+1 nodes have signed.
    fn score_holders(
        &mut self,
        pending: &PendingRequest,
        sender: NodeId,
        receipt: &Receipt,
        now: Duration,
    ) {
        for (node, refusal) in &pending.refusals {
            match refusal {
                // Each node has its own budget, so a correct one may refuse what another takes.
                Refusal::TooManyOldIds => self.failover.record_late_failure(*node, now),
                _ => {
                    self.distrust_node(*node, "it refused a request that the ledger executed", now)
                }
            }
        }
        let (holders, lane) = (pending.holders(), receipt.lane());
        if let Some(first) = holders.first() {
            (self.failover).record_latency(first.link.node, first.sent_at, now);
            if let Some(alternative) = pending.alternative_latency {
                let latency = alternative.min(now - first.sent_at);
                (self.failover.slowdown).record_sample(latency, first.sent_at, now);
            }
        }
        let Some(lane_owner) = holders.iter().find(|it| it.link.node == lane) else {
            return;
        };
        for holder in holders {
            if lane_owner.sent_at >= holder.sent_at + self.config.resend_delay / 2 {
                let reason = "a copy that was sent later to another node overtook it";
                self.failover.prefer_node(lane, now);
                self.distrust_node(holder.link.node, reason, now);
            }
        }
        if lane != sender && lane == holders[0].link.node {
            let missing = MissingReceipt {
                digest: receipt.request_digest(),
                lane_owner: lane,
                sender,
                deadline: self.compute_receipt_deadline(now + self.config.resend_delay),
            };
            self.missing_receipt.get_or_insert(missing);
        }
    }

    fn handle_refusal(&mut self, node: NodeId, digest: Digest, cause: Refusal, now: Duration) {
        let sequence = self.table.find_sequence(&digest);
        let Some(sequence) = sequence.filter(|it| self.remove_holder(*it, node, now)) else {
            return;
        };
        if let (Refusal::Overloaded, Some(recovery)) = (&cause, &mut self.recovery) {
            recovery.record_refusal(self.table.requests()[&sequence].request.compute_work());
        }
        if cause.is_transient() {
            (self.pool).record_failure(node, NodeFailure::Refused(cause), now);
        } else if let Some(pending) = self.table.get_mut(sequence) {
            pending.refusals.push((node, cause));
            let causes: Vec<_> = pending.refusals.iter().map(|(_, it)| it.clone()).collect();
            if causes.len() >= self.pool.weak_quorum
                && let Some(refusal) = find_most_common(&causes)
            {
                self.fail_request(sequence, ClientError::Refused(refusal));
            }
        }
    }

    /// `refusal` is why the node could not order a request now, if it could not.
    pub(crate) fn handle_availability(
        &mut self,
        node: NodeId,
        refusal: Option<Refusal>,
        now: Duration,
    ) {
        match refusal {
            None => self.pool.health_mut(node).record_progress(now),
            Some(refusal @ (Refusal::NoQuorum { .. } | Refusal::NotReady)) => {
                // A node without a quorum keeps what it has admitted, and answers once it can.
                if refusal == Refusal::NotReady {
                    self.release_requests(node, now);
                }
                (self.pool).record_failure(node, NodeFailure::Refused(refusal), now);
            }
            Some(_) => {}
        }
    }
}
