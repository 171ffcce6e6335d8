//! What the bank is told about one transfer.
//!
//! Invariant: `settled`, `pending`, `rejected` and `conflict` come only from a verified receipt. Every failure
//! to obtain one is `unknown`, because the transfer may have settled, now or earlier.

use std::borrow::Cow;
use std::sync::Arc;

use dimora_client::{ClientError, ClientErrorKind, DetailsKeyring, TransferOutcome, Verified};
use dimora_types::{
    BankId, ConflictReason, Day, FirstStatus, RejectReason, TransferId, TransferRecord,
    TransferResult, TransferStatus, UnknownReason,
};
use serde::Serialize;
use utoipa::ToSchema;

use crate::redating::{AmendableTransfer, send_transfers_with_redating};

/// No bank has this id. It is the payee of the transfer that stands for an invalid ISO 20022 transaction.
pub(crate) const NO_PAYEE: BankId = BankId(0);

pub struct ResultDescription {
    pub reason: &'static str,
    pub iso_reason: &'static str,
    pub message: &'static str,
}

/// The ledger keeps no cause for such a transaction.
pub const INVALID_TRANSACTION: ResultDescription = ResultDescription {
    reason: "invalid_transaction",
    iso_reason: "FF01",
    message: "the transaction was invalid; send its message again to read the cause",
};

/// Returns true if `record` stands for an invalid transaction, and so has neither its payee nor its amount.
pub fn is_invalid_transaction(record: &TransferRecord) -> bool {
    record.details.payee == NO_PAYEE
        && record.status == TransferStatus::Rejected(RejectReason::ZeroAmount)
}

/// `settled` and `rejected` are final. `pending` is a two-phase transfer that awaits its payee.
/// `unknown` is not an outcome: send the same transfer again, with the same id. `conflict` means
/// that this id or a similar one belongs to an earlier transfer, which has `first_status`: do not pay
/// again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Settled,
    Pending,
    Rejected,
    Unknown,
    Conflict,
}

impl Status {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Settled => "settled",
            Self::Pending => "pending",
            Self::Rejected => "rejected",
            Self::Unknown => "unknown",
            Self::Conflict => "conflict",
        }
    }
}

impl From<TransferStatus> for Status {
    fn from(status: TransferStatus) -> Self {
        match status {
            TransferStatus::Settled => Self::Settled,
            TransferStatus::Pending => Self::Pending,
            TransferStatus::Rejected(_) => Self::Rejected,
            TransferStatus::Unknown(_) => Self::Unknown,
            TransferStatus::Conflict(_) | TransferStatus::CheckConflict(..) => Self::Conflict,
        }
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct TransferReport {
    #[schema(value_type = String, format = "uuid")]
    pub id: TransferId,
    pub status: Status,
    /// The stable result code of a `rejected`, `unknown` or `conflict` transfer.
    pub reason: Option<&'static str>,
    /// The ISO 20022 status reason code for `reason`. After `rejected_by_payee` it is the payee's.
    #[schema(value_type = Option<String>)]
    pub iso_reason: Option<Cow<'static, str>>,
    /// An explanation of `reason`, for people.
    #[schema(value_type = Option<String>)]
    pub message: Option<Arc<str>>,
    /// The block in which the transfer reached `status`, or `first_status` in a conflict.
    pub height: Option<u64>,
    /// True if an earlier submission decided `status`, so that this one moved no money.
    pub is_duplicate: bool,
    /// In a conflict, the status of the earlier transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_status: Option<Status>,
    /// In a conflict, why the first transfer was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_reason: Option<&'static str>,
    /// The business day of a settled transfer, if it has been read.
    #[serde(skip)]
    pub settlement_day: Option<Day>,
    /// Why there is no receipt.
    #[serde(skip)]
    pub failure: Option<ClientErrorKind>,
}

impl TransferReport {
    pub fn from_result(id: TransferId, result: &TransferResult) -> Self {
        let status = Status::from(result.status);
        let first_status = result.status.first_status();
        let code = describe_status(result.status);
        Self {
            id,
            status,
            reason: result.status.reason(),
            iso_reason: code.as_ref().map(|(iso_code, _)| (*iso_code).into()),
            message: code.map(|(_, description)| description.into()),
            height: (status != Status::Unknown).then_some(result.height),
            is_duplicate: result.is_duplicate,
            first_status: first_status.map(Status::from),
            first_reason: first_status.and_then(TransferStatus::reason),
            settlement_day: None,
            failure: None,
        }
    }

    pub fn from_outcome(id: TransferId, outcome: &TransferOutcome) -> Self {
        let mut report = Self::from_result(id, &outcome.result);
        if let Some(code) = outcome.payee_reason {
            report.iso_reason = Some(code.to_string().into());
        }
        report
    }

    pub fn from_record(id: TransferId, record: &TransferRecord) -> Self {
        let mut report = Self::from_outcome(id, &TransferOutcome::from_record(record));
        if is_invalid_transaction(record) {
            report.reason = Some(INVALID_TRANSACTION.reason);
            report.iso_reason = Some(INVALID_TRANSACTION.iso_reason.into());
            report.message = Some(INVALID_TRANSACTION.message.into());
        }
        report
    }

    /// Reports a transfer for which there is no receipt, and which a retry may resolve.
    pub fn from_failure(id: TransferId, reason: &'static str, message: Arc<str>) -> Self {
        Self {
            id,
            status: Status::Unknown,
            reason: Some(reason),
            iso_reason: None,
            message: Some(message),
            height: None,
            is_duplicate: false,
            first_status: None,
            first_reason: None,
            settlement_day: None,
            failure: Some(ClientErrorKind::Retryable),
        }
    }

    /// Reports a transfer whose call has ended with `error`.
    pub fn from_error(id: TransferId, error: &ClientError) -> Self {
        let message = format!("{}: {error}", error.advice());
        Self {
            failure: Some(error.kind()),
            ..Self::from_failure(id, error.reason(), message.into())
        }
    }

    fn from_call_result(id: TransferId, result: &Result<TransferResult, Arc<ClientError>>) -> Self {
        match result {
            Ok(result) => Self::from_result(id, result),
            Err(error) => Self::from_error(id, error),
        }
    }
}

/// Returns the ISO 20022 reason code and the explanation of `status`. Each explanation fits the 105
/// characters of pacs.002.
pub fn describe_status(status: TransferStatus) -> Option<(&'static str, String)> {
    let (iso_code, text) = match status {
        TransferStatus::Settled | TransferStatus::Pending => return None,
        TransferStatus::Rejected(reason) => (reason.iso_code(), reason.description()),
        TransferStatus::Unknown(reason) => (reason.iso_code(), describe_unknown(reason)),
        TransferStatus::Conflict(first_status) => {
            let text = describe_conflict("this id and other details", first_status);
            return Some((RejectReason::IdConflict.iso_code(), text));
        }
        TransferStatus::CheckConflict(reason, first_status) => {
            let attribute = match reason {
                ConflictReason::SimilarId => "this payee and amount and a similar id",
                ConflictReason::IdReused => "this id from before the id window",
                ConflictReason::CustomersUnknown => "this id and unrecorded customers",
            };
            return Some((
                reason.iso_code(),
                describe_conflict(attribute, first_status),
            ));
        }
    };
    Some((iso_code, text.to_owned()))
}

fn describe_unknown(reason: UnknownReason) -> &'static str {
    match reason {
        UnknownReason::CreatedTooLongAgo => {
            "it is dated before the id window and may have settled; do not pay again if the statement shows it"
        }
        UnknownReason::DateRequired => {
            "the ledger keeps no more undated ids of this bank; send the same id with its creation time"
        }
        _ => reason.description(),
    }
}

/// `attribute` is what the first transfer shares with this one.
fn describe_conflict(attribute: &str, first_status: FirstStatus) -> String {
    let outcome = match first_status {
        FirstStatus::Settled => "has settled; do not pay again",
        FirstStatus::Pending => "was pending; do not pay again unless it fails",
        FirstStatus::Rejected(_) => "was rejected, so neither has moved money",
    };
    format!("a transfer with {attribute} {outcome}")
}

/// Explains the `not_found` of a read among the bank's own transfers. `payer_option` is how the
/// caller names another payer.
pub fn describe_missing_payment(payer_option: &str) -> String {
    format!(
        "the id window holds no transfer from this bank with this id; for a transfer to this bank, \
         name its payer with {payer_option}"
    )
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct StatusCounts {
    pub settled: u64,
    pub pending: u64,
    pub rejected: u64,
    pub unknown: u64,
    pub conflict: u64,
    /// How many of the above an earlier submission decided.
    pub duplicate: u64,
}

impl StatusCounts {
    pub fn add_report(&mut self, report: &TransferReport) {
        *match report.status {
            Status::Settled => &mut self.settled,
            Status::Pending => &mut self.pending,
            Status::Rejected => &mut self.rejected,
            Status::Unknown => &mut self.unknown,
            Status::Conflict => &mut self.conflict,
        } += 1;
        self.duplicate += u64::from(report.is_duplicate);
    }
}

/// Sends `items` as one request. Returns one report each, and the receipt if there is one.
pub(crate) async fn send_and_report(
    keyring: &DetailsKeyring,
    items: Vec<AmendableTransfer>,
) -> (Vec<TransferReport>, Option<Verified<Vec<TransferResult>>>) {
    let ids: Vec<_> = items.iter().map(|item| item.transfer.id).collect();
    let call = send_transfers_with_redating(keyring, items).await;
    let results = ids.into_iter().zip(&call.results);
    let reports = results.map(|(id, result)| TransferReport::from_call_result(id, result));
    (reports.collect(), call.answer)
}
