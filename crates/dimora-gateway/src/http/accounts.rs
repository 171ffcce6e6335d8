//! Balances and statements.

use axum::extract::State;
use axum::http::Version;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use dimora_client::{ClientError, EntrySelection, read_wall_clock};
use dimora_types::{Currency, MAX_PAGE_ENTRY_COUNT, ReceiptFile};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::access::Access;
use super::error::ApiError;
use super::extract::{Path, Query, parse_optional};
use super::response::{CSV_CONTENT_TYPE, ReceiptOption, XML_CONTENT_TYPE};
use super::state::SharedGateway;
use super::statement_pages::PageRequest;
use super::stream::build_streamed_response;
use crate::account::{Account, AccountList, StatementPage};
use crate::export::{StatementExport, StatementFormat};
use crate::time::parse_period_bound;

const DEFAULT_PAGE_ENTRY_COUNT: usize = 100;

#[derive(Serialize, ToSchema)]
pub struct AccountsResponse {
    accounts: Vec<Account>,
    /// The operators have suspended the bank, so it can neither pay nor be paid.
    is_suspended: bool,
    height: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    receipt: Option<ReceiptFile>,
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    #[default]
    Json,
    Csv,
    Camt053,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct StatementOptions {
    /// Entries with a greater sequence number.
    #[serde(default)]
    after: u64,
    /// Entries after the `cursor` of an earlier page, or of a credit.
    cursor: Option<String>,
    /// Entries up to this sequence number. It excludes `to`.
    through: Option<u64>,
    /// Entries at or after this date (UTC) or RFC 3339 time.
    from: Option<String>,
    /// Entries before this date (UTC) or RFC 3339 time.
    to: Option<String>,
    /// The size of a JSON page; default 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// `json` returns one page. `csv` and `camt053` return every selected entry.
    #[serde(default)]
    #[param(inline)]
    format: Format,
}

/// Read the bank's balances
#[utoipa::path(get, path = "/v1/accounts", params(ReceiptOption), responses(
    (status = 200, description = "One account per currency", body = AccountsResponse),
))]
pub async fn get_accounts(
    State(gateway): SharedGateway,
    Query(option): Query<ReceiptOption>,
) -> Result<Json<AccountsResponse>, ApiError> {
    let list = AccountList::read(gateway.client()).await?;
    Ok(Json(AccountsResponse {
        accounts: list.accounts,
        is_suspended: list.is_suspended,
        height: list.answer.height(),
        receipt: option.select_receipt(Some(&list.answer)),
    }))
}

/// Read a statement
///
/// The opening balance plus the entries is the closing balance. A CSV or camt.053 response is
/// streamed, and the connection is aborted if it cannot be completed. The first use of a past time as
/// `from` or `to` pins it to an entry for good.
#[utoipa::path(get, path = "/v1/accounts/{currency}/statement",
    params(("currency" = String, Path, pattern = "^[A-Z]{3}$", example = "EUR"), StatementOptions),
    responses((status = 200, description = "Entries, oldest first", content(
        (StatementPage = "application/json"), (String = "text/csv"), (String = "application/xml"),
    )))
)]
pub async fn get_statement(
    State(gateway): SharedGateway,
    Path(currency): Path<Currency>,
    Query(options): Query<StatementOptions>,
    Extension(access): Extension<Access>,
    version: Version,
) -> Result<Response, ApiError> {
    let parse_bound = |field, text: &Option<String>| {
        let time = text.as_deref().map(parse_period_bound).transpose();
        time.map_err(|cause| ApiError::from_field(field, cause))
    };
    let selection = EntrySelection {
        cursor: parse_optional("cursor", options.cursor.as_deref())?.unwrap_or_default(),
        after: options.after,
        through: options.through,
        from: parse_bound("from", &options.from)?,
        to: parse_bound("to", &options.to)?,
    };
    let limit = options.limit.unwrap_or(DEFAULT_PAGE_ENTRY_COUNT);
    if !(1..=MAX_PAGE_ENTRY_COUNT).contains(&limit) {
        let cause = format!("expected 1 to {MAX_PAGE_ENTRY_COUNT}, found {limit}");
        return Err(ApiError::from_field("limit", cause));
    }
    if matches!(access, Access::ReadOnly) {
        let pins_open_end = matches!(options.format, Format::Camt053);
        let pins = &gateway.read_only_pins;
        pins.reserve_pins(currency, &selection, pins_open_end, read_wall_clock())?;
    }
    let (format, content_type) = match options.format {
        Format::Csv => (StatementFormat::Csv, CSV_CONTENT_TYPE),
        Format::Camt053 => (StatementFormat::Camt053, XML_CONTENT_TYPE),
        Format::Json => {
            let request = PageRequest {
                currency,
                selection,
                limit,
            };
            let page = gateway
                .statement_pages
                .read_page(&gateway.banks, request)
                .await?;
            return Ok(Json(page).into_response());
        }
    };
    let permit = gateway.get_stream_limit(access).acquire_permits(1)?;
    let export = StatementExport::open(&gateway.banks, currency, &selection, format).await?;
    let chunks = futures::stream::try_unfold(export, |mut export| async {
        Ok::<_, ClientError>(export.read_text().await?.map(|text| (text, export)))
    });
    build_streamed_response(version, content_type, chunks, permit).await
}
