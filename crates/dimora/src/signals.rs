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

/// Like [`wait_for_termination`], and returns on SIGHUP too, unless `nohup` has had it ignored.
pub async fn wait_for_interruption() -> io::Result<()> {
    if is_hangup_ignored() {
        return wait_for_termination().await;
    }
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::select! {
        result = wait_for_termination() => result,
        _ = hangup.recv() => Ok(()),
    }
}

fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|text| u128::from_str_radix(text.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (SignalKind::hangup().as_raw_value() - 1) & 1 == 1)
}
