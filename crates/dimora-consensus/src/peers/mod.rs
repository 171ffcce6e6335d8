//! What this node knows about each node: its newest vote vector, its progress and its clock.

mod key_lease;
mod path;
mod processes;
#[cfg(test)]
mod tests;
mod vote_vectors;

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, NodeId, Progress, Role, SignedVoteVector, Timestamp, TokenBucket};

use crate::clocks::Clocks;
use crate::context::Context;
use crate::timers::RESPONSE_TIMEOUT;
pub use path::convert_to_short_ms;
use processes::PeerProcesses;

/// A peer gets frequent empty batches for this long, and then for one part in `HEARTBEAT_DIVISOR`
/// of the time. A recovery needs about 15 s of them.
const HEARTBEAT_BURST: Duration = Duration::from_secs(120);
const HEARTBEAT_DIVISOR: f64 = 50.0;

#[derive(Debug, Default)]
pub struct Peer {
    pub is_connected: bool,
    /// Set while its newest announcement is of another era.
    pub is_in_other_era: bool,
    pub vote_vector: Option<Arc<SignedVoteVector>>,
    /// The newest announcement, and the uptime at which it arrived.
    progress: Option<(Arc<Progress>, Duration)>,
    pub invalid_message_count: u64,
    /// The uptime until which this peer confirms this node's keys (see `key_lease.rs`).
    key_lease_end: Duration,
    /// The round trip of the newest announcement that it has echoed.
    ping: Duration,
    processes: PeerProcesses,
    /// In seconds of empty batches.
    heartbeat_budget: TokenBucket<Duration>,
}

impl Peer {
    pub fn record_progress(&mut self, progress: Arc<Progress>, uptime: Duration) {
        self.processes
            .record_announcement(progress.process_id, uptime);
        self.progress = Some((progress, uptime));
    }

    pub fn ping(&self) -> Duration {
        self.ping
    }

    pub fn last_progress(&self) -> Option<&Progress> {
        self.progress
            .as_ref()
            .map(|(progress, _)| progress.as_ref())
    }

    /// Returns the newest announcement if the peer is responsive.
    pub fn get_progress(&self, uptime: Duration) -> Option<&Progress> {
        let (progress, received_at) = self.progress.as_ref()?;
        (self.is_connected && uptime < *received_at + RESPONSE_TIMEOUT).then_some(progress)
    }

    pub fn is_voting(&self, uptime: Duration) -> bool {
        self.get_progress(uptime)
            .is_some_and(|progress| progress.role == Role::Voting)
    }

    pub fn estimate_clock(&self, uptime: Duration) -> Option<Timestamp> {
        let received_at = self.progress.as_ref()?.1;
        Some(
            self.get_progress(uptime)?
                .clock
                .saturating_add(uptime.saturating_sub(received_at)),
        )
    }
}

/// One entry per node. This node's own entry holds only its vote vector.
#[derive(Debug)]
pub struct Peers {
    peers: Vec<Peer>,
    /// The newest vote vector of each peer that has sent one since the last group commit.
    unchecked_vote_vectors: BTreeMap<NodeId, Arc<SignedVoteVector>>,
}

impl Peers {
    pub fn new(committee: &Committee) -> Self {
        let heartbeat_budget = TokenBucket::new(
            HEARTBEAT_DIVISOR.recip(),
            HEARTBEAT_BURST.as_secs_f64(),
            Duration::ZERO,
        );
        let peers = committee
            .nodes()
            .map(|_| Peer {
                heartbeat_budget,
                ..Peer::default()
            })
            .collect();
        Self {
            peers,
            unchecked_vote_vectors: BTreeMap::new(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Peer)> + Clone {
        self.peers
            .iter()
            .enumerate()
            .map(|(index, peer)| (NodeId(index as u8), peer))
    }

    pub fn get_vote_vectors(&self) -> impl Iterator<Item = &Arc<SignedVoteVector>> {
        self.peers
            .iter()
            .filter_map(|peer| peer.vote_vector.as_ref())
    }

    /// Returns the responsive peers, each with its newest announcement.
    pub fn get_responsive(&self, uptime: Duration) -> impl Iterator<Item = (NodeId, &Progress)> {
        self.iter()
            .filter_map(move |(node, peer)| Some((node, peer.get_progress(uptime)?)))
    }

    /// Returns true if a peer that has the budget asks for empty batches in `lane`, and charges each
    /// such peer for the next `duration`.
    pub fn grant_heartbeats(&mut self, lane: NodeId, duration: Duration, uptime: Duration) -> bool {
        let mut is_granted = false;
        for peer in &mut self.peers {
            is_granted |= (peer.get_progress(uptime))
                .is_some_and(|progress| progress.heartbeat_lanes.contains(&lane))
                && peer
                    .heartbeat_budget
                    .try_take(duration.as_secs_f64(), uptime);
        }
        is_granted
    }

    pub fn count_voting_nodes(&self, own_role: Role, uptime: Duration) -> usize {
        let voting_peers = self.peers.iter().filter(|peer| peer.is_voting(uptime));
        voting_peers.count() + usize::from(own_role == Role::Voting)
    }

    pub fn list_duplicated_peers(&self, uptime: Duration) -> Vec<NodeId> {
        self.iter()
            .filter(|(_, peer)| peer.processes.has_second_process(uptime))
            .map(|(node, _)| node)
            .collect()
    }

    pub fn read_clocks(&self, context: &Context) -> Clocks {
        let estimates = (self.peers.iter()).filter_map(|it| it.estimate_clock(context.now.uptime));
        Clocks::new(context.now.wall, estimates, &context.committee)
    }
}

impl Index<NodeId> for Peers {
    type Output = Peer;

    fn index(&self, node: NodeId) -> &Peer {
        &self.peers[node.index()]
    }
}

impl IndexMut<NodeId> for Peers {
    fn index_mut(&mut self, node: NodeId) -> &mut Peer {
        &mut self.peers[node.index()]
    }
}
