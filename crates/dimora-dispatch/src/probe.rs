//! Compares the entry node with another node now and then, by one ordered read through that node.
//! Of a busy bank's entry nodes, the slowest is compared. A node that the bank has left regains its rank if
//! it is no slower.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{ClientMessage, Digest, NodeId, SignedRequest};
use rand::RngExt;

use crate::dispatcher::Dispatcher;
use crate::effect::Effect;
use crate::health::ConnectionState;
use crate::monitor::Probe;

/// A probe must beat the median latency by this time, and by a fifth more unless the bank returns to
/// a node that it ranked higher at first.
const PROBE_MARGIN: Duration = Duration::from_millis(25);
const MIN_SAMPLE_COUNT: usize = 3;

impl Dispatcher {
    pub(crate) fn advance_probe(&mut self, now: Duration) {
        match &self.monitor.probe {
            Some(probe) if now.saturating_sub(probe.started_at) >= self.config.timeout => {
                self.cancel_probe(probe.node, now);
            }
            Some(_) => {}
            None => {
                if let Some((node, is_for_demotion)) = self.select_probed_node(now) {
                    self.start_probe(node, is_for_demotion, now);
                }
            }
        }
    }

    /// Judges the probe if `digest` from `node` is its receipt.
    pub(crate) fn finish_probe(&mut self, node: NodeId, digest: Digest, now: Duration) {
        let is_answered = |probe: &mut Probe| {
            let probe_digest = probe.request.as_ref().map(|request| request.digest());
            probe.is_sent && probe.node == node && probe_digest == Some(digest)
        };
        if let Some(probe) = self.monitor.probe.take_if(is_answered) {
            self.router.release(node);
            let latency = now.saturating_sub(probe.started_at);
            let entry_node = self.router.get_entry_node();
            let median = self.monitor.get_median_latency().unwrap_or_default();
            let threshold = latency + latency / 5 + PROBE_MARGIN;
            if probe.is_for_demotion {
                if latency <= median + median / 5 + PROBE_MARGIN {
                    self.router.restore_rank(node);
                } else {
                    self.router.prolong_demotion(node, now);
                }
            } else if let Some((slowest, slow_latency)) = self.find_slowest_entry_node(now) {
                if threshold < slow_latency {
                    let reason = format!(
                        "its latency is {slow_latency:.0?}, and node {node}'s {latency:.0?}"
                    );
                    self.report_slow_node(slowest, reason);
                    self.router.demote(slowest, now);
                    self.router.promote(node);
                }
            } else if threshold < median {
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

    /// Returns the node that is due for a probe, and whether its demotion is the reason.
    fn select_probed_node(&mut self, now: Duration) -> Option<(NodeId, bool)> {
        let interval = self.config.probe_interval?;
        let is_active = now < self.last_receipt_at + interval;
        let has_samples = self.monitor.latencies.len() >= MIN_SAMPLE_COUNT;
        // In a stall the probe would be late for no fault of the node.
        if has_samples
            && is_active
            && self.get_longest_wait(now) < self.last_latency + self.config.resend_delay
            && let Some(node) = (self.router).find_restorable_node(self.count_entry_nodes(now), now)
        {
            return Some((node, true));
        }
        if (self.monitor.next_probe_at).is_some_and(|time| now < time || !has_samples) {
            return None;
        }
        let next_probe_at = now + interval.mul_f64(self.router.rng.random_range(0.5..1.5));
        let is_first_call = self.monitor.next_probe_at.replace(next_probe_at).is_none();
        if is_first_call || !is_active {
            return None;
        }
        let entry_nodes = self.collect_entry_nodes(now);
        let mut candidates = self.router.ranking().to_vec();
        candidates.retain(|node| {
            let health = self.router.health(*node);
            !entry_nodes.contains(*node)
                && health.has_capacity(now)
                && now >= health.demotion.ends_at
        });
        let index = self.monitor.probe_count.checked_rem(candidates.len())?;
        self.monitor.probe_count += 1;
        Some((candidates[index], false))
    }

    fn start_probe(&mut self, node: NodeId, is_for_demotion: bool, now: Duration) {
        self.monitor.probe = Some(Probe {
            node,
            started_at: now,
            request: None,
            is_sent: false,
            is_for_demotion,
        });
        self.router.connect(node, now);
        self.router.effects.push_back(Effect::SignProbe);
    }

    /// Takes the read that [`Effect::SignProbe`] has asked for.
    pub fn handle_signed_probe(&mut self, request: Arc<SignedRequest>, now: Duration) {
        if let Some(probe) = &mut self.monitor.probe {
            probe.request.get_or_insert(request);
            self.send_probe(now);
        }
    }

    /// Sends the probe once it is signed and its connection is open, so that it times neither.
    pub(crate) fn send_probe(&mut self, now: Duration) {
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

    pub(crate) fn cancel_probe(&mut self, node: NodeId, now: Duration) {
        if let Some(probe) = self.monitor.probe.take_if(|probe| probe.node == node) {
            if probe.is_sent {
                self.router.release(node);
            }
            if probe.is_for_demotion {
                self.router.prolong_demotion(node, now);
            }
        }
    }
}
