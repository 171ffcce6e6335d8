//! The signals that ask a command to end.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use tokio::net::unix::pipe::Sender;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::exit::ExitStatus;

const FORCED_EXIT_DELAY: Duration = Duration::from_secs(10);
/// A stream that accepts no output for this long is blocked.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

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

/// A write to a full pipe or a stopped terminal blocks the main thread. So after an interruption,
/// this ends the process with `status` once standard error is blocked, or after `FORCED_EXIT_DELAY`.
pub fn force_exit_after_interruption(status: ExitStatus) -> io::Result<()> {
    std::thread::Builder::new().spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        let wait_for_exit = async {
            wait_for_interruption().await?;
            let _ = timeout(FORCED_EXIT_DELAY, wait_until_blocked(&io::stderr())).await;
            Ok(())
        };
        if (runtime.and_then(|runtime| runtime.block_on(wait_for_exit))).is_ok() {
            std::process::exit(status as i32);
        }
    })?;
    Ok(())
}

async fn wait_until_blocked(stream: &impl AsFd) {
    // The sender only polls, so the stream may be a terminal and stays in blocking mode. Readiness
    // is edge-triggered, so each check registers it anew.
    while let Ok(sender) =
        (stream.as_fd().try_clone_to_owned()).and_then(Sender::from_owned_fd_unchecked)
    {
        if timeout(WRITE_TIMEOUT, sender.writable()).await.is_err() {
            return;
        }
        sleep(WRITE_TIMEOUT / 10).await;
    }
    // A regular file cannot be registered, and never waits for a reader.
    std::future::pending().await
}

fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|text| u128::from_str_radix(text.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (SignalKind::hangup().as_raw_value() - 1) & 1 == 1)
}

#[cfg(test)]
mod tests {
    use std::io::Write as _;

    use super::*;

    #[tokio::test]
    async fn only_a_full_pipe_is_blocked() {
        let (_reader, writer) = io::pipe().unwrap();
        let file = tempfile::tempfile().unwrap();
        let (pipe_result, file_result) = tokio::join!(
            timeout(2 * WRITE_TIMEOUT, wait_until_blocked(&writer)),
            timeout(2 * WRITE_TIMEOUT, wait_until_blocked(&file)),
        );
        assert!(pipe_result.is_err() && file_result.is_err());

        let mut other_writer = writer.try_clone().unwrap();
        std::thread::spawn(move || while other_writer.write_all(&[0; 4096]).is_ok() {});
        let result = timeout(Duration::from_secs(60), wait_until_blocked(&writer)).await;
        assert!(result.is_ok());
    }
}
