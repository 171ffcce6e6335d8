//! A transfer as JSON, and its conversion to what the bank signs.

use dimora_client::{Payment, read_wall_clock};
use dimora_types::{Amount, Currency, Return, ReturnReason, Transfer, TransferId};
use serde::Deserialize;
use utoipa::ToSchema;

use super::error::ApiError;
use super::extract::parse_optional_time;
use super::state::Gateway;
use crate::details::{CustomerDetails, DetailsInput};
use crate::import::{choose_creation_time, derive_text_id, normalize_reference, parse_text_id};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferBody {
    /// The payer's key for this payment: a UUID, or any other text, which maps to one. Sending the
    /// same id again returns the first outcome and pays nothing.
    #[schema(min_length = 1, example = "INV-1001")]
    id: String,
    /// The payee's name, BIC or clearing member id.
    #[schema(min_length = 1, example = "bank-2")]
    payee: String,
    /// Major units, as a string, with no more decimals than the currency has.
    #[schema(pattern = r"^[0-9]+(\.[0-9]+)?$", example = "12.50")]
    amount: String,
    #[schema(value_type = String, pattern = "^[A-Z]{3}$", example = "EUR")]
    currency: Currency,
    /// Up to 140 characters, normalised as in a payment file.
    #[serde(default)]
    #[schema(max_length = 140, required = false, example = "Invoice 1001")]
    reference: String,
    /// When the payment was first attempted (RFC 3339). With it, or with a version 7 UUID as the
    /// id, a retry after the id window is `unknown` instead of a second payment.
    created_at: Option<String>,
    /// The ledger time from which the transfer no longer settles (RFC 3339).
    expires_at: Option<String>,
    /// Reserves the amount until the payee accepts or rejects the transfer, or it expires.
    #[serde(default)]
    is_two_phase: bool,
    /// In a bulk request, chains the transfer to the next: all of a chain succeed, or none.
    #[serde(default)]
    is_linked: bool,
    /// Makes the transfer two-phase. Without `expires_at`, it expires at the scheme's deadline, by
    /// default 10 s after `created_at` or now.
    #[serde(default)]
    is_instant: bool,
    /// Up to 4 KiB of customer details, under the element names of a pacs.008 transaction, such as
    /// `{"Cdtr": {"Nm": "Harbour Estates"}}`. They and the reference are encrypted to the payee.
    #[schema(value_type = Option<Object>)]
    details: Option<DetailsInput>,
    return_of: Option<ReturnBody>,
}

/// Makes the transfer a return of one that the payee has paid to this bank within the id window.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReturnBody {
    /// The id of the original.
    #[schema(min_length = 1)]
    id: String,
    /// An ISO 20022 return reason code; default `MS03`.
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{4}$", example = "AC04")]
    reason: Option<ReturnReason>,
}

impl TransferBody {
    /// `previous` precedes this transfer in its request, and `is_last` says that none follows it.
    pub async fn build_payment(
        &self,
        gateway: &Gateway,
        previous: Option<&Self>,
        is_last: bool,
    ) -> Result<Payment, ApiError> {
        let transfer = self.build_transfer(gateway, is_last).await?;
        let is_in_chain = transfer.is_linked || previous.is_some_and(|it| it.is_linked);
        if transfer.return_of.is_some() && (is_in_chain || transfer.is_two_phase) {
            return Err(ApiError::from_field(
                "return_of",
                "a return cannot be two-phase, instant or in a chain",
            ));
        }
        let Some(details) = &self.details else {
            return Ok(transfer.into());
        };
        let details = CustomerDetails::from_input(details).map_err(ApiError::from_invalid)?;
        let keyring = &gateway.session.keyring;
        keyring.require_key(transfer.payee).await?;
        Ok(keyring.seal_payment(transfer, details.to_bytes()).await?)
    }

    async fn build_transfer(&self, gateway: &Gateway, is_last: bool) -> Result<Transfer, ApiError> {
        if self.is_linked && is_last {
            return Err(ApiError::from_field(
                "is_linked",
                "no transfer follows this one",
            ));
        }
        let amount = Amount::parse_positive(&self.amount, self.currency);
        let created_at = parse_optional_time("created_at", self.created_at.as_deref())?;
        let reference = normalize_reference(&self.reference);
        let id = parse_text_id(&self.id).map_err(|cause| ApiError::from_field("id", cause))?;
        let accepted_at = created_at.unwrap_or_else(read_wall_clock);
        let deadline =
            (self.is_instant).then(|| accepted_at.saturating_add(gateway.session.instant_timeout));
        let build_return = |body: &ReturnBody| {
            Ok::<_, ApiError>(Return {
                original_id: parse_id(&body.id).map_err(|error| error.prefix_path("return_of"))?,
                reason: body.reason.unwrap_or(ReturnReason::UNSPECIFIED),
            })
        };
        Ok(Transfer {
            id,
            amount: amount.map_err(|cause| ApiError::from_field("amount", cause))?,
            currency: self.currency,
            created_at: choose_creation_time(id, created_at, read_wall_clock()),
            expires_at: parse_optional_time("expires_at", self.expires_at.as_deref())?.or(deadline),
            reference: reference.map_err(|cause| ApiError::from_field("reference", cause))?,
            is_two_phase: self.is_two_phase || self.is_instant,
            is_linked: self.is_linked,
            details: None,
            return_of: self.return_of.as_ref().map(build_return).transpose()?,
            payee: gateway.resolve_bank("payee", &self.payee).await?,
        })
    }
}

/// Maps the text of an existing transfer's id to that id.
pub fn parse_id(text: &str) -> Result<TransferId, ApiError> {
    match text.trim() {
        "" => Err(ApiError::from_field("id", "the value is empty")),
        text => Ok(derive_text_id(text)),
    }
}
