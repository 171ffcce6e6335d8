//! The records that a node keeps so that a restart neither forgets nor contradicts a vote.
//!
//! Format: each record is the Borsh encoding of [`JournalRecord`], inside storage's versioned and
//! checksummed frames. A checkpoint replaces the journal with the records that still matter.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    Height, NewView, ProposalCertificate, Rank, Signed, SignedProposal, SignedStatement,
    ViewCertificate,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum JournalRecord {
    /// This node's own statement, or at a checkpoint the newest one of a peer.
    Statement(Arc<SignedStatement>),
    /// A proposal that this node has voted for.
    Proposal(Arc<SignedProposal>),
    /// A prepare certificate.
    Lock(Arc<ProposalCertificate>),
    ViewCertificate(Arc<ViewCertificate>),
    NewView(Arc<Signed<NewView>>),
    /// The watchdog's remaining cooldown. Time during which the node is down does not count.
    Cooldown {
        remaining_ms: u64,
    },
    /// The node has lost data, and has not yet learned its floors.
    DataLost,
    /// The bounds on forgotten acks, by lane, and on forgotten votes, by instance.
    Floors {
        lanes: Vec<Height>,
        instances: Vec<Option<Rank>>,
    },
}
