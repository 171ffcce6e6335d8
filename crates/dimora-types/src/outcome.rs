//! Outcomes: what execution answers, one per request. A receipt proves one outcome.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::account::AccountState;
use crate::admin::AdminError;
use crate::bank::Bank;
use crate::encoding::decode_list;
use crate::ids::Height;
use crate::operation::MAX_REQUEST_TRANSFER_COUNT;
use crate::record::TransferRecord;
use crate::result_code::{RejectReason, RequestFailure, UnknownReason};

/// The limit on the currencies of a ledger, and so on the accounts of a bank.
pub const MAX_CURRENCY_COUNT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// One result per transfer or resolution, in the request's order.
    Transfers(
        #[borsh(deserialize_with = "decode_list::<MAX_REQUEST_TRANSFER_COUNT, _>")]
        Vec<TransferResult>,
    ),
    /// Answers `Query::Accounts`, by ascending currency code.
    Accounts(#[borsh(deserialize_with = "decode_list::<MAX_CURRENCY_COUNT, _>")] Vec<AccountState>),
    /// Answers `Query::Transfer`: `None` if the id window holds no such transfer of the bank.
    Transfer(Option<TransferRecord>),
    /// Answers `Query::FindBank` and `Query::GetBank`.
    Bank(Option<Box<Bank>>),
    /// Answers `Query::AdminSequence`.
    AdminSequence(u64),
    /// The height at which the command took effect, or the reason why it has none.
    Admin(Result<Height, AdminError>),
    /// The ledger holds evidence for the view, from this request or an earlier one.
    EvidenceRecorded,
    /// The request had no effect.
    Failed(RequestFailure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum TransferStatus {
    Settled,
    /// A two-phase transfer whose amount is reserved.
    Pending,
    Rejected(RejectReason),
    Unknown(UnknownReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransferResult {
    pub status: TransferStatus,
    /// The block in which the transfer reached `status`.
    pub height: Height,
    /// True if an earlier submission decided `status`, so that this one had no effect.
    pub is_duplicate: bool,
}

impl TransferStatus {
    /// Returns `settled`, `pending`, `rejected` or `unknown`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Settled => "settled",
            Self::Pending => "pending",
            Self::Rejected(_) => "rejected",
            Self::Unknown(_) => "unknown",
        }
    }

    /// Returns the name of the result code, if the status has one.
    pub fn reason(self) -> Option<&'static str> {
        match self {
            Self::Settled | Self::Pending => None,
            Self::Rejected(reason) => Some(reason.as_str()),
            Self::Unknown(reason) => Some(reason.as_str()),
        }
    }

    /// Returns true if the transfer has settled or is reserved.
    pub fn is_success(self) -> bool {
        matches!(self, Self::Settled | Self::Pending)
    }
}
