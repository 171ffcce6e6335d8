//! Signs this node's vote vectors, under sequence numbers that rise even across a loss of its disk.

use std::sync::Arc;

use dimora_types::{SignedVoteVector, VoteVector};

use crate::agreement::{Agreement, Instance};
use crate::environment::{Environment, MessageResult};
use crate::journal::JournalRecord;
use crate::lanes::Lane;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// Sequence numbers follow the cluster's clock at this rate. No node signs vote vectors that fast.
const SEQUENCES_PER_MS: u64 = 1 << 10;

/// More vote vectors than a node signs between two checkpoints of a peer. A restarted peer has
/// forgotten those, and the clock does not pass them if it was ahead at an earlier start.
const FORGOTTEN_SEQUENCE_COUNT: u64 = 1 << 14;

/// Ahead of the clock, two starts on lost disks can be shown the same number. Each adds the time modulo
/// this period, so that they continue at different ones. That adds at most 16 s to the lead.
const SEQUENCE_OFFSET_PERIOD_MS: u64 = 1 << 24;

#[derive(Debug)]
pub struct VoteVectorSigner {
    /// The sequence number of this node's last vote vector.
    sequence: u64,
    /// The acks and votes that bind this node, while its last signed vote vector shows fewer.
    withheld: Option<VoteVector>,
}

impl VoteVectorSigner {
    /// `binding` is this node's last vote vector in the journal, and `shown` the last that it may
    /// send again.
    pub fn new(binding: Option<&VoteVector>, shown: Option<&VoteVector>) -> Self {
        Self {
            sequence: binding.map_or(0, |vote_vector| vote_vector.sequence),
            withheld: binding.filter(|_| binding != shown).cloned(),
        }
    }

    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns this node's last signed vote vector, unless it may have sent later votes.
    pub fn find_current_vote_vector<'a>(
        &self,
        env: &Environment,
        peers: &'a Peers,
    ) -> Option<&'a Arc<SignedVoteVector>> {
        let shown = peers[env.node].vote_vector()?;
        let is_current =
            (self.withheld.as_ref()).is_none_or(|binding| binding.votes == shown.votes);
        is_current.then_some(shown)
    }

    /// Signs the current acks and votes. The next group commit must hold them, and precede their sending.
    pub fn sign_vote_vector(
        &mut self,
        env: &Environment,
        lanes: &[Lane],
        agreement: &Agreement,
        outbox: &mut Outbox,
    ) -> Arc<SignedVoteVector> {
        outbox.record_vote_vector_signed();
        // A peer can show this node any number that its key has signed, even the greatest.
        self.sequence = self.sequence.saturating_add(1);
        let vote_vector = env.sign(VoteVector {
            sequence: self.sequence,
            acks: lanes.iter().map(Lane::get_shown_ack).collect(),
            votes: agreement.instances().iter().map(Instance::votes).collect(),
        });
        let is_withheld = |lane: &Lane| lane.get_shown_ack() != lane.own_ack();
        self.withheld = lanes.iter().any(is_withheld).then(|| VoteVector {
            acks: lanes.iter().map(Lane::own_ack).collect(),
            ..vote_vector.content().clone()
        });
        vote_vector
    }

    /// The record must follow this node's signed vote vector in the journal.
    pub fn build_withheld_record(&self) -> Option<JournalRecord> {
        self.withheld.clone().map(JournalRecord::WithheldVoteVector)
    }

    /// Requests a vote vector, which shows the peers that this node has started with this disk. Its
    /// sequence number passes `shown_sequence`, and those of lost vote vectors that no peer has shown:
    /// a peer that holds a higher one would ignore this node.
    pub fn resume_vote_vectors(
        &mut self,
        env: &Environment,
        shown_sequence: u64,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let known_sequence = self
            .sequence
            .max(shown_sequence)
            .saturating_add(FORGOTTEN_SEQUENCE_COUNT);
        let attested_time = peers.read_clocks(env).get_attested_time();
        let time_ms = attested_time.unwrap_or(env.now.wall).0;
        let clock_sequence = time_ms.saturating_mul(SEQUENCES_PER_MS).min(u64::MAX / 2);
        self.sequence = if known_sequence <= clock_sequence {
            clock_sequence
        } else {
            known_sequence.saturating_add(time_ms % SEQUENCE_OFFSET_PERIOD_MS)
        };
        outbox.request_vote_vector();
    }

    /// Continues above a vote vector of this node that a peer has returned, unless it is an earlier
    /// one.
    pub fn handle_returned_vote_vector(
        &mut self,
        env: &Environment,
        vote_vector: &Arc<SignedVoteVector>,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> MessageResult {
        if vote_vector.sequence < self.sequence
            || peers[env.node].vote_vector() == Some(vote_vector)
        {
            return Ok(());
        }
        if !vote_vector.verify_under_current_key(&env.committee) {
            return env
                .check_revoked_signers("invalid vote vector", |keys| vote_vector.verify(keys));
        }
        self.resume_vote_vectors(env, vote_vector.sequence, peers, outbox);
        Ok(())
    }
}
