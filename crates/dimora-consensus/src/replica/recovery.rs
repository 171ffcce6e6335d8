//! Finds out at every start whether the disk is current, and rejoins safely if it is not.
//!
//! A node cannot tell an old disk from a current one, so it asks its peers for the newest statement
//! that it has signed. If it has lost data, it may have forgotten votes. It then signs nothing until
//! the master has passed its floor (see `floors.rs`).
//!
//! An empty disk is either new or lost, and 2f+1 empty peers cannot tell which. So a node that has
//! never voted also needs the operators' authorization, or f+1 peers that have voted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, Height, NodeId, PeerMessage, Role, SignedStatement};

use super::Replica;
use crate::api::{Event, Recipient};
use crate::journal::JournalRecord;
use crate::tally::find_nth_highest;
use crate::timers::Timer;

/// How long the remaining peers may take to answer once 2f have.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(750);

#[derive(Debug, Default)]
pub struct Recovery {
    pub nonce: u128,
    is_damaged: bool,
    /// Set if the journal holds a statement of this node, or the operators have authorized this start.
    pub is_founded: bool,
    pub has_lost_data: bool,
    is_probe_complete: bool,
    /// Each peer that has answered, with its own statement if the answer bounds the floors.
    pub responses: BTreeMap<NodeId, Option<Arc<SignedStatement>>>,
    /// The height up to which each answer acks this node's lane.
    pub acked_heights: BTreeMap<NodeId, Height>,
    /// The highest sequence number of this node that a peer has shown.
    pub peer_sequence: u64,
    /// The same under the current key alone. The thief of a former key may have signed any number.
    pub current_key_sequence: u64,
    /// The height of this node's own lane on its disk, at the start.
    pub stored_lane_height: Height,

    enough_responses_at: Option<Duration>,
    /// Set when 2f+1 peers have answered.
    pub has_floors: bool,
    /// Since when only the floors of at most f other lanes have kept the node from voting.
    pub last_lanes_since: Option<Duration>,
    /// Set from the passing of the floors until the checkpoint that holds them and a new statement is
    /// durable. A crash before that repeats the recovery, so the node must not yet count as voting.
    pub is_awaiting_checkpoint: bool,
    pub is_checkpoint_in_flight: bool,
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

    /// Returns true while the node needs its peers' responses.
    pub fn is_probing(&self) -> bool {
        !self.is_probe_complete || self.has_lost_data
    }

    /// Returns true if voting could start a second ledger. Of f+1 peers with a statement one is correct,
    /// so the ledger was founded. A node that knows of its loss awaits the statements of 2f+1 anyway.
    pub fn is_awaiting_founding(&self, committee: &Committee) -> bool {
        let founded_peer_count = self.acked_heights.len();
        !self.is_founded
            && !self.has_lost_data
            && !self.is_probe_complete
            && founded_peer_count < committee.weak_quorum()
    }

    /// Returns the node's role, or `None` once it is free to vote.
    pub fn get_role(&self) -> Option<Role> {
        if self.is_probe_complete {
            (self.has_lost_data || self.is_awaiting_checkpoint).then_some(Role::Recovering)
        } else {
            Some(Role::Starting)
        }
    }
}

impl Replica {
    pub(super) fn advance_recovery(&mut self) {
        if !self.recovery.is_probe_complete {
            self.complete_probe();
        }
        if self.recovery.is_probe_complete && self.recovery.has_lost_data {
            self.update_floors();
        }
        if self.recovery.is_probe_complete {
            self.set_floor_heights();
        }
        if self.poll_timer(Timer::Probe) && self.recovery.is_probing() {
            let needs_statements = self.recovery.has_lost_data
                || self.recovery.is_awaiting_founding(&self.env.committee);
            for node in self
                .env
                .committee
                .nodes()
                .filter(|node| *node != self.env.node)
            {
                let response = self.recovery.responses.get(&node);
                if response.is_none_or(|statement| statement.is_none() && needs_statements) {
                    let probe = PeerMessage::Probe {
                        nonce: self.recovery.nonce,
                    };
                    self.outbox.send_now(Recipient::Node(node), probe);
                }
            }
        }
    }

    /// Any 2f+1 nodes with intact disks can restart the cluster alone, so 2f answers suffice.
    fn complete_probe(&mut self) {
        if self.recovery.is_awaiting_founding(&self.env.committee) {
            return;
        }
        let attested_time = self.peers.read_clocks(&self.env).get_attested_time();
        let (recovery, uptime) = (&mut self.recovery, self.env.uptime());
        let node_count = recovery.responses.len() + 1;
        if node_count < self.env.committee.quorum() || attested_time.is_none() {
            return;
        }
        let deadline = *recovery.enough_responses_at.get_or_insert(uptime) + STRAGGLER_TIMEOUT;
        if node_count < self.env.committee.node_count() && uptime < deadline {
            return;
        }
        recovery.is_probe_complete = true;
        let (stored_sequence, peer_sequence) = (self.signer.sequence(), recovery.peer_sequence);
        // An ack carries no proof, so it takes f+1 of them to show batches that the disk lacks.
        let ack_heights = recovery.acked_heights.values().copied();
        let acked_height =
            find_nth_highest(ack_heights, self.env.committee.weak_quorum()).unwrap_or(0);
        // Below its floor the lane is known to lack batches, which says nothing about the votes.
        recovery.has_lost_data |= acked_height > recovery.stored_lane_height
            && acked_height >= self.lanes[self.env.node.index()].ack_floor();
        if recovery.has_lost_data {
            let is_damaged = recovery.is_damaged;
            self.outbox.report(Event::DiskOutdated {
                is_damaged,
                stored_sequence,
                peer_sequence,
            });
        } else {
            self.signer.resume_statements(
                &self.env,
                self.recovery.current_key_sequence,
                &self.peers,
                &mut self.outbox,
            );
        }
        self.committer.request_checkpoint();
    }

    pub(super) fn build_start_record(&self) -> Option<JournalRecord> {
        let lane_height = self.recovery.stored_lane_height;
        (!self.recovery.is_probe_complete)
            .then_some(JournalRecord::UnconfirmedStart { lane_height })
    }
}
