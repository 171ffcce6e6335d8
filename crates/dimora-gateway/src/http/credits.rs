//! Incoming credits as server-sent events. An event's id is the cursor that resumes after it.

use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use dimora_client::{ClientError, Cursor};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::OwnedSemaphorePermit;
use utoipa::IntoParams;

use super::error::ApiError;
use super::extract::{Query, parse_optional};
use super::state::SharedGateway;
use crate::feed::{EntryFeed, EntryFeedEvent};

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FeedOptions {
    /// `start` (the default), `now`, or the id of the last event that was processed.
    #[param(example = "EUR:12-31c14cf4cb9046e2c33acf6c")]
    cursor: Option<String>,
}

struct EventSource {
    feed: EntryFeed,
    last_error: Option<ClientError>,
    _permit: OwnedSemaphorePermit,
}

/// Follow incoming credits
///
/// After `ready`, each `credit` event holds an `Entry` that has increased the balance. The events
/// `reservation` and `release` hold the entries of incoming two-phase transfers. `cursor` has
/// only an id, which has passed debits; store it like the others. `unavailable`
/// reports that the gateway is retrying, and `failure` ends the stream; both hold an `ApiError`.
#[utoipa::path(get, path = "/v1/credits",
    params(FeedOptions, ("Last-Event-ID" = Option<String>, Header, nullable = false, description = "Overrides `cursor`")),
    responses((status = 200, description = "An endless stream", body = String, content_type = "text/event-stream"))
)]
pub async fn watch_credits(
    State(gateway): SharedGateway,
    Query(options): Query<FeedOptions>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let permit = gateway.streams.acquire_permits(1)?;
    let header = headers
        .get("last-event-id")
        .map(|value| String::from_utf8_lossy(value.as_bytes()));
    let cursor: Cursor = match header.as_deref().or(options.cursor.as_deref()) {
        Some("now") => gateway.client().get_latest_cursor().await?,
        text => parse_optional("cursor", text)?.unwrap_or_default(),
    };
    // Without this id, a caller that reconnects before the first credit would skip to a later `now`.
    let ready = build_cursor_event("ready", &cursor);
    let source = EventSource {
        feed: EntryFeed::new(gateway.banks.clone(), cursor),
        last_error: None,
        _permit: permit,
    };
    let events = stream::unfold(source, |mut source| async {
        source.read_event().await.map(|event| (event, source))
    });
    let mut shutdown = gateway.shutdown.clone();
    let events = stream::iter([Ok(ready)]).chain(events);
    let events = events.take_until(async move { shutdown.changed().await });
    // Without this header nginx holds events back until its buffer is full.
    let headers = [("x-accel-buffering", "no")];
    Ok((headers, Sse::new(events).keep_alive(KeepAlive::default())))
}

impl EventSource {
    async fn read_event(&mut self) -> Option<Result<Event, axum::Error>> {
        match self.last_error.take() {
            Some(error) if error.is_retryable() => tokio::time::sleep(RETRY_DELAY).await,
            Some(_) => return None,
            None => {}
        }
        Some(match self.feed.read_event().await {
            Ok(EntryFeedEvent::Credit(credit, entry)) => {
                let kind = credit.entry.kind;
                let name = if kind.is_booked() {
                    "credit"
                } else {
                    kind.as_str()
                };
                Event::default()
                    .event(name)
                    .id(credit.cursor.to_string())
                    .json_data(entry)
            }
            Ok(EntryFeedEvent::Cursor(cursor)) => Ok(build_cursor_event("cursor", &cursor)),
            Err(error) => {
                let name = if error.is_retryable() {
                    "unavailable"
                } else {
                    "failure"
                };
                self.last_error = Some(error.clone());
                Event::default()
                    .event(name)
                    .json_data(ApiError::from(error))
            }
        })
    }
}

fn build_cursor_event(name: &str, cursor: &Cursor) -> Event {
    let event = Event::default().event(name);
    event.id(cursor.to_string()).data("{}")
}
