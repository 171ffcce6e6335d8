//! What the bank is told about one transfer.
//!
//! Invariant: `settled`, `pending` and `rejected` come only from a verified receipt. Every failure
//! to obtain one is `unknown`, because the transfer may have settled, now or earlier.

use std::sync::Arc;

use dimora_client::{Client, Verified};
use dimora_types::{Transfer, TransferId, TransferResult, TransferStatus};
use serde::Serialize;
use utoipa::ToSchema;

/// `settled` and `rejected` are final. `pending` is a two-phase transfer that awaits its payee.
/// `unknown` is not an outcome: send the same transfer again, with the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Settled,
    Pending,
    Rejected,
    Unknown,
}

impl Status {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Settled => "settled",
            Self::Pending => "pending",
            Self::Rejected => "rejected",
            Self::Unknown => "unknown",
        }
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct TransferReport {
    #[schema(value_type = String, format = "uuid")]
    pub id: TransferId,
    pub status: Status,
    /// The stable result code of a `rejected` or `unknown` transfer.
    pub reason: Option<&'static str>,
    /// The ISO 20022 status reason code for `reason`.
    pub iso_reason: Option<&'static str>,
    /// An explanation of `reason`, for people.
    #[schema(value_type = Option<String>)]
    pub message: Option<Arc<str>>,
    /// The block in which the transfer reached `status`.
    pub height: Option<u64>,
    /// True if an earlier submission decided `status`, so that this one moved no money.
    pub is_duplicate: bool,
}

impl TransferReport {
    pub fn from_result(id: TransferId, result: &TransferResult) -> Self {
        let (status, code) = match result.status {
            TransferStatus::Settled => (Status::Settled, None),
            TransferStatus::Pending => (Status::Pending, None),
            TransferStatus::Rejected(reason) => (
                Status::Rejected,
                Some((reason.iso_code(), reason.description())),
            ),
            TransferStatus::Unknown(reason) => (
                Status::Unknown,
                Some((reason.iso_code(), reason.description())),
            ),
            TransferStatus::Conflict(_) => {
                let reason = dimora_types::RejectReason::IdConflict;
                (
                    Status::Unknown,
                    Some((reason.iso_code(), reason.description())),
                )
            }
        };
        Self {
            id,
            status,
            reason: result.status.reason(),
            iso_reason: code.map(|(iso_code, _)| iso_code),
            message: code.map(|(_, description)| description.into()),
            height: (status != Status::Unknown).then_some(result.height),
            is_duplicate: result.is_duplicate,
        }
    }

    /// Reports a transfer for which there is no receipt.
    pub fn from_failure(id: TransferId, reason: &'static str, message: Arc<str>) -> Self {
        Self {
            id,
            status: Status::Unknown,
            reason: Some(reason),
            iso_reason: None,
            message: Some(message),
            height: None,
            is_duplicate: false,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct StatusCounts {
    pub settled: u64,
    pub pending: u64,
    pub rejected: u64,
    pub unknown: u64,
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
        } += 1;
        self.duplicate += u64::from(report.is_duplicate);
    }
}

/// Sends `transfers` as one request. Returns one report each, and the receipt if there is one.
pub(crate) async fn send_and_report(
    client: &Client,
    transfers: Vec<Transfer>,
) -> (Vec<TransferReport>, Option<Verified<Vec<TransferResult>>>) {
    let ids: Vec<_> = transfers.iter().map(|transfer| transfer.id).collect();
    match client.send_transfers(transfers).await {
        Ok(answer) => {
            let results = ids.into_iter().zip(&answer.value);
            let reports = results.map(|(id, result)| TransferReport::from_result(id, result));
            (reports.collect(), Some(answer))
        }
        Err(error) => {
            let message: Arc<str> = error.to_string().into();
            let report = |id| TransferReport::from_failure(id, error.reason(), message.clone());
            (ids.into_iter().map(report).collect(), None)
        }
    }
}
