//! The thread that moves segments to the archive. It is the only one that waits for an archive that hangs.

use std::time::{Duration, Instant};

use dimora_storage::Archiver;
use tokio_util::sync::CancellationToken;

use super::pacing::{IDLE_INTERVAL, sleep_until_stop};
use crate::monitor::metrics::Metrics;

/// The measurement also finds a hang while no segment is due.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(10);

pub(super) fn run_archiver(
    mut archiver: Archiver,
    metrics: &Metrics,
    stop_signal: &CancellationToken,
) {
    let mut measure_at = Instant::now();
    while !stop_signal.is_cancelled() {
        if measure_at <= Instant::now() {
            measure_archive(&mut archiver, metrics);
            measure_at = Instant::now() + MEASUREMENT_INTERVAL;
        }
        let has_moved = archiver.archive_next_segment().unwrap_or_else(|error| {
            tracing::warn!(%error, "a segment cannot be archived, which will be retried");
            false
        });
        if !has_moved {
            sleep_until_stop(IDLE_INTERVAL, stop_signal);
        }
    }
}

fn measure_archive(archiver: &mut Archiver, metrics: &Metrics) {
    match archiver.measure_space() {
        Ok(Some(space)) => {
            (metrics.archive_available_bytes).set(space.available_bytes as i64);
            metrics.archive_size_bytes.set(space.total_bytes as i64);
        }
        Ok(None) => {}
        Err(error) => tracing::warn!(%error, "the archive cannot be measured"),
    }
}
