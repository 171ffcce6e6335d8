//! The messages by which a node fetches state from its peers: a snapshot, pages for a repair, or history.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::{BlockCertificate, BlockHeader};
use crate::committee::Committee;
use crate::currency::Currency;
use crate::encoding::decode_list;
use crate::evidence::Evidence;
use crate::hash::Digest;
use crate::ids::{BankId, Height, View};
use crate::operation::MAX_REQUEST_TRANSFER_COUNT;
use crate::page_range::{PageList, PageRange};
use crate::proposal::SignedProposal;
use crate::transfer::TransferKey;

/// The size of each part of an encoded ledger but the last.
pub const LEDGER_CHUNK_BYTES: u64 = 1 << 20;

/// The requests that a node queues for one peer, and the responses. It drops further ones.
pub const MAX_QUEUED_STATE_MESSAGE_COUNT: usize = 32;

/// A transfer has an id and four guards, and may return another.
const MAX_REQUEST_KEY_COUNT: usize = 6 * MAX_REQUEST_TRANSFER_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateRequest {
    /// Asks how far a log that ends at `last_height` is behind.
    Estimate {
        last_height: Height,
    },
    /// Asks for a snapshot at `min_height` or later. A peer without one does not respond.
    Offer {
        min_height: Height,
    },
    /// A part of the encoded ledger of the receiver's last offer to the sender.
    Ledger {
        height: Height,
        chunk_index: u64,
    },
    Pages(PageRange),
    /// Asks for the last chunks of the range.
    Chunks(ChunkRange),
    Evidence(View),
    /// Asks for the receiver's own result of a block. A peer without one does not respond.
    Header(Height),
    /// Asks for the records of the outcome stream from this position on.
    Outcomes(RecordPosition),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum StateResponse {
    Estimate(LagEstimate),
    Offer(SnapshotOffer),
    /// `bytes` is empty if the sender no longer holds that offer.
    Ledger {
        height: Height,
        chunk_index: u64,
        bytes: Vec<u8>,
    },
    Pages {
        range: PageRange,
        pages: PageList,
    },
    Chunks {
        range: ChunkRange,
        list: ChunkList,
    },
    Evidence {
        view: View,
        evidence: Option<Box<Evidence>>,
    },
    Header(BlockHeader),
    /// `parts` ends before the first record that the sender lacks, or earlier.
    Outcomes {
        start: RecordPosition,
        parts: Vec<Vec<u8>>,
        /// The sender claims that it has no record from `start` to before this height.
        next_stored_height: Height,
    },
}

/// A part of one block's record of the outcome stream, as storage encodes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordPosition {
    pub height: Height,
    pub part_index: u32,
}

/// The first `entry_count` entries of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRange {
    pub bank: BankId,
    pub currency: Currency,
    pub entry_count: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChunkList {
    /// The last chunks of a [`ChunkRange`] as storage encodes them, newest first.
    pub chunks: Vec<Vec<u8>>,
    /// The sender claims that no entry before those chunks is in a later block.
    pub max_omitted_height: Height,
}

/// The keys that the execution of one request looks up. No outcome depends on them, so they need no proof.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RequestKeys {
    pub request_digest: Digest,
    #[borsh(deserialize_with = "decode_list::<MAX_REQUEST_KEY_COUNT, _>")]
    pub window_keys: Vec<TransferKey>,
    #[borsh(deserialize_with = "decode_list::<MAX_REQUEST_KEY_COUNT, _>")]
    pub permanent_keys: Vec<TransferKey>,
}

/// What the two ways to catch up would fetch. It is the sender's claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LagEstimate {
    pub missing_log_bytes: u64,
    pub snapshot_bytes: u64,
}

/// The block after which the sender holds the state.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    pub proposal: Arc<SignedProposal>,
    /// It has no reply if the block is the sender's last and lacks a certificate, as after a power loss.
    pub certificate: Arc<BlockCertificate>,
    /// The size of the encoded ledger. No signature covers it.
    pub ledger_bytes: u64,
}

/// What the core knows while its log or its execution is behind.
#[derive(Clone, Debug)]
pub struct LagReport {
    /// The block height that f+1 peers claim.
    pub target_height: Height,
    /// Set if the peers have pruned or lost the next block.
    pub is_next_block_unavailable: bool,
    /// The nodes' keys, or `None` unless 2f peers confirm that none has been replaced or revoked since (T2).
    pub confirmed_keys: Option<Arc<Committee>>,
}
