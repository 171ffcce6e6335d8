//! Ranks a slow node last, until a probe shows that it has recovered.
//!
//! One late write makes all banks of a correct node leave it, and the cluster then lacks that lane. So the first
//! probe follows within seconds. A censor can answer probes too, so each further demotion lasts longer.

use std::ops::Range;
use std::time::Duration;

use dimora_types::NodeId;
use rand::RngExt;

use super::Router;

/// The banks that have left a node together return one after the other.
const INITIAL_DURATION: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(10);
const DURATION_FACTOR: u32 = 4;
/// Also the time without a demotion after which the next one has the initial duration.
const MAX_DURATION: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(crate) struct Demotion {
    /// The node is not probed before this time.
    pub ends_at: Duration,
    /// Unset once a probe has restored the node's rank.
    pub is_active: bool,
    duration: Duration,
}

impl Router {
    pub fn demote(&mut self, node: NodeId, now: Duration) {
        self.ranking.retain(|other| *other != node);
        self.ranking.push(node);
        let health = self.health_mut(node);
        health.last_used_at = now;
        health.late_failure_count = 0;
        if now >= health.demotion.ends_at {
            self.prolong_demotion(node, now);
        }
    }

    pub fn prolong_demotion(&mut self, node: NodeId, now: Duration) {
        let initial_duration = self.rng.random_range(INITIAL_DURATION);
        let demotion = &mut self.health_mut(node).demotion;
        if now >= demotion.ends_at + MAX_DURATION {
            demotion.duration = Duration::ZERO;
        }
        demotion.duration =
            (DURATION_FACTOR * demotion.duration).clamp(initial_duration, MAX_DURATION);
        demotion.ends_at = now + demotion.duration;
        demotion.is_active = true;
    }

    /// Returns a node that was among the best `node_count` at first, and whose demotion awaits a probe.
    pub fn find_restorable_node(&self, node_count: usize, now: Duration) -> Option<NodeId> {
        let mut nodes = self.initial_ranking.iter().copied().take(node_count);
        nodes.find(|node| {
            let health = self.health(*node);
            health.demotion.is_active && now >= health.demotion.ends_at
        })
    }

    /// Ranks `node` before all nodes that it preceded at first.
    pub fn restore_rank(&mut self, node: NodeId) {
        self.health_mut(node).demotion.is_active = false;
        let index = (self.ranking.iter()).position(|other| self.is_preferred(node, *other));
        self.ranking.retain(|other| *other != node);
        self.ranking.insert(index.unwrap_or_default(), node);
    }
}
