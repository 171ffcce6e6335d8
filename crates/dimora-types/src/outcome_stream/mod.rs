//! The stream of outcomes that auditors read.
//!
//! A node keeps a [`BlockSummary`] and the [`BlockResults`] of each block that it executes. A reader takes
//! the summaries on which f+1 nodes agree, and then each block's content from any one node. The summary's
//! digest covers the results and the block's outcome root, which covers the requests.

mod content;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::content::{
    ContentError, DecidedOutcome, DecidedTransfer, append_content_header, append_request_content,
    decode_block_content,
};
use crate::admin::SignedCommand;
use crate::admin_error::AdminError;
use crate::cut_off::Day;
use crate::hash::{Digest, Hasher};
use crate::ids::{BankId, Height, Timestamp};
use crate::money::Money;
use crate::outcome::{Outcome, TransferStatus};
use crate::reference::Reference;
use crate::transfer::TransferKey;

/// The limit on the summaries in one answer.
pub const MAX_SUMMARY_COUNT: usize = 4096;
/// The length of every page of content but the last, which is shorter.
pub const CONTENT_PAGE_BYTES: usize = 1 << 20;
/// The limits on a range of several blocks, whose content a node reads without a pause.
const MAX_RANGE_BYTES: u64 = CONTENT_PAGE_BYTES as u64 / 2;
const MAX_RANGE_BLOCK_COUNT: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockSummary {
    pub height: Height,
    pub time: Timestamp,
    /// The first bytes of the block's chain hash, by which a cursor recognizes the block.
    pub chain_tag: [u8; 8],
    /// See [`compute_content_digest`].
    pub content_digest: Digest,
    /// An upper bound on the length of the content, or 0 if the block has no request and no event.
    pub max_content_bytes: u64,
}

/// What execution adds to a block's requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockResults {
    /// By ascending request index. It omits each request whose items have all settled in this block.
    pub outcomes: Vec<(u32, StoredOutcome)>,
    /// In the order of execution, each with the index of the request during or before which it happened.
    pub events: Vec<(u32, LedgerEvent)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoredOutcome {
    /// [`Outcome::Transfers`].
    Transfers(Outcome),
    /// Any other outcome, as its leaf in the outcome tree. The answer to a read can be large.
    Leaf(Digest),
}

/// A decision that the requests and their outcomes do not describe.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LedgerEvent {
    /// A pending transfer was accepted or rejected, or has expired.
    ReservationEnd {
        key: TransferKey,
        payee: BankId,
        money: Money,
        status: TransferStatus,
        reference: Reference,
    },
    /// A command has used up its sequence number.
    Command {
        digest: Digest,
        error: Option<AdminError>,
        /// The id that the command's first new bank gets.
        next_bank_id: BankId,
    },
    DayClose(Day),
    /// The start of an era has executed its own command or a lost one, which no request holds.
    EraCommand {
        command: Box<SignedCommand>,
        error: Option<AdminError>,
        next_bank_id: BankId,
    },
}

/// `results` is the encoding of the block's [`BlockResults`].
pub fn compute_content_digest(outcome_root: &Digest, results: &[u8]) -> Digest {
    let mut hasher = Hasher::new("dimora/block-content/1");
    hasher.add(outcome_root).add_bytes(results).finish()
}

/// Returns how many of the first `summaries` one query for content may cover. That is at least one.
pub fn count_range_blocks(summaries: &[BlockSummary]) -> usize {
    let (mut byte_count, mut block_count) = (0u64, 0);
    let is_within_limits = |summary: &&BlockSummary| {
        byte_count = byte_count.saturating_add(summary.max_content_bytes);
        block_count += usize::from(summary.max_content_bytes > 0);
        byte_count <= MAX_RANGE_BYTES && block_count <= MAX_RANGE_BLOCK_COUNT
    };
    summaries.iter().take_while(is_within_limits).count().max(1)
}
