//! Finds out at every start whether the disk is current, and rejoins safely if it is not.
//!
//! A node cannot tell an old disk from a current one, so it asks its peers for the newest vote vector
//! that it has signed (`probe.rs`). If it has lost data, it may have forgotten votes. It then signs
//! nothing until the master has passed its floor (`floors.rs`).
//!
//! An empty disk is either new or lost, and 2f+1 empty peers cannot tell which. So a node that has
//! never voted also needs the operators' authorization, or f+1 peers that have voted.

mod floors;
mod persistence;
mod probe;
mod responder;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Height, NodeId, Role, SignedVoteVector};

use crate::agreement::Agreement;
use crate::environment::Environment;
use crate::lanes::Lanes;
use crate::notice::Notices;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// What one peer has answered to the probes of this start.
#[derive(Debug, Default)]
struct Answer {
    /// The peer's own vote vector, if it came with a master lock that this node could adopt.
    floor_vote_vector: Option<Arc<SignedVoteVector>>,
    /// The height up to which the peer's first vote vector acks this node's lane.
    acked_height: Option<Height>,
}

#[derive(Debug, Default)]
pub struct Recovery {
    nonce: u128,
    /// Set if the driver has found the disk damaged.
    is_damaged: bool,
    /// Set if the journal holds a vote vector of this node, or the operators have authorized this
    /// start.
    is_founded: bool,
    /// The height of this node's own lane on its disk, at the start.
    stored_lane_height: Height,

    answers: BTreeMap<NodeId, Answer>,
    /// The highest sequence number of this node that a peer has shown.
    peer_sequence: u64,
    /// The same under the current key alone. The thief of a former key may have signed any number.
    current_key_sequence: u64,
    enough_answers_at: Option<Duration>,
    is_probe_complete: bool,

    /// Set from the discovery of a loss until the floors are passed.
    has_lost_data: bool,
    /// Set when the answers of 2f+1 peers have given the floors.
    has_floors: bool,
    /// Since when only the floors of at most f other lanes have kept the node from voting.
    last_lanes_since: Option<Duration>,
    /// Set from the passing of the floors until the checkpoint that holds them and a new vote vector is
    /// durable. A crash before that repeats the recovery, so the node must not yet count as voting.
    is_awaiting_checkpoint: bool,
    /// Set while that checkpoint is in flight.
    is_checkpoint_in_flight: bool,
}

impl Recovery {
    pub fn new(nonce: u128, is_damaged: bool, has_voted: bool) -> Self {
        Self {
            nonce,
            is_damaged,
            is_founded: has_voted,
            has_lost_data: is_damaged,
            ..Self::default()
        }
    }

    pub fn get_process_id(&self) -> u64 {
        self.nonce as u64
    }

    pub fn authorize_founding(&mut self) {
        self.is_founded = true;
    }

    /// Returns true if voting could start a second ledger. Of f+1 peers with a vote vector one is
    /// correct, so the ledger was founded. A node that knows of its loss awaits the vote vectors of
    /// 2f+1 anyway.
    pub fn is_awaiting_founding(&self, env: &Environment) -> bool {
        !self.is_founded
            && !self.has_lost_data
            && !self.is_probe_complete
            && self.list_acked_heights().count() < env.committee.weak_quorum()
    }

    /// Has one entry for each peer that has answered with a vote vector.
    fn list_acked_heights(&self) -> impl Iterator<Item = Height> {
        self.answers
            .values()
            .filter_map(|answer| answer.acked_height)
    }

    /// Returns the node's role, or `None` once it is free to vote.
    pub fn get_role(&self) -> Option<Role> {
        if !self.is_probe_complete {
            return Some(Role::Starting);
        }
        (self.has_lost_data || self.is_awaiting_checkpoint).then_some(Role::Recovering)
    }

    /// A recovering node signs again just before the checkpoint that ends its recovery.
    pub fn may_sign_vote_vectors(&self, env: &Environment) -> bool {
        env.may_sign_view_changes() || self.is_awaiting_checkpoint
    }

    /// Call it at each tick. `stored_sequence` is that of this node's last vote vector.
    pub fn advance(
        &mut self,
        env: &Environment,
        stored_sequence: u64,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Notices {
        let mut notices = Notices::none();
        if !self.is_probe_complete && self.has_enough_answers(env, peers) {
            notices = self.complete_probe(env, stored_sequence, lanes, outbox);
        }
        if self.is_probe_complete {
            notices.append(self.advance_floors(env, lanes, agreement, peers));
        }
        notices
    }
}
