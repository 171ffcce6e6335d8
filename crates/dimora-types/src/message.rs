//! The messages that nodes exchange.
//!
//! The transport authenticates the sender, and may drop, delay or reorder any message. Nodes
//! announce their [`Progress`] periodically and fetch what they lack, so nothing is retransmitted.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::batch::SignedBatch;
use crate::block::{BlockCertificate, Reply};
use crate::certificate::{CutCertificate, ProposalCertificate, ViewCertificate};
use crate::committee::{MAX_INSTANCE_COUNT, MAX_NODE_COUNT};
use crate::complaint::Complaint;
use crate::encoding::decode_list;
use crate::evidence::Evidence;
use crate::fetch::{Fetch, FetchResponse};
use crate::hash::{Digest, Link};
use crate::height::{Height, LaneHeight, ProposalHeight};
use crate::ids::{InstanceView, NodeId, Timestamp};
use crate::proposal::SignedProposal;
use crate::service_status::ServiceStatus;
use crate::signed::Signed;
use crate::view_change::{NewView, ViewChange};
use crate::vote_vector::SignedVoteVector;

/// The limit on one encoded [`PeerMessage`].
pub const MAX_PEER_MESSAGE_BYTES: usize = 4 << 20;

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
    /// A committed master proposal. Without a certificate, only its child can authenticate it.
    Block {
        proposal: Arc<SignedProposal>,
        certificate: Option<Arc<BlockCertificate>>,
    },
    Fetch(Fetch),
    /// Asks, at start-up, for the newest messages that the sender has signed.
    RecoveryRequest {
        nonce: u128,
    },
    RecoveryResponse(Arc<RecoveryResponse>),
    FetchResponse(Arc<FetchResponse>),
    /// For operators only. The core neither sends nor reads it.
    Service(Arc<ServiceStatus>),
    /// The header of the sender's new batch. It goes to the master's primary, ahead of queued batches.
    BatchLink(Arc<Link<LaneHeight>>),
}

impl PeerMessage {
    /// Returns true for data that must not delay votes, and so needs a connection of its own.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Batch(_) | Self::Block { .. } => true,
            Self::FetchResponse(response) => response.is_bulk,
            _ => false,
        }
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
    pub certified_heights: Vec<LaneHeight>,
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
    /// The number of node key replacements that the sender knows.
    pub replaced_key_count: u32,
    /// A node ignores a peer that is in another era.
    pub era: u32,
    /// For each node, the [`Progress::compute_echo`] of its newest announcement.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub echoes: Vec<u64>,
    /// For each echo, the time since its announcement arrived. The receiver derives a ping from it.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub echo_ages_ms: Vec<u16>,
    /// The part of a recent group commit's time that does not depend on its size.
    pub sync_time_ms: u16,
}

impl Progress {
    /// Returns a value from which the sender can tell when, and in which process, it announced this.
    pub fn compute_echo(&self) -> u64 {
        self.process_id.wrapping_add(self.uptime_ms)
    }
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
    pub proposed_height: Option<ProposalHeight>,
    /// The digest of that proposal. Equal heights do not show that two chains are equal.
    pub proposed_digest: Digest,
    /// The digest of the new-view message from which the chain starts, if the sender has one.
    pub new_view_digest: Option<Digest>,
    /// The height up to which the sender has found the chain valid.
    pub accepted_height: ProposalHeight,
    /// The height of the highest prepare certificate of `view`, or 0.
    pub prepared_height: ProposalHeight,
    /// The height of the highest commit certificate, or 0.
    pub committed_height: ProposalHeight,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecoveryResponse {
    pub nonce: u128,
    /// The newest vote vector of the asking node that the responder holds, alone or in a certificate.
    pub newest_vote_vector: Option<Arc<SignedVoteVector>>,
    /// The responder's own newest vote vector, unless it is recovering too.
    pub own_vote_vector: Option<Arc<SignedVoteVector>>,
    /// The responder's highest prepare certificate of each instance that has one.
    #[borsh(deserialize_with = "decode_list::<MAX_INSTANCE_COUNT, _>")]
    pub locks: Vec<Arc<ProposalCertificate>>,
}
