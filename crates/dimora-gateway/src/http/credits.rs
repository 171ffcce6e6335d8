//! Incoming credits as server-sent events. An event's id is the cursor that resumes after it.

use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use dimora_client::{ClientError, Credit, CreditFeed, Cursor};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::OwnedSemaphorePermit;
use utoipa::IntoParams;

use super::error::ApiError;
use super::extract::{Query, parse_optional};
use super::state::SharedGateway;
use crate::account::Entry;
use crate::banks::BankResolver;

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FeedOptions {
    /// `start` (the default), `now`, or the id of the last event that was processed.
    #[param(example = "EUR:12")]
    cursor: Option<String>,
}

struct EventSource {
    banks: BankResolver,
    feed: CreditFeed,
    /// A credit that has left the feed but whose event could not be built yet.
    unsent_credit: Option<Credit>,
    last_error: Option<ClientError>,
    _permit: OwnedSemaphorePermit,
}

/// Follow incoming credits
///
/// After `ready`, each `credit` event holds an `Entry` that has increased the balance. The events
/// `reservation` and `release` hold the entries of incoming two-phase transfers. `unavailable`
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
    let ready = Event::default()
        .event("ready")
        .id(cursor.to_string())
        .data("{}");
    let source = EventSource {
        banks: gateway.banks.clone(),
        feed: gateway.client().watch_credits(cursor),
        unsent_credit: None,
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
        Some(match self.read_credit().await {
            Ok((credit, entry)) => {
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

    async fn read_credit(&mut self) -> Result<(Credit, Entry), ClientError> {
        let credit = match self.unsent_credit.take() {
            Some(credit) => credit,
            None => self.feed.read_credit().await?,
        };
        let entry = Entry::build(&credit.entry, &self.banks).await;
        let entry = entry.inspect_err(|_| self.unsent_credit = Some(credit.clone()))?;
        Ok((credit, entry))
    }
}
