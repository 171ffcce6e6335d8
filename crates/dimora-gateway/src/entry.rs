//! An account entry in the JSON form that the gateway and the command line share.

use dimora_types::{
    DEFAULT_PENDING_TIMEOUT, Direction, EntryKind, RejectReason, Return, ReturnReason, TransferId,
};
use serde::Serialize;
use utoipa::ToSchema;

use crate::details::CustomerDetails;
use crate::session::ResolvedEntry;
use crate::time::format_time;

#[derive(Serialize, ToSchema)]
pub struct Entry {
    pub sequence: u64,
    pub height: u64,
    pub time: String,
    /// `transfer`, `funding` or `withdrawal`; or `reservation` or `release`, which change no balance.
    pub kind: &'static str,
    /// `debit` or `credit`.
    pub direction: &'static str,
    #[schema(value_type = String, format = "uuid")]
    pub id: TransferId,
    pub counterparty: Option<String>,
    pub amount: String,
    pub currency: String,
    /// The balance after this entry.
    pub balance: String,
    pub reference: String,
    /// The decrypted customer details, under the element names of pacs.008.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub details: Option<CustomerDetails>,
    /// Instead of `details`: `details_unreadable`, `details_key_missing` or `details_pruned`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub details_error: Option<&'static str>,
    /// In a reservation, the deadline for the payee's decision.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<String>,
    /// In a release, the result code of the rejection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub iso_reason: Option<&'static str>,
    /// Present if the transfer is a return.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub return_of: Option<EntryReturn>,
}

#[derive(Serialize, ToSchema)]
pub struct EntryReturn {
    /// The id of the original transfer.
    #[schema(value_type = String, format = "uuid")]
    pub id: TransferId,
    /// The ISO 20022 return reason code.
    #[schema(value_type = String)]
    pub reason: ReturnReason,
}

impl From<ResolvedEntry> for Entry {
    fn from(
        ResolvedEntry {
            entry,
            counterparty,
            details,
        }: ResolvedEntry,
    ) -> Self {
        let extras = entry.extras;
        let expires_at =
            (extras.expires_at).unwrap_or(entry.time.saturating_add(DEFAULT_PENDING_TIMEOUT));
        Self {
            sequence: entry.sequence,
            height: entry.height.0,
            time: format_time(entry.time),
            kind: entry.kind.as_str(),
            direction: format_direction(entry.direction),
            id: entry.id,
            counterparty: counterparty.map(|bank| bank.name.to_string()),
            amount: entry.amount.format(entry.currency),
            currency: entry.currency.to_string(),
            balance: entry.balance.format(entry.currency),
            reference: entry.reference.to_string(),
            details_error: (details.as_ref()).and_then(|it| Some(it.as_ref().err()?.as_str())),
            details: details.and_then(Result::ok),
            expires_at: (entry.kind == EntryKind::Reservation).then(|| format_time(expires_at)),
            reason: extras.reject_reason.map(RejectReason::as_str),
            iso_reason: extras.reject_reason.map(RejectReason::iso_code),
            return_of: (extras.return_of).map(
                |Return {
                     original_id,
                     reason,
                 }| EntryReturn {
                    id: original_id,
                    reason,
                },
            ),
        }
    }
}

pub(crate) fn format_direction(direction: Direction) -> &'static str {
    match direction {
        Direction::Debit => "debit",
        Direction::Credit => "credit",
    }
}
