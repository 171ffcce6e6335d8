//! What the echoes and sync times in the announcements show of the links and disks.

use std::time::Duration;

use dimora_types::{Height, NodeId};

use super::{Peer, Peers};
use crate::environment::Environment;
use crate::tally::{find_nth_highest, find_nth_lowest};

/// The longest time to a certificate that distant or slow nodes explain.
const MAX_CERTIFICATION_TIME: Duration = Duration::from_secs(5);

/// How long a batch of this node takes to be certified if it meets no queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct CertificationTime {
    /// By the least round trips of the last seconds.
    pub recent: Duration,
    /// By those of the last minutes.
    pub long_term: Duration,
    /// Set while messages wait on most links. `recent` may then include that queue.
    pub has_link_queue: bool,
}

impl Peers {
    /// Call it at each tick, with the duration of this node's group commits.
    pub fn sample_delays(&mut self, env: &Environment, sync_duration: Duration) {
        let own_entry = &mut self.peers[env.node.index()];
        own_entry.sync.record_sample(sync_duration, env.uptime());
        let delay = self.measure_common_queue_delay(env);
        self.queues.record_sample(delay, env.config.tick_interval);
    }

    /// Returns the newest round trip with `node`, if it is responsive.
    pub fn measure_round_trip(&self, env: &Environment, node: NodeId) -> Option<Duration> {
        if node == env.node {
            return Some(Duration::ZERO);
        }
        // An echo waits for an announcement of each side.
        let echo_age = self[node].measure_echo_age(env.node, env.uptime())?;
        Some(echo_age.saturating_sub(env.config.progress_interval * 2))
    }

    /// Returns for each node the time of a round trip with it and of two of its syncs, since a vote waits
    /// for the current group commit and for its own. It is `None` for an unresponsive node.
    pub fn measure_latencies(
        &self,
        env: &Environment,
        own_sync_duration: Duration,
    ) -> impl Iterator<Item = Option<Duration>> {
        self.iter().map(move |(node, peer)| {
            if node == env.node {
                return Some(own_sync_duration * 2);
            }
            let round_trip = self.measure_round_trip(env, node)?;
            let syncs_ms = peer.get_progress(env.uptime())?.sync_ms.saturating_mul(2);
            Some(round_trip + Duration::from_millis(syncs_ms))
        })
    }

    /// Returns the latency that 2f+1 nodes meet. No primary has a part in it, and f nodes can move it
    /// only within the range of the correct nodes' latencies.
    pub fn measure_quorum_latency(
        &self,
        env: &Environment,
        own_sync_duration: Duration,
    ) -> Duration {
        let latencies = self
            .measure_latencies(env, own_sync_duration)
            .map(|latency| latency.unwrap_or(Duration::MAX));
        let latency = find_nth_highest(latencies, env.committee.weak_quorum()).unwrap_or_default();
        // A primary can count the acks of a batch only once it has the batch.
        latency.saturating_add(self.queues.get_batch_delay())
    }

    /// Returns by how much the round trip to `node` exceeds its baseline, if it is responsive.
    pub fn measure_queue_delay(&self, env: &Environment, node: NodeId) -> Option<Duration> {
        if node == env.node {
            return Some(Duration::ZERO);
        }
        let peer = &self[node];
        // An echo waits for the peer's next announcement, which leaves at a tick.
        let max_wait = env.config.progress_interval + env.config.tick_interval;
        let delay = (peer.long_term_round_trip.get_excess()).saturating_sub(max_wait);
        peer.get_progress(env.uptime()).map(|_| delay)
    }

    /// Returns the least time between two vote vectors to `node`.
    pub fn get_vote_interval(&self, env: &Environment, node: NodeId) -> Duration {
        let delay = self.measure_queue_delay(env, node).unwrap_or_default();
        self.queues.get_vote_interval(delay)
    }

    /// Returns the (f+1)-th highest queue delay. f hostile nodes and one slow link could set that, and so
    /// stop the fetches on the idle links. It is therefore capped at twice the (f+2)-th highest, for which
    /// an unresponsive peer counts as delayed.
    fn measure_common_queue_delay(&self, env: &Environment) -> Duration {
        let find_delay = |unresponsive_delay, rank| {
            let delays = (env.committee.nodes()).map(|node| {
                self.measure_queue_delay(env, node)
                    .unwrap_or(unresponsive_delay)
            });
            find_nth_highest(delays, rank).unwrap_or_default()
        };
        let rank = env.committee.weak_quorum();
        let limit = find_delay(Duration::MAX, rank + 1).saturating_mul(2);
        find_delay(Duration::ZERO, rank).min(limit)
    }

    /// Counts the links and disks of the peers that have acked this node's lane up to `delivered_height`.
    /// A distant or slow node that the quorum needs is thus not taken for an overload.
    pub fn estimate_certification_time(
        &self,
        env: &Environment,
        delivered_height: Height,
    ) -> CertificationTime {
        let own_time = self[env.node].sync.get_baseline() * 2;
        let estimate_time = |get_round_trip: fn(&Peer) -> Duration| {
            let times = self.peers.iter().filter_map(|peer| {
                peer.get_progress(env.uptime())?;
                let ack = peer.vote_vector()?.acks[env.node.index()];
                let syncs = peer.sync.get_baseline().saturating_mul(2);
                (ack.stored.height >= delivered_height)
                    .then(|| syncs.saturating_add(get_round_trip(peer)))
            });
            let peer_time = find_nth_lowest(times, env.committee.quorum() - 1);
            peer_time.map_or(Duration::ZERO, |time| {
                time.saturating_add(own_time).min(MAX_CERTIFICATION_TIME)
            })
        };
        CertificationTime {
            recent: estimate_time(|peer| peer.round_trip.get_baseline()),
            long_term: estimate_time(|peer| peer.long_term_round_trip.get_baseline()),
            has_link_queue: self.queues.has_shared_queue(),
        }
    }
}
