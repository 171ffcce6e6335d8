//! What the echoes and sync times in the announcements show of the links and disks.

use std::time::Duration;

use dimora_types::NodeId;

use super::Replica;
use crate::peers::Peer;
use crate::tally::{find_nth_highest, find_nth_lowest};

/// The longest time to a certificate that distant or slow nodes explain.
const MAX_CERTIFICATION_TIME: Duration = Duration::from_secs(5);

impl Replica {
    /// Returns for each node the time of a round trip with it and of two of its syncs, since a vote waits
    /// for the current group commit and for its own. It is `None` for an unresponsive node.
    pub(crate) fn measure_latencies(&self) -> impl Iterator<Item = Option<Duration>> {
        let uptime = self.env.uptime();
        self.peers.iter().map(move |(node, peer)| {
            if node == self.env.node {
                return Some(self.committer.get_sync_duration(self.env.uptime()) * 2);
            }
            // An echo waits for an announcement of each side.
            let round_trip = (peer.measure_echo_age(self.env.node, uptime)?)
                .saturating_sub(self.env.config.progress_interval * 2);
            let syncs_ms = peer.get_progress(uptime)?.sync_ms.saturating_mul(2);
            Some(round_trip + Duration::from_millis(syncs_ms))
        })
    }

    /// Returns the latency that 2f+1 nodes meet. No primary has a part in it, and f nodes can move it
    /// only within the range of the correct nodes' latencies.
    pub(crate) fn measure_quorum_latency(&self) -> Duration {
        let latencies = (self.measure_latencies()).map(|latency| latency.unwrap_or(Duration::MAX));
        let latency =
            find_nth_highest(latencies, self.env.committee.weak_quorum()).unwrap_or_default();
        // A primary can count the acks of a batch only once it has the batch.
        latency.saturating_add(self.peers.queues.get_batch_delay())
    }

    pub(super) fn record_round_trip(&mut self, node: NodeId) {
        let (peer, uptime) = (&mut self.peers[node], self.env.uptime());
        if let Some(age) = peer.measure_echo_age(self.env.node, uptime) {
            peer.round_trip.record_sample(age, uptime);
            peer.long_term_round_trip.record_sample(age, uptime);
        }
    }

    /// Returns by how much the round trip to `node` exceeds its baseline, if it is responsive.
    pub(super) fn measure_queue_delay(&self, node: NodeId) -> Option<Duration> {
        if node == self.env.node {
            return Some(Duration::ZERO);
        }
        let peer = &self.peers[node];
        // An echo waits for the peer's next announcement, which leaves at a tick.
        let max_wait = self.env.config.progress_interval + self.env.config.tick_interval;
        let delay = (peer.long_term_round_trip.get_excess()).saturating_sub(max_wait);
        peer.get_progress(self.env.uptime()).map(|_| delay)
    }

    /// Returns the queue delay that f+1 responsive peers reach, up to twice that of f+2 peers with the
    /// unresponsive ones. Otherwise f nodes and one slow link would stop the fetches on the idle links.
    fn measure_common_queue_delay(&self) -> Duration {
        let find_delay = |unresponsive_delay, rank| {
            let delays = (self.env.committee.nodes())
                .map(|node| self.measure_queue_delay(node).unwrap_or(unresponsive_delay));
            find_nth_highest(delays, rank).unwrap_or_default()
        };
        let rank = self.env.committee.weak_quorum();
        let limit = find_delay(Duration::MAX, rank + 1).saturating_mul(2);
        find_delay(Duration::ZERO, rank).min(limit)
    }

    /// Returns the time to a certificate without any queue, on the links and disks of the nodes that
    /// ack this node's lane. A distant or slow node that the quorum needs is thus no overload.
    fn estimate_certification_time(&self, get_round_trip: fn(&Peer) -> Duration) -> Duration {
        let delivered_height = self.lanes[self.env.node.index()].store.delivered().height;
        let times = self.peers.iter().filter_map(|(_, peer)| {
            peer.get_progress(self.env.uptime())?;
            let ack = peer.statement.as_ref()?.acks[self.env.node.index()];
            let syncs = peer.sync.get_baseline().saturating_mul(2);
            (ack.stored.height >= delivered_height)
                .then(|| syncs.saturating_add(get_round_trip(peer)))
        });
        let peer_time = find_nth_lowest(times, self.env.committee.quorum() - 1);
        let own_time = self.peers[self.env.node].sync.get_baseline() * 2;
        peer_time.map_or(Duration::ZERO, |time| {
            time.saturating_add(own_time).min(MAX_CERTIFICATION_TIME)
        })
    }

    pub(super) fn update_congestion(&mut self) {
        let (uptime, sync_duration) = (
            self.env.uptime(),
            self.committer.get_sync_duration(self.env.uptime()),
        );
        self.peers[self.env.node]
            .sync
            .record_sample(sync_duration, uptime);
        let delay = self.measure_common_queue_delay();
        (self.peers.queues).record_sample(delay, self.env.config.tick_interval);
        self.congestion.expected_time =
            self.estimate_certification_time(|peer| peer.round_trip.get_baseline());
        self.admission_window.expected_time =
            self.estimate_certification_time(|peer| peer.long_term_round_trip.get_baseline());
    }
}
