//! Waits that end when the node stops.

use std::time::{Duration, Instant};

use tokio_util::sync::CancellationToken;

/// How often a waiting thread looks for the stop signal.
pub(super) const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How often a task without work looks for some, and how soon a failed one is repeated.
pub(super) const IDLE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn sleep_until_stop(duration: Duration, stop_signal: &CancellationToken) {
    let start = Instant::now();
    while !stop_signal.is_cancelled() && start.elapsed() < duration {
        std::thread::sleep(STOP_POLL_INTERVAL.min(duration.saturating_sub(start.elapsed())));
    }
}
