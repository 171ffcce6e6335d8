//! What an operator sees: logs, metrics, health checks and the status page.

mod activity;
pub mod events;
mod execution_lag;
mod health;
mod http;
pub mod limit;
mod links;
pub mod logging;
pub mod metrics;
mod operator_status;
mod page_data;
mod peer_echoes;
mod reporters;
mod scrape;
mod service;
mod service_metrics;
mod timeline;
mod view_ends;

use std::sync::Arc;
use std::time::Duration;

use dimora_storage::Reader;
use dimora_transport::Dialer;
use dimora_types::Timestamp;
use parking_lot::Mutex;

pub use self::reporters::spawn_reporters;
use self::timeline::Timeline;
use self::view_ends::RecentViewEnds;
use crate::context::Context;
use crate::hooks::WallClock;
use crate::socket::ListeningSocket;

const VIEW_END_INTERVAL: Duration = Duration::from_secs(1);

struct Monitor {
    context: Arc<Context>,
    reader: Reader,
    wall_clock: WallClock,
    dialer: Dialer,
    start_time: Timestamp,
    timeline: Mutex<Timeline>,
    recent_view_ends: Mutex<RecentViewEnds>,
}

/// Serves HTTP on `socket`, and records the timeline that the status page plots.
pub async fn run(
    context: Arc<Context>,
    reader: Reader,
    wall_clock: WallClock,
    dialer: Dialer,
    socket: ListeningSocket,
) {
    let monitor = Arc::new(Monitor {
        context,
        reader,
        start_time: wall_clock(),
        wall_clock,
        dialer,
        timeline: Mutex::default(),
        recent_view_ends: Mutex::default(),
    });
    tokio::spawn(http::serve(monitor.clone(), socket));
    tokio::spawn(follow_view_ends(monitor.clone()));
    loop {
        let status = monitor.context.build_operator_status();
        monitor
            .timeline
            .lock()
            .record_sample((monitor.wall_clock)(), &status);
        tokio::time::sleep(timeline::SAMPLE_INTERVAL).await;
    }
}

async fn follow_view_ends(monitor: Arc<Monitor>) {
    loop {
        let monitor = monitor.clone();
        if let Ok(Err(error)) =
            tokio::task::spawn_blocking(move || monitor.refresh_view_ends()).await
        {
            tracing::warn!(%error, "cannot read the evidence of recent views");
        }
        tokio::time::sleep(VIEW_END_INTERVAL).await;
    }
}
