//! The messages that nodes exchange.
//!
//! The transport authenticates the sender, and may drop, delay or reorder any message. Nodes
//! announce their [`Progress`] periodically and fetch what they lack, so nothing is retransmitted.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::batch::SignedBatch;
use crate::block::{BlockCertificate, Reply};
use crate::certificate::{CutCertificate, ProposalCertificate, ViewCertificate};
use crate::complaint::Complaint;
use crate::encoding::decode_list;
use crate::evidence::Evidence;
use crate::hash::{Digest, Tip};
use crate::ids::{Height, InstanceId, InstanceView, NodeId, Timestamp};
use crate::limits::{MAX_INSTANCE_COUNT, MAX_NODE_COUNT};
use crate::node_table::KeyChanges;
use crate::proposal::SignedProposal;
use crate::service_status::ServiceStatus;
use crate::signed::Signed;
use crate::state_transfer::{RequestKeys, StateRequest, StateResponse};
use crate::view_change::{NewView, ViewChange};
use crate::vote_vector::SignedVoteVector;

/// The limit on one [`Fetch::Tips`]. It covers a round trip of proposals in f lanes.
pub const MAX_FETCHED_TIP_COUNT: usize = 64;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Batch(Arc<SignedBatch>),
    VoteVector(Arc<SignedVoteVector>),
    Proposal(Arc<SignedProposal>),
    Reply(Arc<Reply>),
    Progress(Arc<Progress>),
    CutCertificate(Arc<CutCertificate>),
    PrepareCertificate(Arc<ProposalCertificate>),
    CommitCertificate(Arc<ProposalCertificate>),
    ViewCertificate(Arc<ViewCertificate>),
    /// Sent to the new primary, with the certificates that prove the claims of `view_change`.
    ViewChange {
        view_change: Arc<Signed<ViewChange>>,
        lock: Option<Arc<ProposalCertificate>>,
        certified: Arc<CutCertificate>,
    },
    NewView(Arc<Signed<NewView>>),
    /// `receiver_uptime_ms` repeats [`Progress::uptime_ms`] from the receiver, which dates the
    /// complaint on the receiver's own clock, however long the message was in transit (R1).
    Complaint {
        complaint: Arc<Signed<Complaint>>,
        receiver_uptime_ms: u64,
    },
    /// A proof of misbehaviour or a resignation.
    Evidence(Arc<Evidence>),
    /// A committed master proposal. Without a certificate, only its child can vouch for it.
    Block {
        proposal: Arc<SignedProposal>,
        certificate: Option<Arc<BlockCertificate>>,
    },
    Fetch(Fetch),
    /// Asks, at start-up, for the newest messages that the sender has signed.
    Probe {
        nonce: u128,
    },
    ProbeResponse(Arc<ProbeResponse>),
    /// Travels behind the answer to a bulk fetch, and so shows that the link has drained.
    EndOfAnswer(FetchId),
    /// For operators and for maintenance. The core neither sends nor reads it.
    Service {
        status: Arc<ServiceStatus>,
        /// Set while the sender fetches or rebuilds history that it must hold.
        is_refilling: bool,
    },
    /// For a snapshot or a repair of pages. The core neither sends nor reads these two.
    StateRequest(StateRequest),
    StateResponse(Arc<StateResponse>),
    /// Asks the receiver to read the old ids of a request before it is ordered. The core ignores it and its answer.
    Prefetch(Arc<RequestKeys>),
    Prefetched(Digest),
    /// The sender has no room for the receiver's new batches. It holds until the sender's next announcement.
    DeclineBatches,
}

impl PeerMessage {
    /// Returns true for data that must not delay votes, and so needs a connection of its own.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Batch(_)
                | Self::Block { .. }
                | Self::EndOfAnswer(_)
                | Self::StateResponse(_)
                | Self::Prefetch(_)
        )
    }
}

/// What the sender claims to hold. A claim only ever prompts a fetch, so it needs no proof.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub uptime_ms: u64,
    pub clock: Timestamp,
    pub role: Role,
    /// The lanes in which the sender asks for frequent empty batches, so that its recovery ends
    /// quickly on an idle cluster.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub heartbeat_lanes: Vec<NodeId>,
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub certified_heights: Vec<Height>,
    #[borsh(deserialize_with = "decode_list::<MAX_INSTANCE_COUNT, _>")]
    pub instances: Vec<InstanceProgress>,
    /// The height of the last block on the sender's disk.
    pub block_height: Height,
    /// The height of the first block that the sender has not pruned.
    pub first_block_height: Height,
    /// The rule version of the highest proposal that the sender knows to be committed.
    pub rule_version: u8,
    /// Random, and different at each start.
    pub process_id: u64,
    /// The nodes for which the sender hears two processes.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub duplicated_nodes: Vec<NodeId>,
    /// For each node, `uptime_ms` of its newest announcement, from which it measures the round trip.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub echoed_uptimes_ms: Vec<u64>,
    /// The duration of the sender's last group commit, or of its current one if that is longer.
    pub sync_ms: u64,
    /// The changes of keys that the sender knows. It confirms the keys of a node that knows as many.
    pub key_changes: KeyChanges,
}

/// Whether a node takes part in agreement.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It is asking its peers whether its disk is current.
    Starting,
    /// Its disk was old, empty or damaged, and it waits until its forgotten votes are obsolete.
    Recovering,
    /// It is too far behind in blocks to vote, or its disk does not complete writes.
    CatchingUp,
    Voting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstanceProgress {
    pub view: InstanceView,
    /// The last proposal of the chain in `view`, or `None` while the new-view message is missing.
    pub proposed_height: Option<Height>,
    /// The digest of that proposal. Equal heights do not show that two chains are equal.
    pub proposed_digest: Digest,
    /// The digest of the new-view message from which the chain starts, if the sender has one.
    pub new_view_digest: Option<Digest>,
    /// The height up to which the sender has found the chain valid.
    pub accepted_height: Height,
    /// The height of the highest prepare certificate of `view`, or 0.
    pub prepared_height: Height,
    /// The height of the highest commit certificate, or 0.
    pub committed_height: Height,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Fetch {
    /// The batch at `tip` and its ancestors above `above_height`, from memory.
    Batches {
        id: FetchId,
        lane: NodeId,
        tip: Tip,
        above_height: Height,
    },
    /// Certificates for the lanes that are certified above `above_heights`.
    Certified {
        #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
        above_heights: Vec<Height>,
    },
    /// Whatever the receiver holds of `instance` beyond `progress`.
    Instance {
        instance: InstanceId,
        progress: InstanceProgress,
    },
    /// The master proposal at `tip` and its ancestors above `above_height`, from memory.
    Ancestors {
        id: FetchId,
        tip: Tip,
        above_height: Height,
    },
    /// Blocks with their batches, from disk.
    Blocks {
        id: FetchId,
        first_height: Height,
        count: u16,
        filter: BatchFilter,
    },
    /// Certificates for these heights of these lanes, which proposals name.
    Tips(
        #[borsh(deserialize_with = "decode_list::<MAX_FETCHED_TIP_COUNT, _>")]
        Vec<(NodeId, Height)>,
    ),
}

/// Numbers the bulk fetches to one peer from 1. The default is for a fetch whose end is not awaited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FetchId(pub u64);

/// The heights of the batches that a node needs, by lane. A lane without an entry is needed whole.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct BatchFilter(
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")] pub Vec<Range<Height>>,
);

impl BatchFilter {
    pub fn selects_no_batch(&self, lane_count: usize) -> bool {
        self.0.len() >= lane_count && self.0.iter().all(Range::is_empty)
    }

    pub fn contains(&self, batch: &SignedBatch) -> bool {
        (self.0.get(batch.lane().index())).is_none_or(|heights| heights.contains(&batch.height()))
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProbeResponse {
    pub nonce: u128,
    /// The newest vote vector of the asking node that the responder holds, alone or in a certificate.
    pub newest_vote_vector: Option<Arc<SignedVoteVector>>,
    /// The responder's own newest vote vector, unless it is recovering too.
    pub own_vote_vector: Option<Arc<SignedVoteVector>>,
    /// The responder's highest prepare certificate of each instance that has one.
    #[borsh(deserialize_with = "decode_list::<MAX_INSTANCE_COUNT, _>")]
    pub locks: Vec<Arc<ProposalCertificate>>,
}
