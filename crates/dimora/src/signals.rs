//! The signals that ask a command to end.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Returns on SIGTERM or SIGINT. From the first poll on, neither ends the process by itself.
pub async fn wait_for_termination() -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
