//! The thread that notices deleted and replaced files. It is apart from the maintenance thread, whose
//! repairs wait for peers.

use std::time::{Duration, Instant};

use dimora_storage::FileMonitor;
use tokio_util::sync::CancellationToken;

use super::pacing::sleep_until_stop;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A failed copy may have blocked the writes to its file, so it is repeated less often.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Checks are at least this many times as far apart as they last, since each lists the directory.
const IDLE_FACTOR: u32 = 10;

pub(super) fn run_file_checks(monitor: &FileMonitor, stop_signal: &CancellationToken) {
    while !stop_signal.is_cancelled() {
        let start = Instant::now();
        let interval = match monitor.check_files() {
            Ok(true) => CHECK_INTERVAL,
            Ok(false) => RETRY_INTERVAL,
            Err(error) => {
                tracing::warn!(%error, "the files of the data directory cannot be checked");
                RETRY_INTERVAL
            }
        };
        sleep_until_stop(interval.max(start.elapsed() * IDLE_FACTOR), stop_signal);
    }
}
