//! Results go to standard output, as text or as JSON. Everything else goes to standard error.

use std::fmt::Display;
use std::io::{self, Write as _};
use std::time::{Duration, SystemTime};

use dimora_types::{BankId, ClusterFile, Timestamp};
use serde::Serialize;

/// The exit code of a process that SIGPIPE ends.
const BROKEN_PIPE_EXIT_CODE: i32 = 141;

#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or prints `text`.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        if self.is_json {
            print_line(serde_json::to_string(value)?)
        } else {
            print_line(text)
        }
    }
}

/// Unlike `println!`, it does not panic when the reader has gone, as after `| head`.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    match writeln!(io::stdout().lock(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
            std::process::exit(BROKEN_PIPE_EXIT_CODE)
        }
        result => Ok(result?),
    }
}

pub fn print_diagnostic(text: impl Display) {
    // There is no other stream on which to report a failure of standard error.
    let _ = writeln!(io::stderr().lock(), "{text}");
}

/// Returns RFC 3339 in UTC, with milliseconds.
pub fn format_time(time: Timestamp) -> String {
    /// The end of the year 9999, which is the limit of RFC 3339.
    const MAX_TIME_MS: u64 = 253_402_300_799_999;
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(time.0.min(MAX_TIME_MS));
    humantime::format_rfc3339_millis(time).to_string()
}

/// Returns the bank's name in the cluster file, or else `#` and its id.
pub fn format_bank(cluster: &ClusterFile, bank: BankId) -> String {
    let name = cluster
        .directory()
        .get_bank(bank)
        .map(|bank| bank.name.to_string());
    name.unwrap_or_else(|| format!("#{bank}"))
}
