//! Moves away from an entry node that censors or delays the bank.
//!
//! A late receipt alone proves nothing, since the whole cluster may have stalled. Six things do:
//!
//! - The receipt names the lane that carried the request. If that is the lane of a node that got
//!   the request later, the earlier holders did not pass it on.
//! - The oldest request stays unanswered after the receipt of one that was sent much later.
//! - A sample is answered promptly, and an earlier request to the same node is not (see `moves`).
//! - A holder ordered the request, but does not deliver the receipt that another node delivered.
//! - A node repeatedly holds requests and then refuses them or closes the connection.
//! - A read through another node is clearly faster than recent requests (see `probe`).

use std::ops::RangeBounds;
use std::time::Duration;

use dimora_types::{NodeId, Receipt};

use crate::dispatcher::Dispatcher;
use crate::monitor::{MissingReceipt, Overtaking, push_latency};
use crate::pending::{Holder, LARGE_REQUEST_BYTES, PendingRequest};
use crate::statistics::SlowNodeReport;

const MAX_LATE_FAILURE_COUNT: u32 = 3;
const MAX_REPORT_COUNT: usize = 16;

impl Dispatcher {
    /// Judges the nodes that were sent a request, once `sender` has delivered its receipt.
    pub(crate) fn judge_holders(
        &mut self,
        pending: &PendingRequest,
        sender: NodeId,
        receipt: &Receipt,
        now: Duration,
    ) {
        // The latency of a large request is not comparable with that of a probe.
        if pending.request.encoded_len() <= LARGE_REQUEST_BYTES {
            let latency = now.saturating_sub(pending.submitted_at);
            push_latency(&mut self.monitor.latencies, latency);
            if let Some(first) = pending.holders.first() {
                let latency = now.saturating_sub(first.sent_at);
                self.router.health_mut(first.node).record_latency(latency);
            }
        }
        if pending.refusers.count() > 0 {
            let nodes = self.router.ranking().to_vec();
            for node in nodes
                .into_iter()
                .filter(|node| pending.refusers.contains(*node))
            {
                self.demote(node, "it refused a request that the ledger executed", now);
            }
        }
        let lane = receipt.lane();
        let allowance = self.config.resend_delay / 2;
        let Some(carrier) = pending.holders.iter().find(|holder| holder.node == lane) else {
            // A possible lane means that an earlier holder ordered the request and then failed.
            if let [first, _, ..] = pending.holders[..]
                && !pending.possible_lanes.contains(lane)
            {
                self.avoid_node(first.node, "another node ordered its request late", now);
                self.record_overtaking(first.sent_at, now);
            }
            return;
        };
        // The carrier may be about to get a backlog, before it has delivered a receipt itself.
        self.router.health_mut(lane).record_progress(now);
        self.router.health_mut(lane).ordered_at = now;
        // After an outage such a request is answered at once, and overtakes those that a lane has yet to order.
        if carrier.is_repeat {
            return;
        }
        self.record_carrier_latency(pending, now.saturating_sub(carrier.sent_at), now);
        let is_prompt = self.is_prompt(carrier.sent_at, now);
        if carrier.sent_at >= pending.holders[0].sent_at + allowance {
            if is_prompt {
                self.release_rotated_requests(pending, *carrier, now);
            }
            // That includes the node that has had the new requests since the first holder was overdue.
            for holder in pending.holders.iter().filter(|it| it.node != lane) {
                self.schedule_progress_check(holder.node, *carrier, now);
            }
        }
        for holder in &pending.holders {
            let lead = carrier.sent_at.saturating_sub(holder.sent_at);
            if lead >= allowance {
                if pending.request.encoded_len() > LARGE_REQUEST_BYTES {
                    self.upload_queue.overtaken_at = Some(now);
                }
                // The carrier is the one node that is known to serve this bank.
                self.router.promote(lane);
                self.avoid_node(
                    holder.node,
                    "a request sent later to another node overtook it",
                    now,
                );
                if is_prompt {
                    self.move_requests(holder.node, 1, now);
                } else if lead >= self.estimate_queue_difference(carrier.sent_at, now) {
                    self.release_movable_requests(holder.node, now);
                }
            } else if holder.node == lane && lane != sender {
                let missing = MissingReceipt {
                    digest: receipt.request_digest(),
                    carrier: lane,
                    sender,
                    deadline: self.compute_receipt_deadline(pending.submitted_at, now),
                };
                self.monitor.missing_receipt.get_or_insert(missing);
            }
        }
        self.record_overtaking(pending.holders[0].sent_at, now);
    }

    /// After a stall the blocks are large, and nodes finish them at different times.
    pub(crate) fn compute_receipt_deadline(&self, sent_at: Duration, now: Duration) -> Duration {
        now + (self.config.resend_delay / 2).max(now.saturating_sub(sent_at) / 4)
    }

    /// Returns by how much correct nodes' queues may differ if a request sent at `sent_at` is answered
    /// now. Under overload, moving requests for less would have all of them ordered twice.
    fn estimate_queue_difference(&self, sent_at: Duration, now: Duration) -> Duration {
        2 * now.saturating_sub(sent_at + self.config.resend_delay)
    }

    /// Starts to time the older requests if the one sent at `sent_at` has overtaken any.
    fn record_overtaking(&mut self, sent_at: Duration, now: Duration) {
        let margin = self
            .estimate_queue_difference(sent_at, now)
            .max(self.config.resend_delay);
        let sent_before = sent_at.saturating_sub(margin);
        if let Some(holder) = self.find_oldest_holder(sent_before) {
            let deadline = self.compute_receipt_deadline(holder.sent_at, now);
            self.monitor.overtaking.get_or_insert(Overtaking {
                sent_before,
                deadline,
            });
        }
    }

    /// Returns the first holder of the oldest request, if it got that before `sent_before`.
    fn find_oldest_holder(&self, sent_before: Duration) -> Option<Holder> {
        let (_, oldest) = self.pending.first_key_value()?;
        oldest
            .holders
            .first()
            .copied()
            .filter(|holder| holder.sent_at < sent_before)
    }

    /// Judges a node that fails the first of `sequences` that it holds, without a receipt.
    pub(crate) fn judge_failure(
        &mut self,
        node: NodeId,
        sequences: impl RangeBounds<u64>,
        now: Duration,
    ) {
        let mut holders = self
            .pending
            .range(sequences)
            .flat_map(|(_, pending)| &pending.holders);
        let sent_at = holders
            .find(|holder| holder.node == node)
            .map(|holder| holder.sent_at);
        // Without receipts from anywhere, the cluster has stalled and the node is not to blame.
        let is_cluster_live = now < self.last_receipt_at + 4 * self.config.resend_delay;
        if sent_at.is_some_and(|sent_at| sent_at + self.config.resend_delay / 2 <= now)
            && is_cluster_live
            && self.router.health_mut(node).record_late_failure(now) >= MAX_LATE_FAILURE_COUNT
        {
            // Its other requests stay. Under overload refusals are late too, and those are admitted.
            self.avoid_node(
                node,
                "it repeatedly held requests and then failed them",
                now,
            );
        }
    }

    /// Notes a receipt from `node`, whether or not its request is still pending.
    pub(crate) fn monitor_receipt(&mut self, node: NodeId, receipt: &Receipt, now: Duration) {
        let digest = receipt.request_digest();
        self.monitor
            .missing_receipt
            .take_if(|missing| (missing.carrier, missing.digest) == (node, digest));
        self.finish_probe(node, digest, now);
    }

    pub(crate) fn monitor_entry_node(&mut self, now: Duration) {
        if let Some(missing) = self
            .monitor
            .missing_receipt
            .take_if(|missing| now >= missing.deadline)
        {
            self.router.promote(missing.sender);
            self.demote(
                missing.carrier,
                "it withheld a receipt that another node delivered",
                now,
            );
        }
        if let Some(overtaking) = self.monitor.overtaking.take_if(|it| now >= it.deadline)
            && let Some(holder) = self.find_oldest_holder(overtaking.sent_before)
        {
            self.demote(
                holder.node,
                "it holds a request that later ones have overtaken",
                now,
            );
        }
        self.run_order_checks(now);
        self.run_progress_checks(now);
        self.advance_probe(now);
    }

    /// Ranks `node` last, and moves the requests that it holds to the next node. Its connection stays
    /// open for a moment, since it may only be late with their receipts.
    pub(crate) fn demote(&mut self, node: NodeId, reason: &str, now: Duration) {
        self.avoid_node(node, reason, now);
        self.release_movable_requests(node, now);
    }

    pub(crate) fn avoid_node(&mut self, node: NodeId, reason: &str, now: Duration) {
        if self.router.ranking().last() != Some(&node) {
            self.report_slow_node(node, reason.to_owned());
        }
        self.router.demote(node, now);
        // The node that takes over may be far away, so the best of the others is probed soon.
        self.monitor.next_probe_at = Some(now + 2 * self.config.resend_delay);
        self.monitor.probe_count = 0;
    }

    pub(crate) fn report_slow_node(&mut self, node: NodeId, reason: String) {
        tracing::warn!(%node, reason, "moving away from an entry node");
        self.monitor.latencies.clear();
        self.statistics.move_count += 1;
        if self.statistics.slow_nodes.len() == MAX_REPORT_COUNT {
            self.statistics.slow_nodes.remove(0);
        }
        self.statistics
            .slow_nodes
            .push(SlowNodeReport { node, reason });
    }
}
