//! The messages that a client and a node exchange, one per frame.
//!
//! A client trusts none of them alone. Receipts verify against the cluster file. A refusal or an
//! answer counts only when f+1 nodes agree on it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::account::{AccountEntry, EntryCounts};
use crate::block::{BlockCertificate, Reply};
use crate::cluster_update::ClusterUpdate;
use crate::credit::{MAX_LOOKUP_TAG_COUNT, RequestStage, RequestTag};
use crate::currency::Currency;
use crate::customer_details::{DetailsRequest, MAX_PAGE_DETAILS_COUNT, SealedDetails};
use crate::encoding::decode_list;
use crate::evidence::Evidence;
use crate::hash::Digest;
use crate::height::Height;
use crate::ids::{BankId, Timestamp, View};
use crate::ledger_query::{LedgerAnswer, LedgerQuery};
use crate::receipt::OutcomeProof;
use crate::request::SignedRequest;
use crate::status::ReplicaStatus;

/// The limit on one encoded [`ClientMessage`] or [`NodeMessage`].
pub const MAX_CLIENT_MESSAGE_BYTES: usize = 2 << 20;
/// The limit on the proofs in one [`NodeMessage::Receipts`].
pub const MAX_PROOF_COUNT: usize = 1024;
/// The limit on the entries in one [`Answer::History`].
pub const MAX_PAGE_ENTRY_COUNT: usize = 1000;
/// The limit on the items in one [`Answer::Evidence`].
pub const MAX_PAGE_EVIDENCE_COUNT: usize = 2;
/// The limit on the updates in one message.
pub const MAX_PAGE_UPDATE_COUNT: usize = 256;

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
    /// Asks where late requests of the connection's member are. It orders nothing. The node answers
    /// with [`NodeMessage::Stages`] once one is executed or known to be absent, or after 3 s.
    Lookup {
        id: u64,
        #[borsh(deserialize_with = "decode_list::<MAX_LOOKUP_TAG_COUNT, _>")]
        tags: Vec<RequestTag>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NodeQuery {
    /// Open to any key.
    Status,
    /// Open only to the current key of the bank or of an operator.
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
    /// Open only to the bank: a time that the entry is not after, even if it is pruned.
    EntryTime {
        bank: BankId,
        currency: Currency,
        sequence: u64,
    },
    /// Open only to the bank. The node answers once the bank has more than `known_count`
    /// entries in all, or after `max_wait_ms`, which it limits to [`crate::MAX_ENTRY_WAIT`].
    EntryCounts {
        bank: BankId,
        known_count: u64,
        max_wait_ms: u64,
    },
    /// Open only to the bank: the sealed details to which entries point.
    Details(DetailsRequest),
    /// Open only to an operator's current key.
    Ledger(LedgerQuery),
    /// Open only to the bank: how many of the first `entry_count` entries are at or below `height`.
    KeptEntryCount {
        bank: BankId,
        currency: Currency,
        entry_count: u64,
        height: Height,
    },
    /// Like [`Self::EntryCounts`], and the answer also has the entries after `known_counts`, if
    /// they are few.
    NewEntries {
        bank: BankId,
        known_counts: EntryCounts,
        max_wait_ms: u64,
    },
}

impl NodeQuery {
    /// Returns true if a correct node may hold the answer back.
    pub fn is_long_poll(&self) -> bool {
        matches!(self, Self::EntryCounts { .. } | Self::NewEntries { .. })
    }
}

/// Consecutive entries of one account. They are immutable, so all correct nodes of one era answer
/// alike. A node that does not have all of them yet refuses with [`Refusal::NotReady`].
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
    /// Outcomes of one block, for requests that were submitted on this connection.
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
    /// The stage of each tag of the lookup `id`.
    Stages {
        id: u64,
        result: Result<Vec<RequestStage>, Refusal>,
    },
    /// The client should submit only while the work of all its submissions on this connection is
    /// below `limit`, or while it has none unanswered. A limit can be lower than the previous one.
    Credit { limit: u64 },
    /// The number of the node's era, unless it is 0. It is the first response to
    /// [`ClientMessage::FollowUpdates`].
    Era(u32),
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
    EntryCounts(EntryCounts),
    /// One item per position. It is `None` if the node does not have those details.
    Details(
        #[borsh(deserialize_with = "decode_list::<MAX_PAGE_DETAILS_COUNT, _>")]
        Vec<Option<Arc<SealedDetails>>>,
    ),
    Ledger(LedgerAnswer),
    KeptEntryCount(u64),
    NewEntries {
        counts: EntryCounts,
        #[borsh(deserialize_with = "decode_list::<MAX_PAGE_ENTRY_COUNT, _>")]
        entries: Vec<AccountEntry>,
    },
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
    /// It concerns this request only: the node takes the bank's new transfers meanwhile.
    #[error("the bank names old transfers faster than the nodes read them from disk; slow down")]
    TooManyOldIds,
}

impl Refusal {
    /// Returns true if the cause is the node's own state, which will pass.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Overloaded | Self::NoQuorum { .. } | Self::NotReady
        )
    }
}
