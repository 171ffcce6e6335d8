//! Imports a payment file and streams its status report.

use std::io;

use axum::body::Bytes;
use axum::extract::{FromRequest, Request, State};
use axum::http::{Version, header};
use axum::response::Response;
use dimora_client::read_wall_clock;
use serde::Deserialize;
use tokio::sync::OwnedSemaphorePermit;
use utoipa::IntoParams;

use super::error::ApiError;
use super::extract::{Query, parse_optional, parse_optional_time};
use super::response::{CSV_CONTENT_TYPE, JSON_CONTENT_TYPE, RawBody, XML_CONTENT_TYPE};
use super::state::SharedGateway;
use super::stream::build_streamed_response;
use crate::export::{ReportBuilder, ReportFormat};
use crate::import::{ImportError, ImportOptions, PaymentFile, Submission};

const SHUTDOWN_CAUSE: &str = "the gateway is shutting down";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FileOptions {
    /// The currency of CSV rows that have none.
    currency: Option<String>,
    /// `point` or `comma`. Without it, an ambiguous CSV amount is refused.
    decimal_separator: Option<String>,
    /// The encoding of a file without a byte order mark, such as `windows-1252`; default UTF-8.
    encoding: Option<String>,
    /// When the file was first sent (RFC 3339). Without it, the ledger keeps undated ids for good.
    created_at: Option<String>,
    /// Pays transfers that the file dates before the id window. Any that was paid under that date is paid again.
    #[serde(default)]
    #[param(required = false)]
    allow_old_file: bool,
    /// Pays new CSV ids that a spreadsheet would convert, such as dates. A converted copy may pay again.
    #[serde(default)]
    #[param(required = false)]
    allow_ambiguous_ids: bool,
    /// Comma-separated CSV columns, or elements of an XML envelope, that cannot change a payment.
    ignore_columns: Option<String>,
}

/// Pay a file of transfers
///
/// The body is pacs.008, pacs.009 or CSV, up to 64 MiB. It is checked completely before anything is
/// sent. The answer is pacs.002 for XML and CSV for CSV, or JSON with `Accept: application/json`.
/// If the answer is incomplete or has an unknown status (`PDNG` without `AM05`), send the same file
/// again. `PDNG` with `AM05` is a conflict, which is final: do not pay again.
#[utoipa::path(post, path = "/v1/files", params(FileOptions),
    request_body(content(
        (RawBody = "application/octet-stream"),
        (String = "text/csv", example = "id,payee,amount,currency,reference\nINV-1002,bank-2,12.50,EUR,Invoice 1002\n"),
        (String = "application/xml"),
    )),
    responses((status = 200, description = "The status of each transfer, in file order", content(
        (String = "application/xml"), (String = "text/csv"), (super::transfers::BulkResponse = "application/json"),
    )))
)]
pub async fn import_file(
    State(gateway): SharedGateway,
    Query(options): Query<FileOptions>,
    version: Version,
    request: Request,
) -> Result<Response, ApiError> {
    let created_at = parse_optional_time("created_at", options.created_at.as_deref())?;
    let options = ImportOptions {
        encoding: parse_optional("encoding", options.encoding.as_deref())?,
        decimal_separator: parse_optional(
            "decimal_separator",
            options.decimal_separator.as_deref(),
        )?,
        currency: parse_optional("currency", options.currency.as_deref())?,
        ignored_columns: (options.ignore_columns.iter())
            .flat_map(|names| names.split(',').map(str::to_owned))
            .collect(),
        created_at,
        allow_old_file: options.allow_old_file,
        allow_ambiguous_ids: options.allow_ambiguous_ids,
        open_day: gateway.open_day.get_known_day(),
    };
    let accept = request.headers().get(header::ACCEPT);
    let is_json =
        accept.is_some_and(|value| value.as_bytes().starts_with(JSON_CONTENT_TYPE.as_bytes()));
    let permit = gateway.files.acquire_permits(1)?;
    let body = Bytes::from_request(request, &()).await?;
    let (mut file, mut permit) = read_file(body.clone(), options.clone(), permit).await?;
    if file.as_ref().is_err_and(ImportError::is_future_date) {
        let open_day = gateway.open_day.read_day(gateway.client()).await?;
        (file, permit) = read_file(
            body,
            ImportOptions {
                open_day,
                ..options
            },
            permit,
        )
        .await?;
    }
    let file = file?;

    let format = if is_json {
        ReportFormat::Json
    } else {
        file.format().into()
    };
    let now = read_wall_clock();
    let mut shutdown = gateway.shutdown.clone();
    let cancellation = async move {
        while shutdown.changed().await.is_ok() {}
        SHUTDOWN_CAUSE
    };
    let submission = Submission::prepare_until(&gateway.banks, file, now, cancellation).await?;
    let state = Some((submission, ReportBuilder::new(format, now)));
    let chunks = futures::stream::try_unfold(state, move |state| {
        let is_stopping = gateway.shutdown.has_changed().is_err();
        let gateway = gateway.clone();
        async move {
            let Some((mut submission, mut builder)) = state else {
                return Ok(None);
            };
            if is_stopping {
                submission.stop_sending(SHUTDOWN_CAUSE);
            }
            let Some(results) = submission.send_next_requests().await? else {
                builder.finish_report(submission.counts());
                return Ok(Some((builder.take_output(), None)));
            };
            for (instruction, report) in &results {
                builder.add_transfer(instruction, report);
                gateway.metrics.record_transfer(report);
            }
            io::Result::Ok(Some((builder.take_output(), Some((submission, builder)))))
        }
    });
    let content_type = match format {
        ReportFormat::Csv => CSV_CONTENT_TYPE,
        ReportFormat::Pacs002 => XML_CONTENT_TYPE,
        ReportFormat::Json => JSON_CONTENT_TYPE,
    };
    build_streamed_response(version, content_type, chunks, permit).await
}

/// The permit moves into the task, which outlives the handler if the caller disconnects.
async fn read_file(
    body: Bytes,
    options: ImportOptions,
    permit: OwnedSemaphorePermit,
) -> Result<(Result<PaymentFile, ImportError>, OwnedSemaphorePermit), ImportError> {
    let task = tokio::task::spawn_blocking(move || (PaymentFile::read(&*body, &options), permit));
    task.await.map_err(|error| ImportError::Io(error.into()))
}
