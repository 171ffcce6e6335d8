//! The parts of a successful response that several handlers share.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use dimora_client::{ClientErrorKind, Verified};
use dimora_types::ReceiptFile;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::report::TransferReport;

pub const CSV_CONTENT_TYPE: &str = "text/csv; charset=utf-8";
pub const XML_CONTENT_TYPE: &str = "application/xml";
pub const JSON_CONTENT_TYPE: &str = "application/json";

/// The bytes of a file or a message. The gateway detects their format, whatever the content type.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes a body in the OpenAPI document")]
pub struct RawBody(Vec<u8>);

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
    pub report: TransferReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub receipt: Option<ReceiptFile>,
}

/// Returns the HTTP status of a call that has ended without a receipt.
pub fn get_failure_status(kind: ClientErrorKind) -> StatusCode {
    match kind {
        ClientErrorKind::Retryable => StatusCode::GATEWAY_TIMEOUT,
        ClientErrorKind::Refused => StatusCode::FORBIDDEN,
        ClientErrorKind::NotSent => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

/// `Server-Timing` lets a caller separate the ledger's latency from the gateway's.
pub fn build_timed_response(
    status: StatusCode,
    body: &impl Serialize,
    ledger_time: Duration,
) -> Response {
    let timing = format!("ledger;dur={:.3}", ledger_time.as_secs_f64() * 1000.0);
    (status, [("server-timing", timing)], Json(body)).into_response()
}
