//! A feed as server-sent events. An event's id is the cursor that resumes after it.

use std::convert::Infallible;
use std::time::Duration;

use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use dimora_client::{ClientError, Cursor};
use futures::{StreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use super::access::Access;
use super::calls::WaitSeconds;
use super::error::ApiError;
use super::extract::parse_optional;
use super::state::Gateway;
use crate::banks::BankResolver;
use crate::feed::{EntryFeed, EntryFeedEvent, EntryFilter};
use crate::resolved_entry::ResolvedEntry;

const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct FeedRequest<'a> {
    pub access: Access,
    pub headers: &'a HeaderMap,
    pub cursor: Option<&'a str>,
    pub banks: BankResolver,
    pub filter: EntryFilter,
    /// The stream ends after this many entries.
    pub limit: Option<u64>,
    /// After this time the stream ends with the pages in progress, or with their error.
    pub wait: Option<WaitSeconds>,
}

struct EventSource {
    /// An item is the name and the data of an event.
    feed: EntryFeed<(&'static str, String)>,
    remaining_count: u64,
    deadline: Option<Instant>,
    last_error: Option<ClientError>,
    _permit: OwnedSemaphorePermit,
}

/// `format_entry` returns the name and the data of an entry's event.
pub async fn stream_events(
    gateway: &Gateway,
    request: FeedRequest<'_>,
    format_entry: impl Fn(ResolvedEntry) -> (&'static str, String) + Send + Sync + 'static,
) -> Result<Response, ApiError> {
    let permit = gateway
        .get_stream_limit(request.access)
        .acquire_permits(1)?;
    let header = request.headers.get("last-event-id");
    let header = header.map(|value| String::from_utf8_lossy(value.as_bytes()));
    let cursor: Cursor = match header.as_deref().or(request.cursor) {
        Some("now") => gateway.client().get_latest_cursor().await?,
        text => parse_optional("cursor", text)?.unwrap_or_default(),
    };
    // Without this id, a caller that reconnects before the first credit would skip to a later `now`.
    let ready = build_cursor_event("ready", &cursor);
    let deadline = (request.wait).map(|wait| Instant::now() + wait.to_duration());
    let source = EventSource {
        feed: EntryFeed::new(
            request.banks,
            cursor,
            request.filter,
            deadline,
            format_entry,
        ),
        remaining_count: request.limit.unwrap_or(u64::MAX),
        deadline,
        last_error: None,
        _permit: permit,
    };
    let events = stream::unfold(source, |mut source| async {
        Some((source.read_event().await?, source))
    });
    let mut shutdown = gateway.shutdown.clone();
    let events = stream::iter([ready]).chain(events).map(Ok::<_, Infallible>);
    let events = events.take_until(async move { shutdown.changed().await });
    // Without this header nginx holds events back until its buffer is full.
    let headers = [("x-accel-buffering", "no")];
    Ok((headers, Sse::new(events).keep_alive(KeepAlive::default())).into_response())
}

impl EventSource {
    async fn read_event(&mut self) -> Option<Event> {
        match self.last_error.take() {
            Some(error) if error.is_retryable() => {
                let retry_at = Instant::now() + RETRY_DELAY;
                if let Some(deadline) = self.deadline.filter(|deadline| *deadline <= retry_at) {
                    sleep_until(deadline).await;
                    return None;
                }
                sleep_until(retry_at).await
            }
            Some(_) => return None,
            None if self.remaining_count == 0 => return None,
            None => {}
        }
        match self.feed.read_event().await {
            Ok(EntryFeedEvent::Entry((name, data), cursor)) => {
                self.remaining_count -= 1;
                Some(
                    Event::default()
                        .event(name)
                        .id(cursor.to_string())
                        .data(data),
                )
            }
            Ok(EntryFeedEvent::Cursor(cursor)) => Some(build_cursor_event("cursor", &cursor)),
            Ok(EntryFeedEvent::Deadline) => None,
            Err(error) => {
                let name = match error.is_retryable() {
                    true => "unavailable",
                    false => "failure",
                };
                self.last_error = Some(error.clone());
                (Event::default()
                    .event(name)
                    .json_data(ApiError::from(error)))
                .ok()
            }
        }
    }
}

fn build_cursor_event(name: &str, cursor: &Cursor) -> Event {
    let event = Event::default().event(name);
    event.id(cursor.to_string()).data("{}")
}
