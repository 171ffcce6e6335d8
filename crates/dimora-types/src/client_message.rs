//! The messages that a client and a node exchange, one per frame.
//!
//! A client trusts none of them alone. Receipts verify against the cluster file. A refusal or an
//! answer counts only when f+1 nodes agree on it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::MAX_REQUEST_TRANSFER_COUNT;
use crate::account::AccountEntry;
use crate::block::{BlockCertificate, Reply};
use crate::cluster_update::ClusterUpdate;
use crate::currency::Currency;
use crate::customer_details::{DetailsRequest, MAX_PAGE_DETAILS_COUNT, SealedDetails};
use crate::cut_off::{DayStart, MAX_BUSINESS_DAY_COUNT};
use crate::encoding::decode_list;
use crate::entry_poll::{AccountTail, EntryPoll};
use crate::evidence::{Attestation, Evidence};
use crate::founding::{Founding, FoundingState};
use crate::hash::Digest;
use crate::ids::{BankId, Height, NodeId, Timestamp, View};
use crate::ledger_query::{LedgerAnswer, LedgerQuery, StreamQuery};
use crate::limits::{MAX_CURRENCY_COUNT, MAX_NODE_COUNT};
use crate::link_status::LinkStatus;
use crate::receipt::OutcomeProof;
use crate::request::SignedRequest;
use crate::signed::Signed;
use crate::status::ReplicaStatus;

/// The limit on one encoded [`ClientMessage`] or [`NodeMessage`].
pub const MAX_CLIENT_MESSAGE_BYTES: usize = 2 << 20;
/// The first wire version with [`ClientMessage::Barrier`].
pub const BARRIER_VERSION: u16 = 3;
/// A barrier whose offset has this bit follows the bank's resolutions, which a node queues apart.
pub const RESOLUTION_BARRIER_FLAG: u64 = 1 << 63;
/// The limit on the proofs in one [`NodeMessage::Receipts`].
pub const MAX_PROOF_COUNT: usize = 1024;
/// The limit on the entries in one [`Answer::History`].
pub const MAX_PAGE_ENTRY_COUNT: usize = 1000;
/// The limit on the items in one [`Answer::Evidence`].
pub const MAX_PAGE_EVIDENCE_COUNT: usize = 2;
/// The limit on the updates in one message.
pub const MAX_PAGE_UPDATE_COUNT: usize = 256;
/// The limit on the updates in one [`NodeQuery::OfferUpdates`].
pub const MAX_OFFERED_UPDATE_COUNT: usize = 8;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ClientMessage {
    /// Asks for a receipt. `is_resend` says that another node may have the request already.
    Submit {
        request: Arc<SignedRequest>,
        is_resend: bool,
    },
    /// An unordered read. The answer repeats `id`.
    Query { id: u64, query: NodeQuery },
    /// Asks whether the node is alive and could order a request now.
    Ping,
    /// Asks for the cluster file's later updates, now and whenever there are more. The node sends
    /// those that it has before any other message.
    FollowUpdates { after_sequence: u64 },
    /// Asks the node to return `offset` once the connection's earlier requests have been admitted or
    /// refused, and it could admit more. It needs [`BARRIER_VERSION`].
    Barrier { offset: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NodeQuery {
    /// Open to any key.
    Status,
    /// Open only to a connection that is authenticated with the current key of the bank or an operator.
    History(HistoryRange),
    /// Open to any key: the first [`MAX_PAGE_EVIDENCE_COUNT`] stored items from `first_view` on.
    Evidence { first_view: View },
    /// Open only to the node's own key: resign if the node is the master's primary.
    Handover,
    /// Open to any key: a page of the cluster file's later updates. Nodes also ask each other for
    /// the pending ones, whose receipts still have too few signatures.
    Updates {
        after_sequence: u64,
        includes_pending: bool,
    },
    /// Open to any key: the header of an executed block, signed with the node's current key.
    Reply { height: Height },
    /// Open like [`Self::History`]: a time that the entry is not after, even if it is pruned.
    EntryTime {
        bank: BankId,
        currency: Currency,
        sequence: u64,
    },
    /// Open to any key: proven updates for a node that may reach none of its peers without them.
    OfferUpdates(
        #[borsh(deserialize_with = "decode_list::<MAX_OFFERED_UPDATE_COUNT, _>")]
        Vec<ClusterUpdate>,
    ),
    /// Open to any key: the digest of the stored evidence of `view`, signed with the node's current key.
    Attestation { view: View },
    /// Open like [`Self::History`]: [`crate::Block::list_first_operations`] of block `height`.
    FirstOperations {
        bank: BankId,
        height: Height,
        request_digest: Digest,
    },
    /// Like [`Self::Status`], with [`crate::Problem::UncheckedHistory`] until the first scrub pass has ended.
    HistoryStatus,
    /// Open to any key: whether the node waits for a founding, and under which nonce.
    FoundingState,
    /// Open to any key: a signed founding. The answer is the [`FoundingState`] in which it arrived.
    Found(Founding),
    /// Open to any key: the time of the first block after `view`.
    TakeoverTime { view: View },
    /// Open only to an operator's current key.
    Ledger(LedgerQuery),
    /// Open like [`Self::History`]. A node that has pruned any of the blocks refuses.
    Details(DetailsRequest),
    /// Open like [`Self::History`].
    NewEntries(EntryPoll),
    /// Open only to the current key of an operator or an auditor.
    Stream(StreamQuery),
    /// Open to any key: the quality of the node's links to the peers that it is connected to.
    Links,
    /// Open to any key: the nodes that the last executed block bars from leading the master.
    BarredNodes,
    /// Open to any key: the business days of these blocks. One from before rule version 4 has none.
    BusinessDays {
        first_height: Height,
        last_height: Height,
    },
}

/// Consecutive entries of one account. They are immutable, so all correct nodes answer alike. A
/// node that does not have all of them yet refuses with [`Refusal::NotReady`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryRange {
    pub bank: BankId,
    pub currency: Currency,
    pub first_sequence: u64,
    /// At most [`MAX_PAGE_ENTRY_COUNT`].
    pub entry_count: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum NodeMessage {
    /// Outcomes of one block, for requests that were submitted on this connection. From wire version 3
    /// on, a path may leave out the siblings that the previous one has: see [`OutcomeProof::complete_paths`].
    Receipts {
        certificate: Arc<BlockCertificate>,
        #[borsh(deserialize_with = "decode_list::<MAX_PROOF_COUNT, _>")]
        proofs: Vec<OutcomeProof>,
    },
    /// The node will send no receipt for this submission. Another node may still order it.
    Refusal {
        request_digest: Digest,
        refusal: Refusal,
    },
    Answer {
        id: u64,
        result: Result<Answer, Refusal>,
    },
    /// `refusal` is [`Refusal::NoQuorum`] or [`Refusal::NotReady`] while that condition holds.
    Pong { refusal: Option<Refusal> },
    /// The node could not decode a frame, and closes the connection after this message.
    ProtocolError { cause: String },
    /// The next updates for [`ClientMessage::FollowUpdates`]. There is at least one.
    Updates(
        #[borsh(deserialize_with = "decode_list::<MAX_PAGE_UPDATE_COUNT, _>")] Vec<ClusterUpdate>,
    ),
    /// The answer to a [`ClientMessage::Barrier`], and to the connection's earlier ones.
    Barrier { offset: u64 },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Status(Box<ReplicaStatus>),
    History(
        #[borsh(deserialize_with = "decode_list::<MAX_PAGE_ENTRY_COUNT, _>")] Vec<AccountEntry>,
    ),
    Evidence(
        #[borsh(deserialize_with = "decode_list::<MAX_PAGE_EVIDENCE_COUNT, _>")] Vec<Evidence>,
    ),
    /// The node has taken the request. Its status shows the effect.
    Handover,
    Updates(
        #[borsh(deserialize_with = "decode_list::<MAX_PAGE_UPDATE_COUNT, _>")] Vec<ClusterUpdate>,
    ),
    Reply(Box<Reply>),
    EntryTime(Timestamp),
    /// The sequence number of the node's last proven update.
    UpdateSequence(u64),
    Attestation(Arc<Signed<Attestation>>),
    FirstOperations(
        #[borsh(deserialize_with = "decode_list::<MAX_REQUEST_TRANSFER_COUNT, _>")] Vec<bool>,
    ),
    FoundingState(FoundingState),
    TakeoverTime(Timestamp),
    Ledger(LedgerAnswer),
    /// An item is `None` if its position has no transfer with details from or to the bank.
    Details(
        #[borsh(deserialize_with = "decode_list::<MAX_PAGE_DETAILS_COUNT, _>")]
        Vec<Option<Arc<SealedDetails>>>,
    ),
    /// One item for each account of the bank.
    NewEntries(
        #[borsh(deserialize_with = "decode_list::<MAX_CURRENCY_COUNT, _>")] Vec<AccountTail>,
    ),
    Links(#[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")] Vec<LinkStatus>),
    BarredNodes(#[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")] Vec<NodeId>),
    /// By ascending height.
    BusinessDays(
        #[borsh(deserialize_with = "decode_list::<MAX_BUSINESS_DAY_COUNT, _>")] Vec<DayStart>,
    ),
}

/// Why one node does not serve a submission or a query. It is never an outcome of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the node is overloaded, or the bank exceeds its rate limit")]
    Overloaded,
    #[error("the node reaches {voting_node_count} voting nodes, and a quorum is {quorum}")]
    NoQuorum { voting_node_count: u32, quorum: u32 },
    #[error("the node is starting or catching up")]
    NotReady,
    #[error("the request's signature is invalid for this cluster")]
    InvalidSignature,
    #[error("the key is not the current key of any bank, operator or node of this cluster")]
    UnknownKey,
    #[error("the connection's key is not authorized for this request")]
    NotAuthorized,
    #[error("the node no longer stores the requested history")]
    Pruned,
    #[error("the request is malformed: {0}")]
    Malformed(String),
    /// From wire version 4 on.
    #[error(
        "the node has lost the outcomes of a block that it has not pruned, and too few nodes hold them \
         to replace them"
    )]
    Lost,
    /// From wire version 5 on. Unlike `Overloaded`, it says nothing about the sender's other kinds of request.
    #[error(
        "the bank exceeds its rate limit on this kind of request: reads, old ids, or writes while suspended"
    )]
    RateLimited,
}

impl Refusal {
    /// Returns the nearest refusal that a client of `wire_version` can decode.
    pub fn convert_to_version(self, wire_version: u16) -> Self {
        match self {
            Self::Lost if wire_version < 4 => Self::Pruned,
            Self::RateLimited if wire_version < 5 => Self::Overloaded,
            other => other,
        }
    }

    /// Returns true if the same node may accept the same message later.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Overloaded | Self::RateLimited | Self::NoQuorum { .. } | Self::NotReady
        )
    }
}
