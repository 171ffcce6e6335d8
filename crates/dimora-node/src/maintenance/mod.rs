//! The threads that look after the store: the maintenance, the archiver, the check for deleted files, and
//! the server of pages.
//!
//! Nothing here is needed for ordering, so a failure is logged and retried, and never stops the
//! node.

mod archiving;
mod file_checks;
mod pacing;
mod page_exchange;
mod peer_repairs;
mod peer_source;
mod rebuild_backoff;
mod tasks;

use std::sync::Arc;

use dimora_storage::{FileMonitor, Maintenance, Reader, StorageError};
use pacing::STOP_POLL_INTERVAL;
use peer_repairs::PeerRepairs;
pub use peer_source::RepairInbox;
use tasks::MaintenanceTasks;
use tokio_util::sync::CancellationToken;

use crate::config::NodeConfig;
use crate::context::Context;
use crate::error::NodeError;
use crate::lifecycle::Threads;
use crate::peers::OutboundLinks;

pub fn spawn_maintenance(
    threads: &mut Threads,
    context: &Arc<Context>,
    config: &NodeConfig,
    reader: Reader,
    outbound: Arc<OutboundLinks>,
) -> Result<(), NodeError> {
    let monitor = FileMonitor::new(reader.clone());
    spawn_thread(threads, "check-files", move |stop_signal| {
        file_checks::run_file_checks(&monitor, stop_signal);
    })?;
    spawn_page_server(threads, context.clone(), reader.clone(), outbound.clone())?;
    let mut maintenance = Maintenance::new(reader.clone(), config.retention)?;
    if let Some(archiver) = maintenance.take_archiver() {
        let context = context.clone();
        spawn_thread(threads, "archive", move |stop_signal| {
            archiving::run_archiver(archiver, &context.metrics, stop_signal);
        })?;
    }
    let repairs = PeerRepairs::new(context.clone(), outbound, threads.stop_signal().clone());
    let scrub_bytes_per_s = config.scrub_bytes_per_s.max(1) as f64;
    let tasks = MaintenanceTasks::new(
        context.clone(),
        maintenance,
        repairs,
        reader,
        scrub_bytes_per_s,
    );
    spawn_thread(threads, "maintain", |stop_signal| {
        tasks.run_tasks(stop_signal)
    })
}

fn spawn_page_server(
    threads: &mut Threads,
    context: Arc<Context>,
    reader: Reader,
    outbound: Arc<OutboundLinks>,
) -> Result<(), NodeError> {
    spawn_thread(threads, "serve-pages", move |stop_signal| {
        let send = |envelope: &_| outbound.send(envelope);
        page_exchange::serve_pages(&context.repair_inbox.pages, &reader, send, stop_signal);
    })
}

/// `work` must return once its argument is cancelled.
fn spawn_thread(
    threads: &mut Threads,
    name: &'static str,
    work: impl FnOnce(&CancellationToken) + Send + 'static,
) -> Result<(), NodeError> {
    let stop_signal = threads.stop_signal().clone();
    threads.spawn(name, move || {
        work(&stop_signal);
        Ok(())
    })
}

/// Repeats `execute` while it waits for a damaged block. Returns `None` if the node stops meanwhile.
pub fn wait_for_repair<T>(
    stop_signal: &CancellationToken,
    mut execute: impl FnMut() -> Result<T, StorageError>,
) -> Result<Option<T>, StorageError> {
    loop {
        match execute() {
            Err(StorageError::AwaitingRepair(_)) if stop_signal.is_cancelled() => return Ok(None),
            Err(StorageError::AwaitingRepair(_)) => std::thread::sleep(STOP_POLL_INTERVAL),
            result => return result.map(Some),
        }
    }
}
