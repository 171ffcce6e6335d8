//! The bank's entries as JSON events.

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use dimora_types::{AccountEntry, Direction, EntryKind};
use serde::Deserialize;
use utoipa::IntoParams;

use super::access::Access;
use super::calls::WaitSeconds;
use super::error::ApiError;
use super::events::{FeedRequest, stream_events};
use super::extract::Query;
use super::state::SharedGateway;
use crate::account::Entry;
use crate::feed::select_filter;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FeedOptions {
    /// `start` (the default), `now`, or the id of the last event that was processed.
    #[param(example = "EUR:12-31c14cf4cb9046e2c33acf6c")]
    cursor: Option<String>,
    /// Ends the stream after this many entries.
    limit: Option<u64>,
    /// Ends the stream after this many seconds, for a client that reads whole responses.
    #[param(value_type = Option<u32>, maximum = 60)]
    wait_s: Option<WaitSeconds>,
    /// Also streams the entries in which this bank is the payer.
    #[serde(default)]
    #[param(required = false)]
    debits: bool,
}

/// Follow incoming credits
///
/// After `ready`, each `credit` event holds an `Entry` that has increased the balance. The events
/// `reservation` and `release` hold the entries of incoming two-phase transfers, and `notice` a recall or
/// its answer. With `debits` there are also `debit`, `debit_reservation`, `debit_release` and
/// `debit_notice`. `cursor` has only an id, which has passed other entries; store it like the others.
/// `unavailable` reports that the gateway is retrying, and `failure` ends the stream; both hold an `ApiError`.
#[utoipa::path(get, path = "/v1/credits",
    params(FeedOptions, ("Last-Event-ID" = Option<String>, Header, nullable = false, description = "Overrides `cursor`")),
    responses((status = 200, description = "A stream, which is endless without `limit` and `wait_s`", body = String, content_type = "text/event-stream"))
)]
pub async fn watch_credits(
    State(gateway): SharedGateway,
    Query(options): Query<FeedOptions>,
    Extension(access): Extension<Access>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let request = FeedRequest {
        access,
        headers: &headers,
        cursor: options.cursor.as_deref(),
        banks: gateway.banks.clone(),
        filter: select_filter(options.debits),
        limit: options.limit,
        wait: options.wait_s,
    };
    let events = stream_events(&gateway, request, |resolved| {
        let name = get_event_name(&resolved.entry);
        let json = serde_json::to_string(&Entry::from(resolved));
        (name, json.expect("an entry is serializable"))
    });
    events.await
}

fn get_event_name(entry: &AccountEntry) -> &'static str {
    match (entry.direction, entry.kind) {
        (Direction::Credit, kind) if kind.is_booked() => "credit",
        (Direction::Credit, kind) => kind.as_str(),
        (Direction::Debit, EntryKind::Reservation) => "debit_reservation",
        (Direction::Debit, EntryKind::Release) => "debit_release",
        (Direction::Debit, EntryKind::Notice) => "debit_notice",
        (Direction::Debit, _) => "debit",
    }
}
