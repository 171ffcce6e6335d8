//! Incoming credits as server-sent events. An event's id is the cursor that resumes after it.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use dimora_client::{Cursor, DetailsError};
use dimora_types::{Direction, EntryKind};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::OwnedSemaphorePermit;
use utoipa::IntoParams;

use super::access::Access;
use super::error::ApiError;
use super::extract::{Query, parse_optional};
use super::state::SharedGateway;
use crate::entry::Entry;
use crate::feed::EntryFeed;

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FeedOptions {
    /// `start` (the default), `now`, or the id of the last event that was processed.
    #[param(example = "EUR:12")]
    cursor: Option<String>,
    /// Also sends the entries in which the bank is the payer.
    #[serde(default)]
    #[param(required = false)]
    debits: bool,
}

struct EventSource {
    feed: EntryFeed,
    /// Whether the last error allows a retry.
    can_retry: Option<bool>,
    _permit: OwnedSemaphorePermit,
}

/// Follow incoming credits
///
/// After `ready`, each `credit` event holds an `Entry` that has increased the balance. The events
/// `reservation` and `release` hold the entries of incoming two-phase transfers. With `debits`, outgoing
/// ones are `debit`, `debit_reservation` and `debit_release`. `unavailable`
/// reports that the gateway is retrying, and `failure` ends the stream; both hold an `ApiError`.
#[utoipa::path(get, path = "/v1/credits",
    params(FeedOptions, ("Last-Event-ID" = Option<String>, Header, nullable = false, description = "Overrides `cursor`")),
    responses((status = 200, description = "An endless stream", body = String, content_type = "text/event-stream"))
)]
pub async fn watch_credits(
    State(gateway): SharedGateway,
    Query(options): Query<FeedOptions>,
    Extension(access): Extension<Access>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let permit = gateway.acquire_stream_permit(access)?;
    let header = headers
        .get("last-event-id")
        .map(|value| String::from_utf8_lossy(value.as_bytes()));
    let cursor: Cursor = match header.as_deref().or(options.cursor.as_deref()) {
        Some("now") => gateway.client().get_latest_cursor().await?,
        text => parse_optional("cursor", text)?.unwrap_or_default(),
    };
    // Without this id, a caller that reconnects before the first credit would skip to a later `now`.
    let ready = Event::default()
        .event("ready")
        .id(cursor.to_string())
        .data("{}");
    let source = EventSource {
        feed: EntryFeed::new(&gateway.session, cursor, options.debits),
        can_retry: None,
        _permit: permit,
    };
    let events = stream::unfold(source, |mut source| async {
        source.read_event().await.map(|event| (event, source))
    });
    let shutdown = gateway.session.shutdown.clone();
    let events = stream::iter([Ok(ready)]).chain(events);
    let events = events.take_until(shutdown.cancelled_owned());
    // Without this header nginx holds events back until its buffer is full.
    let headers = [("x-accel-buffering", "no")];
    Ok((headers, Sse::new(events).keep_alive(KeepAlive::default())))
}

impl EventSource {
    async fn read_event(&mut self) -> Option<Result<Event, axum::Error>> {
        match self.can_retry.take() {
            Some(true) => tokio::time::sleep(RETRY_DELAY).await,
            Some(false) => return None,
            None => {}
        }
        Some(match self.feed.read_entry().await {
            Ok((resolved, cursor)) => {
                let name = name_event(resolved.entry.direction, resolved.entry.kind);
                let event = Event::default().event(name).id(cursor.to_string());
                event.json_data(Entry::from(resolved))
            }
            Err(error) => {
                let can_retry = matches!(&error, DetailsError::Client(it) if it.is_retryable());
                self.can_retry = Some(can_retry);
                let name = if can_retry { "unavailable" } else { "failure" };
                Event::default()
                    .event(name)
                    .json_data(ApiError::from(error))
            }
        })
    }
}

fn name_event(direction: Direction, kind: EntryKind) -> &'static str {
    match (direction, kind) {
        (Direction::Credit, EntryKind::Reservation) => "reservation",
        (Direction::Credit, EntryKind::Release) => "release",
        (Direction::Credit, _) => "credit",
        (Direction::Debit, EntryKind::Reservation) => "debit_reservation",
        (Direction::Debit, EntryKind::Release) => "debit_release",
        (Direction::Debit, _) => "debit",
    }
}
