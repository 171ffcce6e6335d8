//! What an operator sees: logs, metrics, health checks and the status page.

mod activity;
pub mod events;
mod http;
pub mod limit;
pub mod logging;
pub mod metrics;
mod page_data;
mod reporters;
mod scrape;
mod service;
mod timeline;

use std::sync::Arc;

use dimora_storage::Reader;
use parking_lot::Mutex;
use tokio::net::TcpListener;

pub use self::reporters::spawn_reporters;
use self::timeline::Timeline;
use crate::context::Context;
use crate::hooks::WallClock;

struct Monitor {
    context: Arc<Context>,
    reader: Reader,
    timeline: Mutex<Timeline>,
}

/// Serves HTTP on `socket`, and records the timeline that the status page plots.
pub async fn run(
    context: Arc<Context>,
    reader: Reader,
    wall_clock: WallClock,
    socket: TcpListener,
) {
    let monitor = Arc::new(Monitor {
        context,
        reader,
        timeline: Mutex::default(),
    });
    tokio::spawn(http::serve(monitor.clone(), socket));
    loop {
        let status = monitor.context.get_status();
        monitor.timeline.lock().record_sample(wall_clock(), &status);
        tokio::time::sleep(timeline::SAMPLE_INTERVAL).await;
    }
}
