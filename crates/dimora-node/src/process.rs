//! Runs a node as the whole of a process.

use std::time::Duration;

use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::config::NodeConfig;
use crate::error::NodeError;
use crate::hooks::Hooks;
use crate::monitor::logging::start_logging;
use crate::node::Node;
use crate::socket_budget::SocketBudget;

/// How long a master primary that is asked to stop waits for its successor.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs a node until SIGTERM, SIGINT or a failure, and logs to standard error. It blocks, and must
/// not be called from an asynchronous task.
pub fn run(config: NodeConfig) -> Result<(), NodeError> {
    let _log_guard = start_logging(config.log_format);
    raise_open_file_limit();
    SocketBudget::check_open_file_limit(config.cluster.nodes().len())?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    runtime.map_err(NodeError::Spawn)?.block_on(async {
        let mut terminate = signal(SignalKind::terminate()).map_err(NodeError::Spawn)?;
        let mut interrupt = signal(SignalKind::interrupt()).map_err(NodeError::Spawn)?;
        let node = Node::start(config, Hooks::default())?;
        tokio::select! {
            () = node.wait_for_stop() => return node.stop(),
            _ = terminate.recv() => tracing::info!("received SIGTERM"),
            _ = interrupt.recv() => tracing::info!("received SIGINT"),
        }
        // Without a handover, banks would wait until the watchdog notices the closed connections.
        if !node.hand_over(HANDOVER_TIMEOUT).await {
            tracing::warn!("no successor has taken over as master primary");
        }
        node.stop()?;
        tracing::info!("the node has stopped");
        Ok(())
    })
}

/// Returns the soft limit on open files.
pub fn get_open_file_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.map_or(usize::MAX, |limit| limit as usize)
}

/// Raises the soft limit on open files, often 1,024, to the hard limit. Each bank needs a socket.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
