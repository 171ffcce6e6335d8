//! Structured logs on standard error.
//!
//! Each log statement has its own rate limit, so a flood of one event cannot fill the disk or hide
//! another event. A separate thread writes the lines, so a blocked reader cannot stall the node.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use dimora_service::TokenBucket;
use parking_lot::Mutex;
use tracing::callsite::Identifier;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::config::LogFormat;

/// The burst covers one line for each connection to each peer.
const LINES_PER_S: f64 = 1.0;
const BURST_LINE_COUNT: f64 = 64.0;

/// Lines beyond this many unwritten ones are dropped.
const MAX_BUFFERED_LINE_COUNT: usize = 4096;

static SUPPRESSED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Writes the remaining lines when it is dropped.
pub struct LogGuard {
    _worker: WorkerGuard,
}

/// Installs the process-wide subscriber, unless there is one already.
pub fn start_logging(format: LogFormat) -> LogGuard {
    let (writer, worker) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_BUFFERED_LINE_COUNT)
        .thread_name("log")
        .finish(std::io::stderr());
    let output = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .with_ansi(false);
    let output = match format {
        LogFormat::Text => output.with_target(false).boxed(),
        LogFormat::Json => output.json().flatten_event(true).boxed(),
    };
    let subscriber = tracing_subscriber::registry()
        .with(output)
        .with(LevelFilter::INFO);
    let _ = tracing::subscriber::set_global_default(subscriber.with(RateLimitLayer::default()));
    LogGuard { _worker: worker }
}

pub fn get_suppressed_line_count() -> u64 {
    SUPPRESSED_LINE_COUNT.load(Ordering::Relaxed)
}

#[derive(Default)]
struct RateLimitLayer {
    buckets: Mutex<HashMap<Identifier, TokenBucket>>,
}

impl<S: Subscriber> Layer<S> for RateLimitLayer {
    fn event_enabled(&self, event: &Event<'_>, _context: Context<'_, S>) -> bool {
        let now = Instant::now();
        let mut buckets = self.buckets.lock();
        let bucket = buckets
            .entry(event.metadata().callsite())
            .or_insert_with(|| TokenBucket::new(LINES_PER_S, BURST_LINE_COUNT, now));
        let is_allowed = bucket.try_take(1.0, now);
        if !is_allowed {
            SUPPRESSED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    struct NameRecorder(Arc<Mutex<Vec<&'static str>>>);

    impl<S: Subscriber> Layer<S> for NameRecorder {
        fn on_event(&self, event: &Event<'_>, _context: Context<'_, S>) {
            self.0.lock().push(event.metadata().name());
        }
    }

    #[test]
    fn flood_of_one_statement_does_not_hide_another() {
        let names = Arc::<Mutex<Vec<_>>>::default();
        let subscriber = tracing_subscriber::registry()
            .with(NameRecorder(names.clone()))
            .with(RateLimitLayer::default());
        tracing::subscriber::with_default(subscriber, || {
            (0..1000).for_each(|_| tracing::warn!(name: "frequent", "frequent"));
            tracing::warn!(name: "rare", "rare");
        });
        let names = names.lock();
        assert!((65..200).contains(&names.len()), "{} lines", names.len());
        assert_eq!(names.last(), Some(&"rare"));
        assert_eq!(get_suppressed_line_count(), 1001 - names.len() as u64);
    }
}
