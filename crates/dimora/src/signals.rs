//! The signals that ask a command to end.

use std::io;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};

use crate::exit::ExitStatus;

const FORCED_EXIT_DELAY: Duration = Duration::from_secs(10);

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

/// Ends the process with `status` if it outlasts an interruption by `FORCED_EXIT_DELAY`, as it does
/// while a write to a full pipe or a stopped terminal blocks the main thread.
pub fn force_exit_after_interruption(status: ExitStatus) -> io::Result<()> {
    std::thread::Builder::new().spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_io()
            .build();
        if (runtime.and_then(|runtime| runtime.block_on(wait_for_interruption()))).is_ok() {
            std::thread::sleep(FORCED_EXIT_DELAY);
            std::process::exit(status as i32);
        }
    })?;
    Ok(())
}

fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|text| u128::from_str_radix(text.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (SignalKind::hangup().as_raw_value() - 1) & 1 == 1)
}
