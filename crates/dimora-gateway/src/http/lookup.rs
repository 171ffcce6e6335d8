//! Reads the status of a transfer by its id.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use dimora_types::TransferKey;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::calls::WaitSeconds;
use super::error::ApiError;
use super::extract::{Path, Query};
use super::response::TransferResponse;
use super::state::SharedGateway;
use super::transfer_body::parse_id;
use crate::report::{Status, describe_missing_payment, is_invalid_transaction};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct LookupOptions {
    /// The payer of an incoming transfer. The default is this bank.
    payer: Option<String>,
    /// Includes the receipt of this read.
    #[serde(default)]
    receipt: bool,
    /// Waits up to this many seconds for the payee's decision on a pending transfer.
    #[serde(default)]
    #[param(value_type = u32, maximum = 60, required = false)]
    wait_s: WaitSeconds,
}

#[derive(Serialize, ToSchema)]
pub struct LookupResponse {
    #[serde(flatten)]
    transfer: TransferResponse,
    payee: Option<String>,
    amount: Option<String>,
    currency: Option<String>,
    /// The sum of the transfer's settled returns.
    #[serde(skip_serializing_if = "Option::is_none")]
    returned_amount: Option<String>,
}

/// Read a transfer's status
#[utoipa::path(get, path = "/v1/transfers/{id}",
    params(("id" = String, Path, description = "The id that was sent, or its UUID", example = "INV-1001"), LookupOptions),
    responses(
        (status = 200, description = "`settled`, `pending` or `rejected`; or `conflict`, for an id that got `similar_id` or is an undated one from before the id window", body = LookupResponse),
        (status = 404, description = "`unknown`: not in the id window now; one in flight may still settle", body = LookupResponse),
    )
)]
pub async fn get_transfer(
    State(gateway): SharedGateway,
    Path(id): Path<String>,
    Query(options): Query<LookupOptions>,
) -> Result<(StatusCode, Json<LookupResponse>), ApiError> {
    let id = parse_id(&id)?;
    let own_bank = gateway.client().bank()?;
    let payer = match &options.payer {
        Some(alias) => gateway.resolve_bank("payer", alias).await?,
        None => own_bank,
    };
    let key = TransferKey { payer, id };
    let (mut report, answer) = gateway
        .read_transfer(key, options.wait_s.to_duration())
        .await?;
    // The record of a submission that was not executed only retains its id.
    let status_code = match report.status {
        Status::Unknown => StatusCode::NOT_FOUND,
        _ => StatusCode::OK,
    };
    let has_details = |it: &_| status_code == StatusCode::OK && !is_invalid_transaction(it);
    let details = answer.value.filter(has_details).map(|it| it.details);
    let payee = match details {
        // A transfer that was rejected as `unknown_payee` has no bank to name.
        Some(details) => gateway.client().get_bank(details.payee).await?,
        None => None,
    };
    if answer.value.is_none() && payer == own_bank {
        report.message = Some(describe_missing_payment("?payer=").into());
    }
    let response = LookupResponse {
        transfer: TransferResponse {
            report,
            receipt: options.receipt.then(|| answer.to_receipt_file()),
        },
        payee: payee.map(|bank| bank.name.to_string()),
        amount: details.map(|details| details.amount.format(details.currency)),
        currency: details.map(|details| details.currency.to_string()),
        returned_amount: (answer.value)
            .and_then(|it| Some(it.extension.returned?.format(it.details.currency))),
    };
    Ok((status_code, Json(response)))
}
