//! Sends transfers, and resolves incoming two-phase transfers.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use dimora_client::Verified;
use dimora_types::{Decision, MAX_REQUEST_TRANSFER_COUNT, ReceiptFile, TransferKey};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::error::ApiError;
use super::extract::{JsonBody, Query};
use super::state::SharedGateway;
use super::transfer_body::{TransferBody, parse_id};
use crate::report::{Status, StatusCounts, TransferReport, send_and_report};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ReceiptOption {
    /// Includes the receipt, which `dimora verify receipt` checks offline.
    #[serde(default)]
    pub receipt: bool,
}

impl ReceiptOption {
    pub fn select_receipt<T>(&self, answer: Option<&Verified<T>>) -> Option<ReceiptFile> {
        answer
            .filter(|_| self.receipt)
            .map(Verified::to_receipt_file)
    }
}

#[derive(Serialize, ToSchema)]
pub struct TransferResponse {
    #[serde(flatten)]
    report: TransferReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    receipt: Option<ReceiptFile>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkBody {
    #[schema(min_items = 1, max_items = 8192)]
    transfers: Vec<TransferBody>,
}

#[derive(Serialize, ToSchema)]
pub struct BulkResponse {
    /// In the order of the request.
    transfers: Vec<TransferReport>,
    counts: StatusCounts,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    receipt: Option<ReceiptFile>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DecisionBody {
    Accept,
    Reject,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResolutionBody {
    /// The payer's name, BIC or clearing member id.
    #[schema(min_length = 1, example = "bank-2")]
    payer: String,
    #[schema(min_length = 1, example = "INV-1001")]
    id: String,
    decision: DecisionBody,
}

/// Pay one transfer
///
/// Waits for the verified outcome. After `unknown`, a timeout or a lost connection, send the same
/// body again: the transfer executes at most once.
#[utoipa::path(post, path = "/v1/transfers", params(ReceiptOption), request_body = TransferBody, responses(
    (status = 200, description = "`settled`", body = TransferResponse),
    (status = 202, description = "`pending`: reserved until the payee decides", body = TransferResponse),
    (status = 409, description = "`unknown`: `created_at` is outside the id window", body = TransferResponse),
    (status = 422, description = "`rejected`: final, and no money has moved", body = TransferResponse),
    (status = 504, description = "`unknown`: no receipt yet, so send it again", body = TransferResponse),
))]
pub async fn send_transfer(
    State(gateway): SharedGateway,
    Query(option): Query<ReceiptOption>,
    JsonBody(body): JsonBody<TransferBody>,
) -> Result<Response, ApiError> {
    let permit = gateway.pending_transfers.acquire(1)?;
    let transfer = body.convert(&gateway, true).await?;
    let (report, receipt, ledger_time) = if option.receipt {
        // A receipt discloses its whole request, so this transfer is not batched with others.
        let start = Instant::now();
        let (mut reports, answer) = send_and_report(gateway.client(), vec![transfer]).await;
        (
            reports.remove(0),
            option.select_receipt(answer.as_ref()),
            start.elapsed(),
        )
    } else {
        let (report, ledger_time) = gateway.batcher.send_transfer(transfer, permit).await;
        (report, None, ledger_time)
    };
    Ok(build_response(
        get_status_code(&report),
        &TransferResponse { report, receipt },
        ledger_time,
    ))
}

/// Pay up to 8,192 transfers
///
/// They execute in order, under one signature, and each has its own status. If any is invalid,
/// none is sent.
#[utoipa::path(post, path = "/v1/bulk-transfers", params(ReceiptOption), request_body = BulkBody, responses(
    (status = 200, description = "A receipt has arrived; check each `status`", body = BulkResponse),
    (status = 504, description = "All are `unknown`: no receipt yet, so send them again", body = BulkResponse),
))]
pub async fn send_bulk_transfers(
    State(gateway): SharedGateway,
    Query(option): Query<ReceiptOption>,
    JsonBody(body): JsonBody<BulkBody>,
) -> Result<Response, ApiError> {
    let count = body.transfers.len();
    if !(1..=MAX_REQUEST_TRANSFER_COUNT).contains(&count) {
        let cause = format!("expected 1 to {MAX_REQUEST_TRANSFER_COUNT} items, found {count}");
        return Err(ApiError::from_field("transfers", cause));
    }
    let _permit = gateway.pending_transfers.acquire(count)?;
    let mut transfers = Vec::with_capacity(count);
    for (index, item) in body.transfers.into_iter().enumerate() {
        let transfer = item.convert(&gateway, index + 1 == count).await;
        transfers.push(transfer.map_err(|error| error.within(format_args!("transfers[{index}]")))?);
    }
    let start = Instant::now();
    let (transfers, answer) = send_and_report(gateway.client(), transfers).await;
    let ledger_time = start.elapsed();
    let mut counts = StatusCounts::default();
    transfers
        .iter()
        .for_each(|report| counts.add_report(report));
    let status = if answer.is_some() {
        StatusCode::OK
    } else {
        StatusCode::GATEWAY_TIMEOUT
    };
    let receipt = option.select_receipt(answer.as_ref());
    Ok(build_response(
        status,
        &BulkResponse {
            transfers,
            counts,
            receipt,
        },
        ledger_time,
    ))
}

/// Accept or reject an incoming two-phase transfer
///
/// The response has the transfer's status after the decision.
#[utoipa::path(post, path = "/v1/resolutions", params(ReceiptOption), request_body = ResolutionBody, responses(
    (status = 200, description = "`settled` after `accept`, or `rejected` after `reject`", body = TransferResponse),
    (status = 409, description = "The transfer has another status, or was not found", body = TransferResponse),
    (status = 504, description = "`unknown`: no receipt yet, so send it again", body = TransferResponse),
))]
pub async fn resolve_transfer(
    State(gateway): SharedGateway,
    Query(option): Query<ReceiptOption>,
    JsonBody(body): JsonBody<ResolutionBody>,
) -> Result<Response, ApiError> {
    let id = parse_id(&body.id)?;
    let key = TransferKey {
        payer: gateway.resolve_bank("payer", &body.payer).await?,
        id,
    };
    let (decision, expected_status) = match body.decision {
        DecisionBody::Accept => (Decision::Accept, Status::Settled),
        DecisionBody::Reject => (Decision::Reject, Status::Rejected),
    };
    let start = Instant::now();
    let answer = gateway.client().resolve_transfer(key, decision).await;
    let report = match &answer {
        Ok(answer) => TransferReport::from_result(id, &answer.value),
        Err(error) => TransferReport::from_failure(id, error.reason(), error.to_string().into()),
    };
    let status = match answer {
        Ok(_) if report.status == expected_status => StatusCode::OK,
        Ok(_) => StatusCode::CONFLICT,
        Err(_) => StatusCode::GATEWAY_TIMEOUT,
    };
    let receipt = option.select_receipt(answer.as_ref().ok());
    Ok(build_response(
        status,
        &TransferResponse { report, receipt },
        start.elapsed(),
    ))
}

fn get_status_code(report: &TransferReport) -> StatusCode {
    match report.status {
        Status::Settled => StatusCode::OK,
        Status::Pending => StatusCode::ACCEPTED,
        Status::Rejected => StatusCode::UNPROCESSABLE_ENTITY,
        // Only the ledger's own answers have an ISO code, and a retry would not change them.
        Status::Unknown if report.iso_reason.is_some() => StatusCode::CONFLICT,
        Status::Unknown => StatusCode::GATEWAY_TIMEOUT,
    }
}

/// `Server-Timing` lets a caller separate the ledger's latency from the gateway's.
fn build_response(status: StatusCode, body: &impl Serialize, ledger_time: Duration) -> Response {
    let timing = format!("ledger;dur={:.3}", ledger_time.as_secs_f64() * 1000.0);
    (status, [("server-timing", timing)], Json(body)).into_response()
}
