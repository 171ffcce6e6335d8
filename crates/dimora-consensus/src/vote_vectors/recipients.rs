//! Decides which peers get each vote vector of this node.
//!
//! The pacing of group commits follows the queue that f+1 links share, so it keeps the typical link just
//! full, and the queue of the busiest one would grow without limit. A vote vector supersedes the
//! earlier ones. So while the links are congested, a peer with a longer queue gets fewer vote
//! vectors. A peer that feigns a queue slows only its own votes.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{PeerMessage, SignedVoteVector};

use crate::api::Recipient;
use crate::environment::Environment;
use crate::outbox::Outbox;
use crate::peers::Peers;

#[derive(Clone, Copy, Debug, Default)]
struct PeerState {
    sent_at: Duration,
    is_behind: bool,
}

#[derive(Debug)]
pub struct VoteVectorRecipients(Vec<PeerState>);

impl VoteVectorRecipients {
    pub fn new(node_count: usize) -> Self {
        Self(vec![PeerState::default(); node_count])
    }

    /// Sends `vote_vector` after the next group commit, except to the peers whose interval has not passed.
    pub fn send_vote_vector(
        &mut self,
        env: &Environment,
        vote_vector: &Arc<SignedVoteVector>,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        for (node, state) in env.committee.nodes().zip(&mut self.0) {
            state.is_behind = env.uptime() < state.sent_at + peers.get_vote_interval(env, node);
            if !state.is_behind {
                state.sent_at = env.uptime();
            }
        }
        let message = PeerMessage::VoteVector(vote_vector.clone());
        if self.0.iter().all(|state| !state.is_behind) {
            return outbox.send_after_commit(Recipient::All, message);
        }
        for (node, state) in env.committee.nodes().zip(&self.0) {
            if node != env.node && !state.is_behind {
                outbox.send_after_commit(Recipient::Node(node), message.clone());
            }
        }
    }

    /// Sends `vote_vector`, this node's last, to the peers that have missed it and whose interval has passed.
    pub fn send_missed_vote_vector(
        &mut self,
        env: &Environment,
        vote_vector: &Arc<SignedVoteVector>,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        for (node, state) in env.committee.nodes().zip(&mut self.0) {
            if state.is_behind && env.uptime() >= state.sent_at + peers.get_vote_interval(env, node)
            {
                *state = PeerState {
                    sent_at: env.uptime(),
                    is_behind: false,
                };
                let message = PeerMessage::VoteVector(vote_vector.clone());
                outbox.send_after_commit(Recipient::Node(node), message);
            }
        }
    }
}
