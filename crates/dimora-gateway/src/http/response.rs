//! The parts of a successful response that several handlers share.

use std::time::Duration;

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use dimora_client::{ClientErrorKind, Verified};
use dimora_types::ReceiptFile;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::report::TransferReport;

pub const RETRY_AFTER_S: &str = "1";
pub const CSV_CONTENT_TYPE: &str = "text/csv; charset=utf-8";
pub const XML_CONTENT_TYPE: &str = "application/xml";
pub const JSON_CONTENT_TYPE: &str = "application/json";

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
pub fn get_failure_status(kind: ClientErrorKind, report: &TransferReport) -> StatusCode {
    match kind {
        ClientErrorKind::Retryable if report.is_overloaded() => StatusCode::TOO_MANY_REQUESTS,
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
    let retry_after =
        (status == StatusCode::TOO_MANY_REQUESTS).then_some([(header::RETRY_AFTER, RETRY_AFTER_S)]);
    (status, [("server-timing", timing)], retry_after, Json(body)).into_response()
}

#[cfg(test)]
mod tests {
    use dimora_client::ClientError;

    use super::*;

    #[test]
    fn overload_is_429_with_retry_after() {
        for (error, expected_status) in [(ClientError::Overloaded, 429), (ClientError::Closed, 504)]
        {
            let report = TransferReport::from_error(Default::default(), &error);
            let status = get_failure_status(error.kind(), &report);
            let response = build_timed_response(status, &report, Duration::ZERO);
            assert_eq!(response.status(), expected_status);
            assert_eq!(
                response.headers().contains_key(header::RETRY_AFTER),
                expected_status == 429
            );
        }
    }
}
