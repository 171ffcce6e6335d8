//! Moves away from an entry node that censors or delays the bank.
//!
//! A late receipt alone proves nothing, since the whole cluster may have stalled. Four things do:
//!
//! - The receipt names the lane that carried the request. If that is the lane of a node that got
//!   the request later, the earlier holders did not pass it on.
//! - A holder ordered the request, but does not deliver the receipt that another node delivered.
//! - A node repeatedly holds requests and then refuses them or closes the connection.
//! - A read through another node is clearly faster than recent requests.

use std::collections::VecDeque;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{ClientMessage, Digest, NodeId, Receipt, SignedRequest};
use rand::RngExt;

use super::health::ConnectionState;
use super::{Dispatcher, Effect, PendingRequest};
use crate::statistics::SlowNodeReport;

const SAMPLE_COUNT: usize = 9;
const MIN_SAMPLE_COUNT: usize = 3;
/// The latency of a larger request is not comparable with that of a probe.
const MAX_SAMPLED_REQUEST_BYTES: usize = 16 << 10;
/// A probe must beat the median latency by this time, and by a fifth more unless the bank returns to
/// a node that it ranked higher at first.
const PROBE_MARGIN: Duration = Duration::from_millis(25);
const MAX_LATE_FAILURE_COUNT: u32 = 3;
const MAX_REPORT_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct EntryMonitor {
    latencies: VecDeque<Duration>,
    missing_receipt: Option<MissingReceipt>,
    probe: Option<Probe>,
    next_probe_at: Option<Duration>,
    probe_count: usize,
}

impl EntryMonitor {
    pub fn get_median_latency(&self) -> Option<Duration> {
        let mut latencies = Vec::from(self.latencies.clone());
        latencies.sort();
        latencies.get(latencies.len() / 2).copied()
    }
}

/// A receipt that `sender` has delivered, and that `carrier` must deliver by `deadline`.
struct MissingReceipt {
    digest: Digest,
    carrier: NodeId,
    sender: NodeId,
    deadline: Duration,
}

struct Probe {
    node: NodeId,
    /// When the probe started, and later when it was sent.
    started_at: Duration,
    request: Option<Arc<SignedRequest>>,
    is_sent: bool,
}

impl Dispatcher {
    /// Judges the nodes that were sent a request, once `sender` has delivered its receipt.
    pub(super) fn judge_holders(
        &mut self,
        pending: &PendingRequest,
        sender: NodeId,
        receipt: &Receipt,
        now: Duration,
    ) {
        if pending.request.encoded_len() <= MAX_SAMPLED_REQUEST_BYTES {
            if self.monitor.latencies.len() == SAMPLE_COUNT {
                self.monitor.latencies.pop_front();
            }
            self.monitor
                .latencies
                .push_back(now.saturating_sub(pending.submitted_at));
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
        let carrier = match pending.holders.iter().find(|holder| holder.node == lane) {
            // An earlier call ordered the request, or the first holder passed it to another node.
            None if !pending.recipients.contains(lane) => pending.holders.first(),
            carrier => carrier,
        };
        // Otherwise an earlier holder ordered the request and then failed.
        let Some(carrier) = carrier else {
            return;
        };
        let allowance = self.config.resend_delay / 2;
        // Under overload every lane is slow and their queues differ, and a move would have all of the
        // node's requests ordered twice. Those of a censor grow older until they exceed any margin.
        let excess = now.saturating_sub(carrier.sent_at + self.config.resend_delay);
        let overtake_margin = allowance.max(2 * excess);
        for holder in &pending.holders {
            if holder.sent_at + overtake_margin <= carrier.sent_at {
                // The carrier is the one node that is known to serve this bank.
                self.router.promote(carrier.node);
                self.demote(
                    holder.node,
                    "a request sent later to another node overtook it",
                    now,
                );
            } else if holder.node == carrier.node && carrier.node != sender {
                // After a stall the blocks are large, and nodes finish them at different times.
                let latency = now.saturating_sub(pending.submitted_at);
                let (digest, deadline) =
                    (receipt.request_digest(), now + allowance.max(latency / 4));
                self.monitor.missing_receipt.get_or_insert(MissingReceipt {
                    digest,
                    carrier: carrier.node,
                    sender,
                    deadline,
                });
            }
        }
    }

    /// Judges a node that fails the first of `sequences` that it holds, without a receipt.
    pub(super) fn judge_failure(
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
    pub(super) fn monitor_receipt(&mut self, node: NodeId, receipt: &Receipt, now: Duration) {
        let digest = receipt.request_digest();
        self.monitor
            .missing_receipt
            .take_if(|missing| (missing.carrier, missing.digest) == (node, digest));
        let is_answered = |probe: &mut Probe| {
            let probe_digest = probe.request.as_ref().map(|request| request.digest());
            probe.is_sent && probe.node == node && probe_digest == Some(digest)
        };
        if let Some(probe) = self.monitor.probe.take_if(is_answered) {
            self.router.release(node);
            let latency = now.saturating_sub(probe.started_at);
            let entry_node = self.router.get_entry_node();
            let median = self.monitor.get_median_latency().unwrap_or_default();
            if latency + latency / 5 + PROBE_MARGIN < median {
                let reason =
                    format!("its latency is {median:.0?}, and node {node}'s {latency:.0?}");
                self.report_slow_node(entry_node, reason);
                self.router.promote(node);
            } else if latency + PROBE_MARGIN < median && self.router.is_preferred(node, entry_node)
            {
                self.monitor.latencies.clear();
                self.router.promote(node);
            }
        }
    }

    pub(super) fn monitor_entry_node(&mut self, now: Duration) {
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
        match &self.monitor.probe {
            Some(probe) if now.saturating_sub(probe.started_at) >= self.config.timeout => {
                self.cancel_probe(probe.node);
            }
            Some(_) => {}
            None => self.start_probe(now),
        }
    }

    /// Ranks `node` last, and moves the requests that it holds to the next node. Its connection stays
    /// open for a moment, since it may only be late with their receipts.
    pub(super) fn demote(&mut self, node: NodeId, reason: &str, now: Duration) {
        self.avoid_node(node, reason, now);
        self.release_requests(node, now);
    }

    fn avoid_node(&mut self, node: NodeId, reason: &str, now: Duration) {
        self.report_slow_node(node, reason.to_owned());
        self.router.demote(node, now);
        // The node that takes over may be far away, so the best of the others is probed soon.
        self.monitor.next_probe_at = Some(now + 2 * self.config.resend_delay);
        self.monitor.probe_count = 0;
    }

    fn report_slow_node(&mut self, node: NodeId, reason: String) {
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

    fn start_probe(&mut self, now: Duration) {
        let Some(interval) = self.config.probe_interval else {
            return;
        };
        if self
            .monitor
            .next_probe_at
            .is_some_and(|time| now < time || self.monitor.latencies.len() < MIN_SAMPLE_COUNT)
        {
            return;
        }
        let next_probe_at = now + interval.mul_f64(self.router.rng.random_range(0.5..1.5));
        let is_first_call = self.monitor.next_probe_at.replace(next_probe_at).is_none();
        let is_active = now < self.last_receipt_at + interval;
        if is_first_call || !is_active {
            return;
        }
        let entry_node = self.router.get_entry_node();
        let mut candidates = self.router.ranking().to_vec();
        candidates.retain(|node| {
            let health = self.router.health(*node);
            *node != entry_node && health.has_capacity(now) && now >= health.demoted_until
        });
        if let Some(index) = self.monitor.probe_count.checked_rem(candidates.len()) {
            let node = candidates[index];
            self.monitor.probe_count += 1;
            self.monitor.probe = Some(Probe {
                node,
                started_at: now,
                request: None,
                is_sent: false,
            });
            self.router.connect(node, now);
            self.router.effects.push(Effect::SignProbe);
        }
    }

    pub fn submit_probe(&mut self, request: Arc<SignedRequest>, now: Duration) {
        if let Some(probe) = &mut self.monitor.probe {
            probe.request.get_or_insert(request);
            self.send_probe(now);
        }
    }

    /// Sends the probe once it is signed and its connection is open, so that it times neither.
    pub(super) fn send_probe(&mut self, now: Duration) {
        if let Some(probe) = self.monitor.probe.as_mut().filter(|probe| !probe.is_sent)
            && let Some(request) = probe.request.clone()
            && self.router.health(probe.node).connection == ConnectionState::Open
        {
            (probe.started_at, probe.is_sent) = (now, true);
            self.router.send(
                probe.node,
                ClientMessage::Submit {
                    request,
                    is_resend: false,
                },
                now,
            );
        }
    }

    pub(super) fn cancel_probe(&mut self, node: NodeId) {
        if self
            .monitor
            .probe
            .take_if(|probe| probe.node == node)
            .is_some_and(|probe| probe.is_sent)
        {
            self.router.release(node);
        }
    }
}
