//! Takes and delivers single ISO 20022 messages.

use std::sync::OnceLock;
use std::time::Instant;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use dimora_client::{ClientError, read_wall_clock};
use dimora_types::{Amount, TransferId, TransferKey};
use futures::StreamExt as _;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::access::Access;
use super::batcher::SharedPermit;
use super::calls::{WaitSeconds, report_not_found};
use super::error::ApiError;
use super::events::{FeedRequest, stream_events};
use super::extract::Query;
use super::response::{RawBody, XML_CONTENT_TYPE};
use super::state::{Gateway, SharedGateway};
use crate::business_days::add_settlement_days;
use crate::export::{
    TransactionStatus, build_incoming_message, build_notification, format_message_refusal,
    format_status_report, has_incoming_message,
};
use crate::import::{Action, ImportError, ImportOptions, IsoMessage, Rejection};
use crate::report::TransferReport;

pub const MESSAGES_PATH: &str = "/v1/messages";
/// A longer body is parsed on a blocking thread, since it would delay other requests.
const MAX_INLINE_BODY_BYTES: usize = 64 << 10;
/// Each status request is a signed request of its own.
const MAX_CONCURRENT_READ_COUNT: usize = 256;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct MessageOptions {
    /// Waits up to this many seconds for the payees' decisions on instant payments.
    #[serde(default)]
    #[param(value_type = u32, maximum = 60, required = false)]
    wait_s: WaitSeconds,
    /// Comma-separated elements of an XML envelope that cannot change a payment.
    ignore_columns: Option<String>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
pub enum MessageType {
    #[serde(rename = "camt.054")]
    Notification,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct MessageFeedOptions {
    /// `start` (the default), `now`, or the id of the last event that was processed.
    #[param(example = "EUR:12-31c14cf4cb9046e2c33acf6c")]
    cursor: Option<String>,
    /// Ends the stream after this many entries.
    limit: Option<u64>,
    /// Ends the stream after this many seconds, for a client that reads whole responses.
    #[param(value_type = Option<u32>, maximum = 60)]
    wait_s: Option<WaitSeconds>,
    /// Streams a camt.054 for every booked entry, and no other message.
    #[serde(rename = "type")]
    #[param(inline)]
    message_type: Option<MessageType>,
}

/// Send an ISO 20022 message
///
/// The body is pacs.008, pacs.009, pacs.004, pacs.028, camt.056, camt.029, or pacs.002 as the decision on
/// an incoming instant payment. Any status but 200 has an admi.002. After no answer, or `PDNG` without
/// `AM05`, send the same message again; with `FF01` or `other_original`, correct it first.
#[utoipa::path(post, path = "/v1/messages", params(MessageOptions),
    request_body(content((RawBody = "application/octet-stream"), (String = "application/xml"))),
    responses((status = 200, description = "A pacs.002 with the status of each transaction", body = String, content_type = "application/xml"))
)]
pub async fn send_message(
    State(gateway): SharedGateway,
    Query(options): Query<MessageOptions>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, ApiError> {
    let mut import_options = ImportOptions {
        ignored_columns: (options.ignore_columns.iter())
            .flat_map(|names| names.split(',').map(str::to_owned))
            .collect(),
        open_day: gateway.open_day.get_known_day(),
        ..ImportOptions::default()
    };
    let body = body?;
    let mut message = read_message(body.clone(), import_options.clone()).await;
    if (message.as_ref()).map_or_else(ImportError::is_future_date, IsoMessage::has_future_date) {
        import_options.open_day = gateway.open_day.read_day(gateway.client()).await?;
        message = read_message(body, import_options).await;
    }
    let message = message?;
    let permit: SharedPermit = (gateway.pending_transfers)
        .acquire_permits(message.transaction_count())?
        .into();
    let plan = message.plan_actions(&gateway.banks, &gateway.delivered, gateway.instant_timeout);
    let plan = plan.await?;
    let has_reads = (plan.iter()).any(|it| {
        matches!(
            it.action,
            Action::ReadStatus(_) | Action::ReadNoticeStatus(_)
        )
    });
    let concurrency = if has_reads {
        MAX_CONCURRENT_READ_COUNT
    } else {
        plan.len()
    };
    let reads = StatusReads {
        deadline: Instant::now() + options.wait_s.to_duration(),
        failure: OnceLock::new(),
    };
    let results = futures::stream::iter(plan).map(|planned| {
        let result = perform_action(
            &gateway,
            planned.action,
            permit.clone(),
            options.wait_s,
            &reads,
        );
        async move { (planned.reported_ids, planned.reports_date, result.await) }
    });
    let mut results: Vec<_> = results.buffered(concurrency).collect().await;
    let mut dated_reports = Vec::new();
    for result in &mut results {
        if let (_, true, ActionResult::Payment(report)) = result {
            dated_reports.push(report);
        }
    }
    add_settlement_days(gateway.client(), dated_reports).await;
    let statuses = (results.into_iter()).map(|(ids, _, result)| (ids, result.build_status()));
    let report = format_status_report(statuses, read_wall_clock());
    Ok(([(header::CONTENT_TYPE, XML_CONTENT_TYPE)], report).into_response())
}

async fn read_message(body: Bytes, options: ImportOptions) -> Result<IsoMessage, ImportError> {
    if body.len() <= MAX_INLINE_BODY_BYTES {
        return IsoMessage::read(&body, &options);
    }
    let task = tokio::task::spawn_blocking(move || IsoMessage::read(&body, &options));
    (task.await).map_err(|error| ImportError::Io(error.into()))?
}

/// What the status requests of one message share, since only some of them run at a time.
struct StatusReads {
    /// The end of the wait for the payees' decisions.
    deadline: Instant,
    /// The first error, which answers the requests that have not begun.
    failure: OnceLock<ClientError>,
}

enum ActionResult {
    Payment(TransferReport),
    Notice(TransferReport),
    Rejection(TransferReport, Rejection),
    Refusal(Option<TransferId>, Rejection),
}

impl ActionResult {
    fn build_status(&self) -> TransactionStatus {
        match self {
            Self::Payment(report) => TransactionStatus::from_report(report),
            Self::Notice(report) => TransactionStatus::from_notice_report(report),
            Self::Rejection(report, cause) => TransactionStatus::from_rejection(report, cause),
            Self::Refusal(id, cause) => TransactionStatus::from_refusal(*id, cause),
        }
    }
}

async fn perform_action(
    gateway: &Gateway,
    action: Action,
    permit: SharedPermit,
    wait: WaitSeconds,
    reads: &StatusReads,
) -> ActionResult {
    match action {
        Action::Pay(item) => {
            ActionResult::Payment(gateway.send_transfer(item, permit, wait).await.0)
        }
        Action::Notify(item) => {
            ActionResult::Notice(gateway.send_transfer(item, permit, wait).await.0)
        }
        Action::Reject(item, rejection) => {
            ActionResult::Rejection(gateway.send_transfer(item, permit, wait).await.0, rejection)
        }
        Action::Refuse(id, rejection) => ActionResult::Refusal(id, rejection),
        Action::Resolve(key, decision) => {
            ActionResult::Payment(gateway.resolve_transfer(key, decision, permit).await.0)
        }
        Action::ReadStatus(key) => read_status(gateway, key, reads, false).await,
        Action::ReportStatus(id, record) => {
            let report = TransferReport::from_record(id, &record);
            match record.details.amount {
                Amount::ZERO => ActionResult::Notice(report),
                _ => ActionResult::Payment(report),
            }
        }
        Action::ReadNoticeStatus(key) => read_status(gateway, key, reads, true).await,
    }
}

/// `expects_notice` is true if the request names a recall or an answer, for which the status of
/// a payment under `key` must not stand.
async fn read_status(
    gateway: &Gateway,
    key: TransferKey,
    reads: &StatusReads,
    expects_notice: bool,
) -> ActionResult {
    let wait = reads.deadline.saturating_duration_since(Instant::now());
    let result = match reads.failure.get() {
        Some(error) => Err(error),
        None => (gateway.read_transfer(key, wait).await)
            .map_err(|error| reads.failure.get_or_init(|| error)),
    };
    let (report, answer) = match result {
        Ok(result) => result,
        Err(error) => return ActionResult::Payment(TransferReport::from_error(key.id, error)),
    };
    match (answer.value).map(|record| record.details.amount == Amount::ZERO) {
        Some(true) => ActionResult::Notice(report),
        Some(false) if expects_notice => ActionResult::Payment(report_not_found(key)),
        _ => ActionResult::Payment(report),
    }
}

/// Turns every error of `POST /v1/messages` into an admi.002.
pub async fn convert_errors(request: Request, next: Next) -> Response {
    let is_message = request.method() == Method::POST && request.uri().path() == MESSAGES_PATH;
    let mut response = next.run(request).await;
    if is_message && let Some(error) = response.extensions_mut().remove::<ApiError>() {
        let code = match (response.status(), error.error) {
            (StatusCode::BAD_REQUEST, "invalid_file") => "invalid_message",
            (_, code) => code,
        };
        *response.body_mut() =
            format_message_refusal(code, &error.message, read_wall_clock()).into();
        let headers = response.headers_mut();
        headers.insert(
            header::CONTENT_TYPE,
            HeaderValue::from_static(XML_CONTENT_TYPE),
        );
        headers.remove(header::CONTENT_LENGTH);
    }
    response
}

/// Follow incoming ISO 20022 messages
///
/// An event's name is the message's type: `pacs.008`, `pacs.009`, `pacs.004`, `pacs.002`, `camt.054`,
/// `camt.056` or `camt.029`. Its data is the document, on one line. `ready`, `cursor`, `unavailable` and
/// `failure` are as in `/v1/credits`.
#[utoipa::path(get, path = "/v1/messages",
    params(MessageFeedOptions, ("Last-Event-ID" = Option<String>, Header, nullable = false, description = "Overrides `cursor`")),
    responses((status = 200, description = "A stream, which is endless without `limit` and `wait_s`", body = String, content_type = "text/event-stream"))
)]
pub async fn watch_messages(
    State(gateway): SharedGateway,
    Query(options): Query<MessageFeedOptions>,
    Extension(access): Extension<Access>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let owner = gateway.banks.get_bank(gateway.client().bank()?).await?;
    let request = FeedRequest {
        access,
        headers: &headers,
        cursor: options.cursor.as_deref(),
        banks: gateway.banks.with_business_days(),
        filter: match options.message_type {
            Some(MessageType::Notification) => |entry| entry.kind.is_booked(),
            None => has_incoming_message,
        },
        limit: options.limit,
        wait: options.wait_s,
    };
    let shared_gateway = gateway.clone();
    let events = stream_events(&gateway, request, move |resolved| {
        let message = match options.message_type {
            Some(MessageType::Notification) => build_notification(&resolved, &owner),
            None => {
                let cluster = shared_gateway.client().cluster();
                shared_gateway.delivered.record_entry(&resolved, &cluster);
                build_incoming_message(&resolved, &owner)
            }
        };
        (message.message_type, message.document)
    });
    events.await
}
