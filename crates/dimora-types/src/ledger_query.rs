//! The unordered reads that only an operator may make. The operator verifies each answer.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::admin::SignedCommand;
use crate::cut_off::Day;
use crate::encoding::decode_list;
use crate::hash::Digest;
use crate::height::Height;
use crate::ids::BankId;
use crate::transfer::TransferId;

/// The length of every page of an extract but the last, which is shorter.
pub const EXTRACT_PAGE_BYTES: usize = 1 << 20;
/// The limit on a whole extract, which is about 2 million accounts.
pub const MAX_EXTRACT_PAGE_COUNT: u32 = 256;
/// The payers that one [`LedgerQuery::Payers`] covers. Execution waits for their lookups.
pub const SEARCHED_PAYER_COUNT: u32 = 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LedgerQuery {
    /// The current accounts or the close of `day`, at a block from `min_height` on. Page 0 makes a
    /// new extract, which the connection keeps until its last page is read.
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
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LedgerAnswer {
    ExtractPage(#[borsh(deserialize_with = "decode_list::<EXTRACT_PAGE_BYTES, _>")] Vec<u8>),
    Command(Box<SignedCommand>),
    Payers(
        #[borsh(deserialize_with = "decode_list::<{ SEARCHED_PAYER_COUNT as usize }, _>")]
        Vec<BankId>,
    ),
}
