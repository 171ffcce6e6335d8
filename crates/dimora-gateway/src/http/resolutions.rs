//! Resolves incoming two-phase transfers.

use std::time::Instant;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use dimora_types::{Decision, ReasonCode, TransferKey};
use serde::Deserialize;
use utoipa::ToSchema;

use super::error::ApiError;
use super::extract::{JsonBody, Query};
use super::response::{ReceiptOption, TransferResponse, build_timed_response, get_failure_status};
use super::state::SharedGateway;
use super::transfer_body::parse_id;
use crate::report::{Status, TransferReport};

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
    /// With `reject`, an ISO 20022 reason code for the payer.
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{4}$", example = "AC04")]
    reason: Option<ReasonCode>,
}

/// Accept or reject an incoming two-phase transfer
///
/// The response has the transfer's status after the decision.
#[utoipa::path(post, path = "/v1/resolutions", params(ReceiptOption), request_body = ResolutionBody, responses(
    (status = 200, description = "`settled` after `accept`, or `rejected` after `reject`", body = TransferResponse),
    (status = 403, description = "`unknown`: the nodes refuse this key or cluster file; remove the cause, then send it again", body = TransferResponse),
    (status = 409, description = "The transfer has another status, or was not found", body = TransferResponse),
    (status = 500, description = "`unknown`: the signer failed; remove the cause, then send it again", body = TransferResponse),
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
    let (decision, expected_status) = match (body.decision, body.reason) {
        (DecisionBody::Accept, None) => (Decision::Accept, Status::Settled),
        (DecisionBody::Accept, Some(_)) => {
            return Err(ApiError::from_field("reason", "only `reject` takes one"));
        }
        (DecisionBody::Reject, reason) => (
            reason.map_or(Decision::Reject, Decision::RejectFor),
            Status::Rejected,
        ),
    };
    let permit = gateway.pending_transfers.acquire_permits(1)?;
    let (report, receipt, ledger_time) = if option.receipt {
        // A receipt discloses its whole request, so this decision is not batched with others.
        let start = Instant::now();
        let answer = gateway.client().resolve_transfer(key, decision).await;
        let ledger_time = start.elapsed();
        let mut report = match &answer {
            Ok(answer) => TransferReport::from_result(id, &answer.value),
            Err(error) => TransferReport::from_error(id, error),
        };
        gateway.add_own_reason(&mut report, key, decision).await;
        (
            report,
            option.select_receipt(answer.as_ref().ok()),
            ledger_time,
        )
    } else {
        let (report, ledger_time) = gateway.resolve_transfer(key, decision, permit.into()).await;
        (report, None, ledger_time)
    };
    let status = match report.failure {
        Some(kind) => get_failure_status(kind),
        None if report.status == expected_status => StatusCode::OK,
        None => StatusCode::CONFLICT,
    };
    let response = TransferResponse { report, receipt };
    Ok(build_timed_response(status, &response, ledger_time))
}
