//! Sends transfers, singly or in bulk.

use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use dimora_types::{MAX_REQUEST_TRANSFER_COUNT, ReceiptFile};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::calls::WaitSeconds;
use super::error::ApiError;
use super::extract::{JsonBody, Query};
use super::response::{ReceiptOption, TransferResponse, build_timed_response, get_failure_status};
use super::state::{Gateway, SharedGateway};
use super::transfer_body::TransferBody;
use crate::guards::GuardClashes;
use crate::redating::{AmendableTransfer, count_fitting_items};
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

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct SendOptions {
    /// Includes the receipt, which `dimora verify receipt` checks offline.
    #[serde(default)]
    receipt: bool,
    /// Waits up to this many seconds for the payee's decision on a two-phase transfer.
    #[serde(default)]
    #[param(value_type = u32, maximum = 60, required = false)]
    wait_s: WaitSeconds,
}

/// Pay one transfer
///
/// Waits for the verified outcome. After `unknown`, a timeout or a lost connection, send the same
/// body again: the transfer executes at most once.
#[utoipa::path(post, path = "/v1/transfers", params(SendOptions), request_body = TransferBody, responses(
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
    Query(options): Query<SendOptions>,
    JsonBody(body): JsonBody<TransferBody>,
) -> Result<Response, ApiError> {
    let permit = gateway.pending_transfers.acquire_permits(1)?;
    let payees = gateway.banks.find_bank_ids(vec![&body.payee]).await?;
    let head_offices = gateway
        .banks
        .find_head_offices(payees.values().copied().collect())
        .await?;
    let item = body.build_transfer(&payees, &head_offices, true, gateway.instant_timeout)?;
    body.check_new_id(gateway.client()).await??;
    let (report, receipt, ledger_time) = if options.receipt {
        send_with_receipt(&gateway, item, options.wait_s).await
    } else {
        let (report, ledger_time) = gateway
            .send_transfer(item, permit.into(), options.wait_s)
            .await;
        (report, None, ledger_time)
    };
    Ok(build_timed_response(
        get_status_code(&report),
        &TransferResponse { report, receipt },
        ledger_time,
    ))
}

/// A receipt discloses its whole request, so `item` is not batched with others.
async fn send_with_receipt(
    gateway: &Gateway,
    item: AmendableTransfer,
    wait: WaitSeconds,
) -> (TransferReport, Option<ReceiptFile>, Duration) {
    let key = gateway.get_own_key(item.transfer.id);
    let wait = (item.transfer.is_two_phase).then(|| gateway.start_wait(key, wait.to_duration()));
    let start = Instant::now();
    let (mut reports, answer) = send_and_report(gateway.banks.keyring(), vec![item]).await;
    let (mut report, ledger_time) = (reports.remove(0), start.elapsed());
    gateway.metrics.record_transfer(&report);
    let mut receipt = answer.map(|answer| answer.to_receipt_file());
    let first_status = report.status;
    gateway.add_decision(&mut report, key, wait.flatten()).await;
    if report.status != first_status {
        // The first receipt proves only the reservation.
        let answer = gateway.client().get_transfer(key).await;
        receipt = answer.ok().map(|answer| answer.to_receipt_file());
    }
    (report, receipt, ledger_time)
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
    let head_offices = gateway
        .banks
        .find_head_offices(payees.values().copied().collect())
        .await?;
    for (index, item) in body.transfers.iter().enumerate() {
        let transfer = item.build_transfer(
            &payees,
            &head_offices,
            index + 1 == count,
            gateway.instant_timeout,
        );
        let transfer = item.check_new_id(gateway.client()).await?.and(transfer);
        transfers
            .push(transfer.map_err(|error| error.prefix_path(format_args!("transfers[{index}]")))?);
    }
    let guards = transfers
        .iter()
        .map(|it| Ok(it.transfer.repeat_checks.guards));
    let clashes = GuardClashes::find(guards)?;
    let branch_clashes = GuardClashes::find(
        transfers
            .iter()
            .map(|it| Ok(it.transfer.repeat_checks.extra_guards)),
    )?;
    for item in &mut transfers {
        branch_clashes.resolve_guards(&mut item.transfer.repeat_checks.extra_guards);
        clashes.resolve_guards(&mut item.transfer.repeat_checks.guards);
    }
    if let Some(index) = (1..count).find(|index| {
        transfers[*index].transfer.return_of.is_some() && transfers[index - 1].transfer.is_linked
    }) {
        let field = format!("transfers[{index}].return_of");
        return Err(ApiError::from_field(
            &field,
            "a return cannot be in a chain",
        ));
    }
    if count_fitting_items(transfers.iter()) < count {
        // The stated limits of a call leave no room for notes, and a payment needs none.
        transfers.iter_mut().for_each(|item| item.note = None);
    }
    let fitting_count = count_fitting_items(transfers.iter());
    if fitting_count < count {
        let message =
            format!("with these references and details, a request holds {fitting_count} transfers");
        return Err(ApiError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "invalid_body",
            message,
        ));
    }
    let start = Instant::now();
    // Like a part of a file, a bulk call can exceed its bank's rate by itself, so it waits for room.
    let keyring = gateway.banks.keyring().with_overload_retries();
    let (mut transfers, answer) = send_and_report(&keyring, transfers).await;
    let ledger_time = start.elapsed();
    let add_reason = async |report: &mut TransferReport| {
        gateway
            .add_decision(report, gateway.get_own_key(report.id), None)
            .await;
    };
    let rejections = transfers
        .iter_mut()
        .filter(|it| it.status == Status::Rejected);
    futures::future::join_all(rejections.map(add_reason).collect::<Vec<_>>()).await;
    let mut counts = StatusCounts::default();
    for report in &transfers {
        counts.add_report(report);
        gateway.metrics.record_transfer(report);
    }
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
