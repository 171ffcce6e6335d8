//! The order in which nodes get requests, and the age at which a request is late.
//!
//! A client keeps connections to its f+2 best nodes, of which two are correct. A late receipt ranks its
//! node behind the others of those for a while, since a needless change costs nothing. A node that is
//! shown to have held a request or a receipt is distrusted, and ranked last.

use std::time::Duration;

use dimora_types::{Committee, NodeId};

use crate::node_set::NodeSet;
use crate::slowdown::Slowdown;
use crate::statistics::SlowNodeReport;

const AVOIDANCE_DURATION: Duration = Duration::from_secs(10);
/// It doubles each time, up to 16 times this.
const DISTRUST_DURATION: Duration = Duration::from_secs(60);
const MAX_DISTRUST_EXPONENT: u32 = 4;
/// The greatest lookup delay, as a multiple of the configured one.
const MAX_DELAY_FACTOR: u32 = 4;
const MAX_REPORT_COUNT: usize = 16;

#[derive(Clone, Copy, Default)]
struct Standing {
    preferred_until: Duration,
    avoided_until: Duration,
    overdue_until: Duration,
    distrusted_until: Duration,
    distrust_count: u32,
    /// Of the last request that only this node held.
    latency: Duration,
    punctual_receipt_at: Duration,
}

pub(crate) struct Failover {
    initial_ranking: Vec<NodeId>,
    ranking: Vec<NodeId>,
    standings: Vec<Standing>,
    standby_nodes: Vec<NodeId>,
    max_faulty: usize,
    /// The configured entry node, which is left only if it is distrusted.
    pinned_node: Option<NodeId>,
    min_lookup_delay: Duration,
    pub slowdown: Slowdown,
    pub move_count: u64,
    pub reports: Vec<SlowNodeReport>,
}

impl Failover {
    pub fn new(
        committee: &Committee,
        ranking: Vec<NodeId>,
        pinned_node: Option<NodeId>,
        min_lookup_delay: Duration,
    ) -> Self {
        let mut failover = Self {
            standings: vec![Standing::default(); ranking.len()],
            initial_ranking: ranking.clone(),
            ranking,
            standby_nodes: Vec::new(),
            max_faulty: committee.max_faulty(),
            pinned_node,
            min_lookup_delay,
            slowdown: Slowdown::default(),
            move_count: 0,
            reports: Vec::new(),
        };
        failover.update_ranking(NodeSet::default(), Duration::ZERO);
        failover
    }

    /// Every node once, best first.
    pub fn ranking(&self) -> &[NodeId] {
        &self.ranking
    }

    pub fn standby_nodes(&self) -> &[NodeId] {
        &self.standby_nodes
    }

    /// Returns the f nodes that the client ranked first at its start.
    pub fn list_nearest_nodes(&self) -> NodeSet {
        self.initial_ranking[..self.max_faulty]
            .iter()
            .copied()
            .collect()
    }

    pub fn list_distrusted_nodes(&self, now: Duration) -> NodeSet {
        let is_distrusted = |node: &NodeId| now < self.standings[node.index()].distrusted_until;
        self.ranking
            .iter()
            .rev()
            .copied()
            .take_while(is_distrusted)
            .collect()
    }

    /// A node in `failed_nodes` keeps its rank, so that the client returns to it, but is no standby node.
    pub fn update_ranking(&mut self, failed_nodes: NodeSet, now: Duration) {
        let working =
            (self.initial_ranking.iter().copied()).filter(|node| !failed_nodes.contains(*node));
        self.standby_nodes.clear();
        self.standby_nodes.extend(working.take(self.max_faulty + 2));
        let last_index =
            (self.initial_ranking.iter()).position(|node| Some(node) == self.standby_nodes.last());
        let near_count = last_index.map_or(0, |index| index + 1);
        self.ranking.clone_from(&self.initial_ranking);
        let get_future = |time: Duration| Some(time).filter(|time| now < *time);
        self.ranking[..near_count].sort_by_key(|node| {
            let standing = &self.standings[node.index()];
            (
                get_future(standing.avoided_until),
                now < standing.overdue_until,
                now >= standing.preferred_until,
            )
        });
        (self.ranking)
            .sort_by_key(|node| get_future(self.standings[node.index()].distrusted_until));
    }

    /// A cluster that is slow through every standby node gets fewer lookups.
    pub fn get_lookup_delay(&self, now: Duration) -> Duration {
        self.add_margin(self.slowdown.get_latency(now))
            .max(self.get_punctual_latency())
    }

    /// Hostile nodes cannot raise the least latency.
    fn get_punctual_latency(&self) -> Duration {
        let latencies = self
            .standby_nodes
            .iter()
            .map(|node| self.standings[node.index()].latency);
        self.add_margin(latencies.min().unwrap_or_default())
    }

    fn add_margin(&self, latency: Duration) -> Duration {
        (latency * 5 / 4).clamp(
            self.min_lookup_delay,
            self.min_lookup_delay * MAX_DELAY_FACTOR,
        )
    }

    /// A late receipt among punctual ones is the sign of a lost packet. It does not count, or a busy bank
    /// would keep leaving its open connections for farther nodes. Lookups expose a node that holds some.
    pub fn record_latency(&mut self, node: NodeId, sent_at: Duration, now: Duration) {
        let latency = now - sent_at;
        let standing = self.standings[node.index()];
        if latency <= self.get_punctual_latency() {
            self.standings[node.index()].punctual_receipt_at = now;
        } else if standing.punctual_receipt_at <= sent_at {
            // One late receipt may be due to a stall, so only a repetition is reported.
            let previous_late_at = standing.avoided_until.saturating_sub(AVOIDANCE_DURATION);
            if standing.avoided_until <= sent_at
                && standing.punctual_receipt_at < previous_late_at
                && self
                    .standings
                    .iter()
                    .any(|it| it.punctual_receipt_at > previous_late_at)
            {
                self.report_node(
                    node,
                    "its receipts were late twice, and another node's were not",
                );
            }
            self.avoid_node(node, now + AVOIDANCE_DURATION);
        }
        self.standings[node.index()].latency = latency;
    }

    /// `node` holds a request from `sent_at` that is being looked up. New ones go elsewhere meanwhile.
    pub fn record_overdue_request(&mut self, node: NodeId, sent_at: Duration, now: Duration) {
        let standing = &mut self.standings[node.index()];
        let is_silent = standing.punctual_receipt_at <= sent_at + self.min_lookup_delay / 4 * 3;
        if is_silent && self.pinned_node != Some(node) {
            standing.overdue_until = now + self.min_lookup_delay;
        }
    }

    /// `node` has held a request for long, and has then refused it or disconnected.
    pub fn record_late_failure(&mut self, node: NodeId, now: Duration) {
        self.avoid_node(node, now + DISTRUST_DURATION);
    }

    /// `node` has served a request that another node held. The next untried node could be hostile too.
    pub fn prefer_node(&mut self, node: NodeId, now: Duration) {
        self.standings[node.index()].preferred_until = now + DISTRUST_DURATION;
    }

    /// Gives `node` its initial rank back, ahead of the nodes that took over from it.
    pub fn restore_node(&mut self, node: NodeId) {
        let standing = &mut self.standings[node.index()];
        standing.preferred_until = std::mem::take(&mut standing.distrusted_until);
        standing.avoided_until = Duration::ZERO;
    }

    fn avoid_node(&mut self, node: NodeId, until: Duration) {
        let standing = &mut self.standings[node.index()];
        if self.pinned_node != Some(node) {
            standing.avoided_until = standing.avoided_until.max(until);
        }
    }

    pub fn distrust_node(&mut self, node: NodeId, reason: &str, now: Duration) {
        let standing = &mut self.standings[node.index()];
        if now < standing.distrusted_until {
            return;
        }
        let factor = 1 << standing.distrust_count.min(MAX_DISTRUST_EXPONENT);
        standing.distrusted_until = now + DISTRUST_DURATION * factor;
        standing.distrust_count += 1;
        // More than f nodes are not all hostile, and the bank may need their capacity.
        let mut others: Vec<_> = (self.standings.iter_mut().enumerate())
            .filter(|(index, it)| *index != node.index() && now < it.distrusted_until)
            .collect();
        if others.len() >= self.max_faulty
            && let Some((_, oldest)) = others.iter_mut().min_by_key(|(_, it)| it.distrusted_until)
        {
            oldest.distrusted_until = now;
        }
        self.report_node(node, reason);
    }

    fn report_node(&mut self, node: NodeId, reason: &str) {
        tracing::warn!(%node, reason, "moving away from an entry node");
        self.move_count += 1;
        if self.reports.len() == MAX_REPORT_COUNT {
            self.reports.remove(0);
        }
        self.reports.push(SlowNodeReport {
            node,
            reason: reason.to_owned(),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_receipt_counts_only_without_a_punctual_one_during_its_wait() {
        let ranking: Vec<_> = (0..4).map(NodeId).collect();
        let mut failover = Failover {
            standings: vec![Standing::default(); ranking.len()],
            initial_ranking: ranking.clone(),
            standby_nodes: ranking[..3].to_vec(),
            ranking,
            max_faulty: 1,
            pinned_node: None,
            min_lookup_delay: Duration::from_millis(350),
            slowdown: Slowdown::default(),
            move_count: 0,
            reports: Vec::new(),
        };
        for (times_ms, expected_node) in [([100, 350], 0), ([50, 500], 0), ([400, 900], 1)] {
            let [sent_at, now] = times_ms.map(Duration::from_millis);
            failover.record_latency(NodeId(0), sent_at, now);
            failover.update_ranking(NodeSet::default(), now);
            assert_eq!(failover.ranking()[0], NodeId(expected_node));
        }
    }
}
