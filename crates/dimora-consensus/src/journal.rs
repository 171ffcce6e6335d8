//! The records that a node keeps so that a restart neither forgets nor contradicts a vote.
//!
//! Format: each record is the Borsh encoding of [`JournalRecord`], inside storage's versioned and
//! checksummed frames. A checkpoint replaces the journal with the records that still matter.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    Committee, DecodeError, Evidence, Height, InstanceId, NewView, NodeId, ProposalCertificate,
    Rank, Signed, SignedProposal, SignedVoteVector, ViewCertificate, VoteVector, decode,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum JournalRecord {
    /// This node's own vote vector, or at a checkpoint the newest one of a peer.
    VoteVector(Arc<SignedVoteVector>),
    /// A proposal that this node has voted for.
    Proposal(Arc<SignedProposal>),
    /// A prepare certificate.
    Lock(Arc<ProposalCertificate>),
    ViewCertificate(Arc<ViewCertificate>),
    NewView(Arc<Signed<NewView>>),
    /// The watchdog's remaining cooldown. Time during which the node is down does not count.
    Cooldown {
        remaining_ms: u64,
        /// Set if the end of the current view starts a cooldown.
        is_pending: bool,
    },
    /// The node has lost data, and has not yet learned its floors.
    DataLost,
    /// The bounds on forgotten acks, by lane, and on forgotten votes, by instance.
    Floors {
        lanes: Vec<Height>,
        instances: Vec<Option<Rank>>,
    },
    /// The height of the node's own lane at a start whose probe is incomplete. Catching up refills
    /// the lane, which would hide a loss from the next start.
    UnconfirmedStart {
        lane_height: Height,
    },
    /// The resignation or proof of misbehaviour that the node repeats until the view ends, the complaints
    /// on which it has voted, or its endorsed evidence, which it submits until that is ordered.
    Proof(Arc<Evidence>),
    /// The acks and votes that bind the node, where its last signed vote vector shows fewer.
    WithheldVoteVector(VoteVector),
    /// The time until the node may hand the master over by itself. Time during which it is down does not count.
    HandoverCooldown {
        remaining_ms: u64,
    },
}

impl JournalRecord {
    /// Returns the acks and votes of `node` that the record holds. Those of its last such record bind it.
    pub fn get_own_vote_vector(&self, node: NodeId) -> Option<&VoteVector> {
        match self {
            Self::VoteVector(vote_vector) if vote_vector.signer() == node => {
                Some(vote_vector.content())
            }
            Self::WithheldVoteVector(vote_vector) => Some(vote_vector),
            _ => None,
        }
    }

    /// Refuses a record that would index a node, a lane or an instance that `committee` lacks.
    pub(crate) fn decode(bytes: &[u8], committee: &Committee) -> Result<Self, DecodeError> {
        let record = decode(bytes)?;
        let node_count = committee.node_count();
        let instance_count = committee.instance_count();
        let has_instance = |instance: InstanceId| instance.index() < instance_count;
        let fits_vote_vector = |vote_vector: &VoteVector| {
            (vote_vector.acks.len(), vote_vector.votes.len()) == (node_count, instance_count)
        };
        let fits_proposal = |proposal: &SignedProposal| {
            has_instance(proposal.instance) && proposal.cut.0.len() == node_count
        };
        let fits_committee = match &record {
            Self::VoteVector(vote_vector) => {
                vote_vector.signer().index() < node_count && fits_vote_vector(vote_vector)
            }
            Self::WithheldVoteVector(vote_vector) => fits_vote_vector(vote_vector),
            Self::Proposal(proposal) => fits_proposal(proposal),
            Self::Lock(lock) => fits_proposal(&lock.proposal),
            Self::ViewCertificate(certificate) => has_instance(certificate.instance),
            Self::NewView(new_view) => {
                has_instance(new_view.instance)
                    && new_view
                        .base
                        .iter()
                        .all(|base| fits_proposal(&base.proposal))
            }
            Self::Floors { lanes, instances } => {
                (lanes.len(), instances.len()) == (node_count, instance_count)
            }
            Self::Cooldown { .. }
            | Self::HandoverCooldown { .. }
            | Self::DataLost
            | Self::UnconfirmedStart { .. }
            | Self::Proof(_) => true,
        };
        if !fits_committee {
            let message = format!("a journal record does not fit a cluster of {node_count} nodes");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
        }
        Ok(record)
    }
}
