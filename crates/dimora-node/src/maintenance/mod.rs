//! The threads that look after the store: the maintenance, the archiver, the check for deleted files, and
//! the exchange of state with the peers.
//!
//! Nothing here is needed for ordering, so a failure is logged and retried, and never stops the
//! node. Only a complete snapshot does, since a start installs it.

mod archiving;
mod file_checks;
mod id_prefetch;
mod lagging_peers;
mod pacing;
mod page_exchange;
mod peer_queues;
mod peer_repairs;
mod peer_source;
mod peer_speeds;
mod prefetch_inbox;
mod rebuild_backoff;
mod state_exchange;
mod state_inbox;
mod tasks;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use dimora_consensus::Input;
use dimora_service::Submission;
use dimora_storage::{
    FileMonitor, Maintenance, Reader, SnapshotFetcher, StateServer, StorageError,
};
use id_prefetch::IdPrefetcher;
use pacing::STOP_POLL_INTERVAL;
use peer_repairs::PeerRepairs;
pub use peer_source::RepairInbox;
use tasks::MaintenanceTasks;
use tokio_util::sync::CancellationToken;

use crate::config::NodeConfig;
use crate::context::Context;
use crate::error::NodeError;
use crate::hooks::StateFilter;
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
    let mut maintenance = Maintenance::new(reader.clone(), config.retention)?;
    // The first status must already say whether the node lacks blocks that the rule has not released.
    maintenance.set_pruning_permission(*context.pruning_permission.read());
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

pub fn spawn_state_server(
    threads: &mut Threads,
    context: Arc<Context>,
    reader: Reader,
    outbound: Arc<OutboundLinks>,
    filter: StateFilter,
) -> Result<(), NodeError> {
    let server = StateServer::new(reader);
    spawn_thread(threads, "serve-state", move |stop_signal| {
        state_exchange::serve_state(&context, server, &outbound, &filter, stop_signal);
    })
}

/// It must precede the core's first message from a peer, since an empty node may not fetch blocks yet.
pub fn spawn_snapshot_fetcher(
    threads: &mut Threads,
    context: Arc<Context>,
    config: &NodeConfig,
    reader: Reader,
    outbound: Arc<OutboundLinks>,
) -> Result<(), NodeError> {
    let mut fetcher = SnapshotFetcher::new(reader, config.node, config.snapshot_lag_bytes);
    let is_paused = fetcher.should_pause_catch_up(Duration::ZERO);
    context.send_input(Input::PauseCatchUp(is_paused));
    spawn_thread(threads, "fetch-snapshot", move |stop_signal| {
        state_exchange::fetch_snapshot(&context, &mut fetcher, &outbound, is_paused, stop_signal);
        (context.needs_restart).store(fetcher.is_complete(), Ordering::Relaxed);
    })
}

pub fn spawn_id_prefetcher(
    threads: &mut Threads,
    context: Arc<Context>,
    outbound: Arc<OutboundLinks>,
    release_request: impl Fn(Submission) + Send + 'static,
) -> Result<(), NodeError> {
    spawn_thread(threads, "prefetch-ids", move |stop_signal| {
        let prefetcher = IdPrefetcher {
            context: &context,
            outbound: &outbound,
            release_request: &release_request,
        };
        prefetcher.run(stop_signal);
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
