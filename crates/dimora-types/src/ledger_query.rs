//! The unordered reads that only an operator or an auditor may make. The reader verifies each answer.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::account::AccountEntry;
use crate::admin::SignedCommand;
use crate::client_message::{HistoryRange, MAX_PAGE_ENTRY_COUNT};
use crate::cut_off::Day;
use crate::encoding::decode_list;
use crate::hash::Digest;
use crate::ids::{BankId, Height};
use crate::outcome_stream::{BlockSummary, MAX_SUMMARY_COUNT};
use crate::transfer::TransferId;

/// The length of every page of an extract but the last, which is shorter.
pub const EXTRACT_PAGE_BYTES: usize = 1 << 20;
/// The limit on a whole extract, which is about 2 million accounts.
pub const MAX_EXTRACT_PAGE_COUNT: u32 = 256;
/// The payers that one [`LedgerQuery::Payers`] covers. Execution waits for their lookups.
pub const SEARCHED_PAYER_COUNT: u32 = 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LedgerQuery {
    /// The close of `day` if it has one, and otherwise the current accounts, at a block from
    /// `min_height` on. Page 0 makes a new extract, which the connection keeps until its last page.
    Extract {
        day: Option<Day>,
        min_height: Height,
        page_index: u32,
    },
    /// The command with `digest` in block `height`.
    Command { height: Height, digest: Digest },
    /// The banks from `first_payer` on that have used `id` in the id window.
    Payers {
        id: TransferId,
        first_payer: BankId,
        min_height: Height,
    },
    /// The debits among the entries. Each transfer has one, so a list of all needs no credit.
    Debits(HistoryRange),
}

/// The reads of the outcome stream, which an auditor may make too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StreamQuery {
    /// The last block that the node serves.
    Height,
    Summaries(BlockRange),
    /// The concatenated content of a range that [`crate::count_range_blocks`] allows.
    Content {
        range: BlockRange,
        page_index: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRange {
    pub first_height: Height,
    /// From 1 to [`MAX_SUMMARY_COUNT`].
    pub block_count: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LedgerAnswer {
    ExtractPage(#[borsh(deserialize_with = "decode_list::<EXTRACT_PAGE_BYTES, _>")] Vec<u8>),
    Command(Box<SignedCommand>),
    Payers(
        #[borsh(deserialize_with = "decode_list::<{ SEARCHED_PAYER_COUNT as usize }, _>")]
        Vec<BankId>,
    ),
    Debits(#[borsh(deserialize_with = "decode_list::<MAX_PAGE_ENTRY_COUNT, _>")] Vec<AccountEntry>),
    Height(Height),
    Summaries(#[borsh(deserialize_with = "decode_list::<MAX_SUMMARY_COUNT, _>")] Vec<BlockSummary>),
    ContentPage(Vec<u8>),
}
