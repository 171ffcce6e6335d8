//! Records each request in the metrics and in the access log.
//!
//! Invariant: a record has no text from the caller. Its route is the pattern, without ids or a query.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt as _;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use axum::Extension;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use dimora_client::read_wall_clock;
use serde_json::json;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

use super::state::SharedGateway;
use crate::time::format_time;

/// Further lines are dropped and counted, so that a slow disk delays no payment.
const MAX_BUFFERED_LINE_COUNT: usize = 65_536;
const METHODS: [&str; 3] = ["GET", "HEAD", "POST"];

pub struct AccessLog {
    writer: NonBlocking,
    failed_line_count: Arc<AtomicUsize>,
}

/// Counts the lines that the file refuses, since the writer's thread discards their errors.
struct LogFile {
    file: File,
    failed_line_count: Arc<AtomicUsize>,
    is_failing: bool,
}

impl Write for LogFile {
    /// Each call gets one whole line.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let result = self.file.write_all(line);
        if let Err(error) = &result {
            self.failed_line_count.fetch_add(1, Ordering::Relaxed);
            if !self.is_failing {
                tracing::warn!(%error, "cannot write the access log, so its lines are dropped");
            }
        }
        self.is_failing = result.is_err();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl AccessLog {
    /// Appends to `path`. Dropping the guard writes the buffered lines.
    pub fn open(path: &Path) -> io::Result<(Self, WorkerGuard)> {
        let file = OpenOptions::new()
            .append(true)
            .create(true)
            .mode(0o600)
            .open(path)?;
        let failed_line_count = Arc::<AtomicUsize>::default();
        let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_BUFFERED_LINE_COUNT);
        let (writer, guard) = builder.finish(LogFile {
            file,
            failed_line_count: failed_line_count.clone(),
            is_failing: false,
        });
        Ok((
            Self {
                writer,
                failed_line_count,
            },
            guard,
        ))
    }

    pub(super) fn count_dropped_lines(&self) -> usize {
        self.writer.error_counter().dropped_lines() + self.failed_line_count.load(Ordering::Relaxed)
    }
}

pub async fn record_request(
    State(gateway): SharedGateway,
    Extension(peer): Extension<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    let started_at = Instant::now();
    let method = METHODS.into_iter().find(|name| request.method() == name);
    let method = method.unwrap_or("other");
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("other", MatchedPath::as_str);
    let access = gateway.tokens.find_access(request.headers());
    let response = next.run(request).await;
    let status = response.status().as_u16();
    let duration = started_at.elapsed();
    gateway
        .metrics
        .record_request(method, route, status, duration);
    if let Some(AccessLog { writer, .. }) = &gateway.access_log {
        let record = json!({
            "time": format_time(read_wall_clock()),
            "peer": peer,
            "token": access,
            "method": method,
            "route": route,
            "status": status,
            "duration_ms": duration.as_micros() as f64 / 1000.0,
        });
        let _ = writer.clone().write_all(format!("{record}\n").as_bytes());
    }
    response
}
