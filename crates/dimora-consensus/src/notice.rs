//! What one component has to tell the others.
//!
//! A component calls only those below it (see `lib.rs`). Whatever concerns another one it returns as a
//! [`Notice`], and `replica/notices.rs` routes it.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::{
    Block, InstanceId, InstanceView, NodeId, Proof, ProposalCertificate, SignedBatch,
    SignedProposal, SignedRequest,
};

#[derive(Debug)]
pub enum Notice {
    BatchStored(Arc<SignedBatch>),
    /// The lane had no use or no room for a batch.
    BatchDiscarded {
        from: NodeId,
        batch: Arc<SignedBatch>,
    },
    /// A batch that came from its owner has extended that node's lane.
    LaneStreaming(NodeId),
    /// The certified height of some lane may have risen.
    LanesCertified,
    /// The uncommitted batches of this owner's lane may never be ordered.
    EpochEnding(NodeId),
    /// This node can vote for this master proposal and for its ancestors (W1).
    ProposalCounted(Arc<SignedProposal>),
    /// The master has a new highest commit certificate.
    MasterCertified(Arc<ProposalCertificate>),
    /// A master proposal is known to be committed, by a certificate, by replies or by its child.
    MasterCommitted(Arc<SignedProposal>),
    BackupCommitted(Arc<SignedProposal>),
    ViewEntered {
        instance: InstanceId,
        previous_view: InstanceView,
    },
    /// Two messages of the master's primary contradict each other. Their signatures may be unchecked.
    MisbehaviorFound(Proof),
    /// A block has been added to the next group commit.
    BlockDelivered(Arc<Block>),
    /// The last delivered block has ended this batch's epoch without ordering it.
    BatchAbandoned(Arc<SignedBatch>),
    /// This node's evidence about an ended view, which belongs in its own lane.
    EvidenceSigned(Arc<SignedRequest>),
    /// The recovery has learned something that only a checkpoint records.
    RecoveryChanged,
    /// This node may sign vote vectors again, above the highest sequence number that a peer has shown.
    SigningResumed {
        shown_sequence: u64,
    },
}

/// Notices in the order in which they arose.
#[derive(Debug, Default)]
#[must_use = "the replica must dispatch notices"]
pub struct Notices(VecDeque<Notice>);

impl Notices {
    pub fn none() -> Self {
        Self::default()
    }

    pub fn push(&mut self, notice: Notice) {
        self.0.push_back(notice);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn append(&mut self, later: Self) {
        if self.is_empty() {
            *self = later;
        } else if !later.is_empty() {
            self.0.extend(later.0);
        }
    }

    pub fn pop(&mut self) -> Option<Notice> {
        self.0.pop_front()
    }
}

impl From<Notice> for Notices {
    fn from(notice: Notice) -> Self {
        Self([notice].into())
    }
}
