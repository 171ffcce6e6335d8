//! Sends transfers, singly or in bulk.

use std::time::Instant;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use dimora_types::{MAX_REQUEST_TRANSFER_COUNT, ReceiptFile, count_fitting_transfers};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::error::ApiError;
use super::extract::{JsonBody, Query};
use super::response::{ReceiptOption, TransferResponse, build_timed_response, get_failure_status};
use super::state::SharedGateway;
use super::transfer_body::TransferBody;
use crate::guards::GuardClashes;
use crate::redating::AmendableTransfer;
use crate::report::{Status, StatusCounts, TransferReport, send_and_report};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkBody {
    #[schema(min_items = 1, max_items = 8192)]
    transfers: Vec<TransferBody>,
}

#[derive(Serialize, ToSchema)]
pub struct BulkResponse {
    /// `unknown` if the HTTP status is not 200: the request may have been executed.
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<Status>,
    /// In the order of the request.
    transfers: Vec<TransferReport>,
    counts: StatusCounts,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    receipt: Option<ReceiptFile>,
}

/// Pay one transfer
///
/// Waits for the verified outcome. After `unknown`, a timeout or a lost connection, send the same
/// body again: the transfer executes at most once.
#[utoipa::path(post, path = "/v1/transfers", params(ReceiptOption), request_body = TransferBody, responses(
    (status = 200, description = "`settled`", body = TransferResponse),
    (status = 202, description = "`pending`: reserved until the payee decides", body = TransferResponse),
    (status = 403, description = "`unknown`: the nodes refuse this key or cluster file; remove the cause, then send it again", body = TransferResponse),
    (status = 409, description = "`conflict`: this id or a similar one was used before; or `unknown`: it is dated outside the id window, or needs a date. Do not pay again", body = TransferResponse),
    (status = 422, description = "`rejected`: final, and no money has moved", body = TransferResponse),
    (status = 500, description = "`unknown`: the signer failed; remove the cause, then send it again", body = TransferResponse),
    (status = 504, description = "`unknown`: no receipt yet, so send it again", body = TransferResponse),
))]
pub async fn send_transfer(
    State(gateway): SharedGateway,
    Query(option): Query<ReceiptOption>,
    JsonBody(body): JsonBody<TransferBody>,
) -> Result<Response, ApiError> {
    let permit = gateway.pending_transfers.acquire_permits(1)?;
    let payees = gateway.banks.find_bank_ids(vec![&body.payee]).await?;
    let transfer = body.build_transfer(&payees, true)?;
    let item = AmendableTransfer::new(transfer, &body.payee);
    let (report, receipt, ledger_time) = if option.receipt {
        // A receipt discloses its whole request, so this transfer is not batched with others.
        let start = Instant::now();
        let (mut reports, answer) = send_and_report(gateway.banks.keyring(), vec![item]).await;
        (
            reports.remove(0),
            option.select_receipt(answer.as_ref()),
            start.elapsed(),
        )
    } else {
        let (report, ledger_time) = gateway.batcher.send_transfer(item, permit).await;
        (report, None, ledger_time)
    };
    Ok(build_timed_response(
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
    (status = 403, description = "`unknown`: the nodes refuse this key or cluster file; remove the cause, then send it again", body = BulkResponse),
    (status = 500, description = "`unknown`: the signer failed; remove the cause, then send it again", body = BulkResponse),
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
    let _permit = gateway.pending_transfers.acquire_permits(count)?;
    let mut transfers = Vec::with_capacity(count);
    let aliases = body.transfers.iter().map(|item| item.payee.as_str());
    let payees = gateway.banks.find_bank_ids(aliases.collect()).await?;
    for (index, item) in body.transfers.iter().enumerate() {
        let transfer = item.build_transfer(&payees, index + 1 == count);
        transfers
            .push(transfer.map_err(|error| error.prefix_path(format_args!("transfers[{index}]")))?);
    }
    let guards = transfers.iter().map(|it| Ok(it.repeat_checks.guards));
    let clashes = GuardClashes::find(guards)?;
    for transfer in &mut transfers {
        clashes.resolve_guards(&mut transfer.repeat_checks.guards);
    }
    let fitting_count = count_fitting_transfers(&transfers);
    if fitting_count < count {
        let message = format!("with these references, a request holds {fitting_count} transfers");
        return Err(ApiError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "invalid_body",
            message,
        ));
    }
    let start = Instant::now();
    let items = (transfers.into_iter().zip(&body.transfers))
        .map(|(transfer, body)| AmendableTransfer::new(transfer, &body.payee));
    let (transfers, answer) = send_and_report(gateway.banks.keyring(), items.collect()).await;
    let ledger_time = start.elapsed();
    let mut counts = StatusCounts::default();
    transfers
        .iter()
        .for_each(|report| counts.add_report(report));
    let failure = transfers[0].failure.filter(|_| answer.is_none());
    let status = failure.map_or(StatusCode::OK, get_failure_status);
    let receipt = option.select_receipt(answer.as_ref());
    Ok(build_timed_response(
        status,
        &BulkResponse {
            status: failure.map(|_| Status::Unknown),
            transfers,
            counts,
            receipt,
        },
        ledger_time,
    ))
}

fn get_status_code(report: &TransferReport) -> StatusCode {
    match report.status {
        Status::Settled => StatusCode::OK,
        Status::Pending => StatusCode::ACCEPTED,
        Status::Rejected => StatusCode::UNPROCESSABLE_ENTITY,
        Status::Unknown | Status::Conflict => {
            (report.failure).map_or(StatusCode::CONFLICT, get_failure_status)
        }
    }
}
