//! A transfer as JSON, and its conversion to what the bank signs.

use std::collections::HashMap;
use std::time::Duration;

use dimora_client::{Client, ClientError, read_wall_clock};
use dimora_types::{
    Amount, BankId, Currency, ReasonCode, RepeatChecks, Return, Transfer, TransferId,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::error::ApiError;
use super::extract::parse_optional_time;
use crate::banks::HeadOffices;
use crate::details::{CustomerDetails, DetailsError};
use crate::import::{WrittenId, check_new_text_id, derive_text_id, normalize_reference};
use crate::redating::AmendableTransfer;
use crate::two_phase::make_instant;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferBody {
    /// The payer's key for this payment: a UUID, or any other text, which maps to one. Sending the
    /// same id again pays nothing, unless `created_at` dates it anew after the id window.
    #[schema(min_length = 1, example = "INV-1001")]
    id: String,
    /// The payee's name, BIC or clearing member id.
    #[schema(min_length = 1, example = "bank-2")]
    pub payee: String,
    /// Major units, as a string, with no more decimals than the currency has.
    #[schema(pattern = r"^[0-9]+(\.[0-9]+)?$", example = "12.50")]
    amount: String,
    #[schema(value_type = String, pattern = "^[A-Z]{3}$", example = "EUR")]
    currency: Currency,
    /// Up to 140 characters, normalised as in a payment file.
    #[serde(default)]
    #[schema(max_length = 140, required = false, example = "Invoice 1001")]
    reference: String,
    /// When the payment was first attempted (RFC 3339). Without it or a version 7 UUID as the id,
    /// the ledger keeps the id for good.
    created_at: Option<String>,
    /// The ledger time from which the transfer no longer settles (RFC 3339).
    expires_at: Option<String>,
    /// Reserves the amount until the payee accepts or rejects the transfer, or it expires.
    #[serde(default)]
    is_two_phase: bool,
    /// In a bulk request, chains the transfer to the next: all of a chain succeed, or none.
    #[serde(default)]
    is_linked: bool,
    /// Makes it a two-phase transfer that expires at the gateway's instant timeout after `created_at`, or now.
    #[serde(default)]
    is_instant: bool,
    /// Customer details, with the element names of a pacs.008 transaction. Only the payee can read them.
    #[schema(value_type = Option<Object>)]
    details: Option<Box<RawValue>>,
    /// The transfer from the payee that this one returns, wholly or in part.
    return_of: Option<ReturnBody>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReturnBody {
    #[schema(min_length = 1)]
    id: String,
    /// An ISO 20022 reason code; default `MS03`.
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{4}$", example = "AC04")]
    reason: Option<ReasonCode>,
}

impl ReturnBody {
    fn build_return(&self) -> Result<Return, ApiError> {
        Ok(Return {
            original_id: parse_id(&self.id).map_err(|error| error.prefix_path("return_of"))?,
            reason: self.reason.unwrap_or(ReasonCode::UNSPECIFIED),
        })
    }
}

impl TransferBody {
    /// Returns the refusal of an id that only a repeat may have.
    pub async fn check_new_id(&self, client: &Client) -> Result<Result<(), ApiError>, ClientError> {
        let result = check_new_text_id(client, &self.id).await?;
        Ok(result.map_err(|cause| ApiError::from_field("id", cause)))
    }

    /// `payees` has the bank of `self.payee`, if there is one. `is_last` says that no transfer
    /// follows this one in its request.
    pub fn build_transfer(
        &self,
        payees: &HashMap<&str, BankId>,
        head_offices: &HeadOffices,
        is_last: bool,
        instant_timeout: Duration,
    ) -> Result<AmendableTransfer, ApiError> {
        if self.return_of.is_some() && (self.is_two_phase || self.is_instant || self.is_linked) {
            let cause = "a return is neither two-phase, instant nor linked";
            return Err(ApiError::from_field("return_of", cause));
        }
        if self.is_linked && is_last {
            return Err(ApiError::from_field(
                "is_linked",
                "no transfer follows this one",
            ));
        }
        let amount = Amount::parse_positive(&self.amount, self.currency);
        let created_at = parse_optional_time("created_at", self.created_at.as_deref())?;
        let reference = normalize_reference(&self.reference);
        let id: WrittenId = self
            .id
            .parse()
            .map_err(|cause| ApiError::from_field("id", cause))?;
        let mut transfer = Transfer {
            id: id.id,
            amount: amount.map_err(|cause| ApiError::from_field("amount", cause))?,
            currency: self.currency,
            created_at: read_wall_clock(),
            expires_at: parse_optional_time("expires_at", self.expires_at.as_deref())?,
            reference: reference.map_err(|cause| ApiError::from_field("reference", cause))?,
            is_two_phase: self.is_two_phase,
            is_linked: self.is_linked,
            payee: *(payees.get(self.payee.as_str()))
                .ok_or_else(|| ApiError::from_unknown_bank("payee", &self.payee))?,
            repeat_checks: RepeatChecks::NONE,
            note: None,
            details: None,
            return_of: (self.return_of.as_ref().map(ReturnBody::build_return)).transpose()?,
        };
        if self.is_instant {
            let accepted_at = created_at.unwrap_or(transfer.created_at);
            make_instant(&mut transfer, accepted_at.saturating_add(instant_timeout));
        }
        let details = (self.details.as_ref()).map(|json| CustomerDetails::check_json(json.get()));
        let details = details.transpose().map_err(|cause| match cause {
            DetailsError::InvalidValue(_) => ApiError::from_invalid(cause).prefix_path("details"),
            _ => ApiError::from_field("details", cause),
        })?;
        let head_office = head_offices.get(&transfer.payee).copied();
        let mut item = id.complete_transfer(transfer, created_at, &self.payee, head_office);
        item.details = details.map(|json| json.as_bytes().into());
        Ok(item)
    }
}

/// Maps the text of an existing transfer's id to that id.
pub fn parse_id(text: &str) -> Result<TransferId, ApiError> {
    match text.trim() {
        "" => Err(ApiError::from_field("id", "the value is empty")),
        text => Ok(derive_text_id(text)),
    }
}
