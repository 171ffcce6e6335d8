//! What an operator sees: logs, metrics, health checks and the status page.

pub mod events;
pub mod limit;
pub mod logging;
pub mod metrics;

use std::sync::Arc;

use dimora_storage::{Disk, Reader};
use tokio::net::TcpListener;

use crate::context::Context;
use crate::hooks::WallClock;

/// The parts of the node that monitoring reads.
#[allow(dead_code)]
pub struct Sources {
    pub context: Arc<Context>,
    pub reader: Reader,
    pub disk: Arc<dyn Disk>,
    pub wall_clock: WallClock,
}

pub async fn run(_sources: Sources, _http_socket: Option<TcpListener>) {
    let _ = (
        logging::get_suppressed_line_count(),
        &_sources.context.metrics.registry,
    );
}
