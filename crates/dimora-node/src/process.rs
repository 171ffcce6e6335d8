//! Runs a node as the whole of a process.

use std::pin::pin;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;

use crate::config::NodeConfig;
use crate::error::NodeError;
use crate::hooks::Hooks;
use crate::monitor::logging::start_logging;
use crate::node::Node;
use crate::socket_budget::{SocketBudget, raise_open_file_limit};

/// How long a master primary that is asked to stop waits for its successor.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs a node until SIGTERM, SIGINT or a failure, and logs to standard error. It blocks, and must
/// not be called from an asynchronous task. The process must exit once it returns, since a signal during
/// the start leaves the recovery of the data directory running.
pub fn run(config: NodeConfig) -> Result<(), NodeError> {
    run_with_hooks(config, Hooks::default)
}

/// [`run`] for a test or a measurement. It calls `build_hooks` again when the node restarts to install a snapshot.
pub fn run_with_hooks(
    config: NodeConfig,
    build_hooks: impl Fn() -> Hooks,
) -> Result<(), NodeError> {
    let _log_guard = start_logging(config.log_format);
    abort_on_panic();
    raise_open_file_limit();
    SocketBudget::check_open_file_limit(config.cluster.nodes().len())?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    let runtime = runtime.map_err(NodeError::Spawn)?;
    let result = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate()).map_err(NodeError::Spawn)?;
        let mut interrupt = signal(SignalKind::interrupt()).map_err(NodeError::Spawn)?;
        let mut stop_request = pin!(async {
            tokio::select! {
                _ = terminate.recv() => tracing::info!("received SIGTERM"),
                _ = interrupt.recv() => tracing::info!("received SIGINT"),
            }
        });
        let node = loop {
            let (config, hooks) = (config.clone(), build_hooks());
            let start = spawn_blocking(|| Node::start(config, hooks));
            let node = tokio::select! {
                biased;
                result = start => result.expect("a panic aborts the process")?,
                // A recovery can take minutes, and tolerates a crash at any step.
                () = &mut stop_request => {
                    tracing::info!("the start is interrupted, and the next one repeats it");
                    return Ok(());
                }
            };
            tokio::select! {
                () = node.wait_for_stop() => {}
                () = &mut stop_request => break node,
            }
            if !node.needs_restart() {
                return node.stop();
            }
            node.stop()?;
        };
        // Without a handover, banks would wait until the watchdog notices the closed connections.
        if !node.hand_over(HANDOVER_TIMEOUT).await {
            tracing::warn!("no successor has taken over as master primary");
        }
        node.stop()?;
        tracing::info!("the node has stopped");
        Ok(())
    });
    runtime.shutdown_background();
    result
}

/// A runtime catches the panic of a task, so a build that unwinds would go on without that task.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        print_panic(info);
        std::process::abort();
    }));
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt as _;

    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    use super::*;

    #[tokio::test]
    async fn panic_of_a_detached_task_ends_the_process() {
        const CHILD_VARIABLE: &str = "DIMORA_TEST_PANIC";
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let (current, maximum) = (Some(0), Some(0));
            setrlimit(Resource::Core, Rlimit { current, maximum }).unwrap();
            abort_on_panic();
            return drop(tokio::spawn(async { panic!("in a task") }).await);
        }
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command
            .arg("panic_of_a_detached_task")
            .env(CHILD_VARIABLE, "1");
        let status = command.output().unwrap().status;
        assert_eq!(status.signal(), Some(Signal::ABORT.as_raw()));
    }
}
