//! What an operator sees: logs, metrics, health checks and the status page.

mod activity;
pub mod events;
mod health;
mod http;
pub mod limit;
pub mod links;
pub mod logging;
pub mod metrics;
pub mod operator_status;
mod page_data;
mod reporters;
mod scrape;
mod service;
mod service_metrics;
mod timeline;
mod view_ends;

use std::sync::Arc;
use std::time::Duration;

use dimora_storage::Reader;
use dimora_types::Timestamp;
use parking_lot::Mutex;

use self::metrics::Metrics;
use self::operator_status::OperatorStatus;
pub use self::reporters::spawn_reporters;
use self::timeline::Timeline;
use self::view_ends::RecentViewEnds;
use crate::core_status::CoreStatus;
use crate::hooks::WallClock;
use crate::membership::Membership;
use crate::socket::ListeningSocket;

const VIEW_END_INTERVAL: Duration = Duration::from_secs(1);

struct Monitor {
    status: Arc<CoreStatus>,
    membership: Arc<Membership>,
    metrics: Arc<Metrics>,
    operator_status: OperatorStatus,
    reader: Reader,
    wall_clock: WallClock,
    start_time: Timestamp,
    timeline: Mutex<Timeline>,
    recent_view_ends: Mutex<RecentViewEnds>,
}

impl Monitor {
    /// Runs `read` on a blocking thread. Returns `None` unless a commit certificate covers every block
    /// that it can have seen (T1).
    async fn read_agreed_blocks<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Option<T> {
        let monitor = self.clone();
        let result = tokio::task::spawn_blocking(move || read(&monitor)).await;
        self.status.wait_for_agreed_log(&self.reader).await.ok()?;
        result.ok()
    }
}

/// Serves HTTP on `socket`, and records the timeline that the status page plots.
pub async fn run(
    operator_status: OperatorStatus,
    metrics: Arc<Metrics>,
    reader: Reader,
    wall_clock: WallClock,
    socket: ListeningSocket,
) {
    let monitor = Arc::new(Monitor {
        status: operator_status.core.clone(),
        membership: operator_status.membership.clone(),
        metrics,
        operator_status,
        reader,
        start_time: wall_clock(),
        wall_clock,
        timeline: Mutex::default(),
        recent_view_ends: Mutex::default(),
    });
    tokio::spawn(http::serve(monitor.clone(), socket));
    tokio::spawn(follow_view_ends(monitor.clone()));
    loop {
        let status = monitor.operator_status.build_status();
        monitor
            .timeline
            .lock()
            .record_sample((monitor.wall_clock)(), &status);
        tokio::time::sleep(timeline::SAMPLE_INTERVAL).await;
    }
}

async fn follow_view_ends(monitor: Arc<Monitor>) {
    loop {
        if let Err(error) = monitor.refresh_view_ends().await {
            tracing::warn!(%error, "cannot read the evidence of recent views");
        }
        tokio::time::sleep(VIEW_END_INTERVAL).await;
    }
}
