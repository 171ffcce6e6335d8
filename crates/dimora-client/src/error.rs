//! The ways in which a call ends without an outcome.
//!
//! An outcome, a rejection included, is a value. None of these errors says that a transfer has
//! failed: send it again under the same id, and the ledger answers with its one outcome.
//! [`ClientError::kind`] tells whether that needs a correction first.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use dimora_dispatch::{DispatchError, NodeFailure, NodeFailures};
use dimora_transport::Refusal::{UnsupportedVersion, WrongCluster};
use dimora_transport::TransportError;
use dimora_types::{
    BankId, Currency, Height, MAX_DETAILS_BYTES, PublicKey, Refusal, RequestError, RequestFailure,
};

use crate::cursor::Cursor;
use crate::selection_error::SelectionError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    #[error("no answer within {timeout:?}{failures}")]
    Timeout {
        timeout: Duration,
        failures: NodeFailures,
    },
    #[error("the cluster is unavailable: no quorum of nodes is reachable{failures}")]
    NoQuorum { failures: NodeFailures },
    /// f+2 nodes have refused the bank, which sends more than its share of an overloaded cluster.
    #[error("the cluster is overloaded; try again in {} ms", retry_after.as_millis())]
    Overloaded { retry_after: Duration },
    /// f+1 nodes belong to another cluster, have other keys or speak another wire version.
    #[error("the cluster file or this program does not match the nodes{failures}")]
    Incompatible { failures: NodeFailures },
    /// f+1 nodes gave a cause that a retry does not remove. This is the most common one.
    #[error("the nodes refused the request: {0}")]
    Refused(Refusal),
    /// A statement needs entries that the nodes have pruned or lost.
    #[error(
        "the cluster no longer stores entries {first_sequence} to {last_sequence} of this account; \
         the next usable {}",
        format_next_start(*last_sequence, next_cursor)
    )]
    PeriodPruned {
        first_sequence: u64,
        last_sequence: u64,
        /// The position after `last_sequence`, with its era.
        next_cursor: Cursor,
    },
    /// A feed has reached entries that the nodes have pruned or lost.
    #[error(
        "the cluster no longer stores entries {first_sequence} to {last_sequence} of the {currency} \
         account; the next usable cursor has `{next_cursor}`, and skips any credit among them"
    )]
    CursorPruned {
        currency: Currency,
        first_sequence: u64,
        last_sequence: u64,
        /// The position after `last_sequence`, with its era. It lacks the other currencies.
        next_cursor: Cursor,
    },
    /// A cursor of this account names an entry that the ledger does not have.
    #[error(
        "the ledger was rolled back: the {currency} account no longer has the entry {sequence} that the \
         cursor names; compare your bookings with a statement, and continue after the last entry that both have"
    )]
    RolledBack { currency: Currency, sequence: u64 },
    /// A bare sequence number, or a cursor whose entry is pruned, may be from before a resumption, which has used it for another entry.
    #[error(
        "the ledger may have been rolled back to block {base_height}, so entry {sequence} of the {currency} \
         account may not be the one that you have read; compare your bookings with a statement, and pass a \
         cursor that Dimora has printed, or the cursor `{currency}:{sequence}@{current_era}` for today's entry {sequence}"
    )]
    AmbiguousPosition {
        currency: Currency,
        sequence: u64,
        base_height: Height,
        current_era: u32,
    },
    /// The outcome stream has returned a block that the ledger does not have.
    #[error(
        "the ledger was rolled back: it no longer has the block {height} that the stream has read; \
         continue from the last outcome that both have"
    )]
    BlockRolledBack { height: Height },
    /// A statement's bound could not be pinned.
    #[error(
        "ledger time has fallen or stands still, so the statement's bound has no final entry; try again"
    )]
    UnsteadyLedgerTime,
    /// A search by time would misplace entries if the nodes' clocks are slow, as the client's suggests.
    #[error(
        "ledger time has fallen near this period and is {} s behind this host's clock, so entries \
         may be misdated; try again when the nodes' clocks and this one agree, or select by `after`",
        lag.as_secs()
    )]
    SlowLedgerTime { lag: Duration },
    /// A new bound has passed by ledger time, and is over 5 minutes ahead of the client's clock.
    #[error(
        "ledger time is {} s ahead of this host's clock, so the period may not have ended; try again \
         when the nodes' clocks and this one agree",
        lead.as_secs()
    )]
    FastLedgerTime { lead: Duration },
    /// A period has ended by the client's clock, and ledger time has not reached its end within the timeout.
    #[error(
        "the period has ended by this host's clock, but ledger time is {} s before its end; try again \
         then with the same `to`, or omit `to` for a statement that ends now",
        remaining.as_secs()
    )]
    PeriodEndNotReached { remaining: Duration },
    /// The ledger ordered the request and ignored it.
    #[error("the ledger ignored the request ({0}): {description}", description = .0.description())]
    Failed(RequestFailure),
    #[error(
        "the request was not sent, because the limit of {limit} unanswered requests is reached"
    )]
    TooManyPending { limit: usize },
    #[error("the client was dropped before the answer arrived")]
    Closed,
    #[error("public key {0} belongs to no bank, operator or node in the cluster file")]
    UnknownKey(PublicKey),
    #[error("this call needs the key of a bank")]
    NotABank,
    #[error("an observer has no key to sign with")]
    NoSigner,
    #[error("the signer failed: {0}")]
    Signer(Arc<std::io::Error>),
    #[error(transparent)]
    InvalidRequest(Arc<RequestError>),
    #[error("the cursor is at entry {sequence}, and bank {bank}'s account has {entry_count}")]
    CursorBeyondEnd {
        bank: BankId,
        sequence: u64,
        entry_count: u64,
    },
    #[error(transparent)]
    InvalidSelection(#[from] SelectionError),
    /// The nil UUID is the value of an unset field, so different payments would share it.
    #[error(
        "the transfer at index {index} has the nil UUID as its id; give each transfer an id of its own"
    )]
    NilTransferId { index: usize },
    #[error("cannot use the details secret {}: {cause}", path.display())]
    DetailsSecretFile {
        path: Arc<Path>,
        cause: Arc<std::io::Error>,
    },
    #[error(
        "{} lacks the bank's details key {number}; copy that file from where the key was created, \
         or if it is lost, run `dimora account details-key` with `--recover-from` and the earlier \
         signing key, or else with `--rotate --force`",
        path.display()
    )]
    DetailsKeyMissing { path: Arc<Path>, number: u32 },
    #[error("the details have {byte_count} bytes, and the limit is {MAX_DETAILS_BYTES}")]
    DetailsTooLarge { byte_count: usize },
    /// It takes more than f hostile nodes, or an incompatible version.
    #[error("f+1 nodes agree on an invalid answer: {0}")]
    InvalidAnswer(&'static str),
}

/// `after` counts the entries of the first era, so a later era needs the cursor.
fn format_next_start(sequence: u64, cursor: &Cursor) -> String {
    match cursor.has_later_era() {
        true => format!("cursor is `{cursor}`"),
        false => format!("`after` is {sequence}"),
    }
}

/// What a caller can do about a [`ClientError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientErrorKind {
    /// The outcome is unknown, and the same call may succeed later.
    Retryable,
    /// The request was sent, so its outcome is unknown. The same call fails again until the cause,
    /// such as a replaced key, is removed.
    Refused,
    /// The call's input or key is wrong, and no request was sent that could change the ledger.
    NotSent,
}

impl ClientError {
    pub fn kind(&self) -> ClientErrorKind {
        match self {
            Self::Timeout { .. }
            | Self::NoQuorum { .. }
            | Self::Overloaded { .. }
            | Self::TooManyPending { .. }
            | Self::SlowLedgerTime { .. }
            | Self::FastLedgerTime { .. }
            | Self::PeriodEndNotReached { .. }
            | Self::UnsteadyLedgerTime
            | Self::Closed => ClientErrorKind::Retryable,
            Self::Incompatible { .. }
            | Self::Refused(_)
            | Self::PeriodPruned { .. }
            | Self::CursorPruned { .. }
            | Self::Failed(_)
            | Self::InvalidAnswer(_) => ClientErrorKind::Refused,
            Self::UnknownKey(_)
            | Self::NotABank
            | Self::NoSigner
            | Self::Signer(_)
            | Self::InvalidRequest(_)
            | Self::InvalidSelection(_)
            | Self::NilTransferId { .. }
            | Self::DetailsSecretFile { .. }
            | Self::DetailsKeyMissing { .. }
            | Self::DetailsTooLarge { .. }
            | Self::RolledBack { .. }
            | Self::AmbiguousPosition { .. }
            | Self::BlockRolledBack { .. }
            | Self::CursorBeyondEnd { .. } => ClientErrorKind::NotSent,
        }
    }

    /// Returns true if the same call may succeed later. False does not mean that a transfer has
    /// failed: see [`Self::is_outcome_unknown`].
    pub fn is_retryable(&self) -> bool {
        self.kind() == ClientErrorKind::Retryable
    }

    /// Returns true if the nodes no longer store the data that the call needs.
    pub fn is_pruned(&self) -> bool {
        matches!(
            self,
            Self::Refused(Refusal::Pruned | Refusal::Lost)
                | Self::PeriodPruned { .. }
                | Self::CursorPruned { .. }
        )
    }

    /// Returns true if the request may have executed or may still execute. A node that refuses a
    /// request can have ordered it all the same.
    pub fn is_outcome_unknown(&self) -> bool {
        self.kind() != ClientErrorKind::NotSent
    }

    /// Returns what to do about the transfer of a call that ended with this error.
    pub fn advice(&self) -> &'static str {
        match self.kind() {
            ClientErrorKind::Retryable => {
                "it may have settled; send it again under the same id, never under a new one"
            }
            ClientErrorKind::Refused => {
                "it may have settled, and a retry fails until the cause is removed; then send it \
                 under the same id, never under a new one"
            }
            ClientErrorKind::NotSent => {
                "this attempt sent nothing; correct the cause, and send it under the same id"
            }
        }
    }

    /// Returns a stable name for the cause, as in the `reason` of an `unknown` transfer.
    pub fn reason(&self) -> &'static str {
        match self {
            Self::Timeout { failures, .. } if failures.is_overload() => "overloaded",
            Self::Overloaded { .. } | Self::TooManyPending { .. } => "overloaded",
            Self::Timeout { .. } => "timeout",
            Self::NoQuorum { .. } => "no_quorum",
            Self::Incompatible { .. } => "incompatible",
            Self::Refused(_) | Self::PeriodPruned { .. } | Self::CursorPruned { .. } => "refused",
            Self::SlowLedgerTime { .. }
            | Self::FastLedgerTime { .. }
            | Self::PeriodEndNotReached { .. }
            | Self::UnsteadyLedgerTime => "period_open",
            Self::RolledBack { .. }
            | Self::AmbiguousPosition { .. }
            | Self::BlockRolledBack { .. } => "rolled_back",
            Self::Failed(failure) => failure.as_str(),
            Self::Closed => "closed",
            Self::UnknownKey(_) | Self::NotABank | Self::NoSigner => "unknown_key",
            Self::Signer(_) => "signer_failed",
            Self::DetailsSecretFile { .. } | Self::DetailsKeyMissing { .. } => {
                "details_secret_unusable"
            }
            Self::InvalidRequest(_)
            | Self::DetailsTooLarge { .. }
            | Self::InvalidSelection(_)
            | Self::NilTransferId { .. }
            | Self::CursorBeyondEnd { .. } => "invalid_request",
            Self::InvalidAnswer(_) => "invalid_answer",
        }
    }
}

impl From<DispatchError> for ClientError {
    fn from(error: DispatchError) -> Self {
        match error {
            DispatchError::Timeout { timeout, failures } => Self::Timeout { timeout, failures },
            DispatchError::NoQuorum { failures } => Self::NoQuorum { failures },
            DispatchError::Overloaded { retry_after } => Self::Overloaded { retry_after },
            DispatchError::Incompatible { failures } => Self::Incompatible { failures },
            DispatchError::Refused(refusal) => Self::Refused(refusal),
            DispatchError::TooManyPending { limit } => Self::TooManyPending { limit },
            DispatchError::Closed => Self::Closed,
        }
    }
}

/// Why a connection or an attempt to open it has ended.
#[derive(Debug)]
pub(crate) struct ConnectionError(pub NodeFailure);

impl From<NodeFailure> for ConnectionError {
    fn from(failure: NodeFailure) -> Self {
        Self(failure)
    }
}

impl From<TransportError> for ConnectionError {
    fn from(error: TransportError) -> Self {
        Self(match error {
            TransportError::Malformed(_) | TransportError::FrameTooLarge { .. } => {
                NodeFailure::Misbehaving(error.to_string())
            }
            TransportError::KeyMismatch { .. }
            | TransportError::Refused(WrongCluster { .. } | UnsupportedVersion { .. }) => {
                NodeFailure::Incompatible(error.to_string())
            }
            _ => NodeFailure::Unreachable(error.to_string()),
        })
    }
}
