//! What this node knows about the other nodes: who is responsive, what they have stated and announced,
//! their clocks and delays, and which keys they confirm.

mod clocks;
mod key_lease;
mod latency;
mod link_queues;
mod peer;
mod processes;
#[cfg(test)]
mod tests;

use std::ops::Index;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, NodeId, Progress, SignedVoteVector};

use crate::api::{Event, Recipient};
use crate::environment::{Environment, MessageResult};
use crate::outbox::Outbox;
pub use clocks::Clocks;
pub use key_lease::KeyLease;
pub use latency::CertificationTime;
use link_queues::LinkQueues;
pub use peer::Peer;

/// One entry per node. This node's own entry holds only its vote vector and its syncs.
#[derive(Debug)]
pub struct Peers {
    peers: Vec<Peer>,
    queues: LinkQueues,
    key_lease: KeyLease,
}

impl Peers {
    pub fn new(committee: &Committee) -> Self {
        Self {
            peers: committee.nodes().map(|_| Peer::default()).collect(),
            queues: LinkQueues::default(),
            key_lease: KeyLease::new(committee),
        }
    }

    pub fn queues(&self) -> &LinkQueues {
        &self.queues
    }

    pub fn key_lease(&self) -> &KeyLease {
        &self.key_lease
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Peer)> + Clone {
        let peers = self.peers.iter().enumerate();
        peers.map(|(index, peer)| (NodeId(index as u8), peer))
    }

    pub fn get_vote_vectors(&self) -> impl Iterator<Item = &Arc<SignedVoteVector>> {
        self.peers.iter().filter_map(Peer::vote_vector)
    }

    /// Returns the responsive peers, each with its newest announcement.
    pub fn get_responsive(&self, uptime: Duration) -> impl Iterator<Item = (NodeId, &Progress)> {
        self.iter()
            .filter_map(move |(node, peer)| Some((node, peer.get_progress(uptime)?)))
    }

    /// Counts the responsive peers that vote, and this node if it does.
    pub fn count_voting_nodes(&self, env: &Environment, uptime: Duration) -> usize {
        let voting_peers = self.peers.iter().filter(|peer| peer.is_voting(uptime));
        voting_peers.count() + usize::from(env.is_voting())
    }

    pub fn record_declined_batches(&mut self, from: NodeId) {
        self.peers[from.index()].has_declined_batches = true;
    }

    /// Returns the recipients of this node's new batches: all peers but those that decline its lane.
    pub fn list_batch_recipients(&self, env: &Environment) -> Vec<Recipient> {
        let has_declined =
            |peer: &Peer| peer.has_declined_batches && peer.get_progress(env.uptime()).is_some();
        if !self.peers.iter().any(has_declined) {
            return vec![Recipient::All];
        }
        let recipients =
            (self.iter()).filter(|(node, peer)| *node != env.node && !has_declined(peer));
        recipients.map(|(node, _)| Recipient::Node(node)).collect()
    }

    /// Returns the peers whose key two processes are using.
    pub fn list_duplicated_nodes(&self, uptime: Duration) -> Vec<NodeId> {
        let duplicated = self
            .iter()
            .filter(|(_, peer)| peer.has_second_process(uptime));
        duplicated.map(|(node, _)| node).collect()
    }

    pub fn read_clocks(&self, env: &Environment) -> Clocks {
        let estimates =
            (self.peers.iter()).filter_map(|peer| peer.estimate_clock(env.node, env.now));
        let absent_clocks = (self.peers.iter())
            .filter(|peer| peer.get_progress(env.uptime()).is_none())
            .filter_map(|peer| peer.extrapolate_clock(env.uptime()));
        Clocks::new(env.now.wall, estimates, &env.committee).with_absent_clocks(absent_clocks)
    }

    pub fn set_connected(&mut self, node: NodeId, is_connected: bool) {
        self.peers[node.index()].is_connected = is_connected;
    }

    pub fn record_vote_vector(&mut self, vote_vector: Arc<SignedVoteVector>) {
        let signer = vote_vector.signer();
        self.peers[signer.index()].vote_vector = Some(vote_vector);
    }

    /// Must precede every use of `progress`, whose lists are indexed by lane and by instance.
    pub fn check_progress(env: &Environment, progress: &Progress) -> MessageResult {
        let node_count = env.committee.node_count();
        if progress.certified_heights.len() != node_count
            || progress.instances.len() != env.committee.instance_count()
            || progress.key_changes.replaced_counts.len() != node_count
        {
            return Err("progress with the wrong number of lanes or instances");
        }
        Ok(())
    }

    pub fn record_progress(&mut self, env: &Environment, from: NodeId, progress: Arc<Progress>) {
        self.peers[from.index()].record_progress(progress, env.node, env.uptime());
    }

    pub fn report_invalid_message(
        &mut self,
        peer: NodeId,
        cause: &'static str,
        outbox: &mut Outbox,
    ) {
        self.peers[peer.index()].invalid_message_count += 1;
        outbox.report(Event::InvalidMessage { peer, cause });
    }

    /// Charges the past `duration` to each peer that asks for empty batches in this node's lane.
    /// Returns true if one of them has budget left.
    pub fn grant_heartbeats(&mut self, env: &Environment, duration: Duration) -> bool {
        let mut is_granted = false;
        for peer in &mut self.peers {
            is_granted |= peer.grant_heartbeats(env.node, duration, env.uptime());
        }
        is_granted
    }

    /// Returns true if a key is now confirmed for a later view than before.
    pub fn update_key_lease(&mut self, env: &Environment) -> bool {
        let announcements = self.peers.iter().filter_map(Peer::last_progress);
        self.key_lease.count_confirmations(env, announcements)
    }

    /// Forgets all confirmations, since they were of the keys before `committee`.
    pub fn reset_key_lease(&mut self, committee: &Committee) {
        self.key_lease = KeyLease::new(committee);
    }
}

impl Index<NodeId> for Peers {
    type Output = Peer;

    fn index(&self, node: NodeId) -> &Peer {
        &self.peers[node.index()]
    }
}
