//! Results go to standard output, as text or as JSON. Everything else goes to standard error.

use std::fmt::Display;
use std::io::{self, Write as _};

pub use dimora_gateway::time::format_time;
use dimora_types::{BankId, ClusterFile, Directory, NodeId};
use serde::Serialize;

/// The reader of standard output has gone, as after `| head`.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct BrokenPipe;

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
    print_text(format_args!("{text}\n"))
}

pub fn print_text(text: impl Display) -> anyhow::Result<()> {
    match write!(io::stdout().lock(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(BrokenPipe.into()),
        result => Ok(result?),
    }
}

pub fn print_diagnostic(text: impl Display) {
    // There is no other stream on which to report a failure of standard error.
    let _ = writeln!(io::stderr().lock(), "{text}");
}

/// Returns the bank's name in the cluster file, or else `#` and its id.
pub fn format_bank(cluster: &ClusterFile, bank: BankId) -> String {
    get_bank_name(cluster.directory(), bank)
}

/// A rejected transfer can name a bank that does not exist.
pub fn get_bank_name(directory: &Directory, bank: BankId) -> String {
    (directory.get_bank(bank)).map_or_else(|| format!("#{bank}"), |bank| bank.name.to_string())
}

/// Returns the indexes, separated by commas.
pub fn format_nodes(nodes: &[NodeId]) -> String {
    let indexes: Vec<_> = nodes.iter().map(ToString::to_string).collect();
    indexes.join(", ")
}
