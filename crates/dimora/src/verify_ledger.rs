//! `dimora verify ledger`: replays a data directory or a backup offline.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result};
use clap::Args;
use dimora_storage::{
    Disk, FileDisk, LedgerReport, StorageError, VerifyError, VerifyOptions, verify_ledger,
};
use dimora_types::ClusterFile;
use indicatif::ProgressBar;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::ClusterOptions;
use crate::output::Output;

/// Replay a data directory and check signatures, the hash chain, certificates, conservation of
/// money and unique ids
#[derive(Args)]
#[command(after_help = "\
Example:
  dimora verify ledger demo/node-0/data --cluster demo/cluster.toml")]
pub struct Command {
    /// A node's data directory, or a backup. The node may be running
    data_dir: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The node's archive directory
    #[arg(long, value_name = "DIR")]
    archive: Option<PathBuf>,
    /// Where to keep the replay's temporary indexes, about 100 bytes per transfer
    #[arg(long, value_name = "DIR")]
    scratch_dir: Option<PathBuf>,
}

impl Command {
    pub fn run(self, output: Output) -> CommandResult {
        let options = VerifyOptions {
            archive: self.archive.as_deref().map(open_source).transpose()?,
            scratch_directory: self.scratch_dir,
            ..VerifyOptions::default()
        };
        let report = verify_directory(&self.data_dir, &self.cluster.load()?, options, output)?;
        let mut value = serde_json::to_value(&report)?;
        value["is_valid"] = true.into();
        output.print(&value, format_report(&report)?)?;
        Ok(ExitStatus::Success)
    }
}

pub fn open_source(path: &Path) -> Result<Arc<dyn Disk>> {
    let disk = FileDisk::open_read_only(path);
    Ok(Arc::new(disk.with_context(|| {
        format!("cannot open directory {}", path.display())
    })?))
}

/// An invalid ledger is an error with [`ExitStatus::Rejected`].
pub fn verify_directory(
    path: &Path,
    cluster: &ClusterFile,
    options: VerifyOptions,
    output: Output,
) -> Result<LedgerReport> {
    let progress = ProgressBar::no_length().with_message("blocks verified");
    progress.set_style(indicatif::ProgressStyle::with_template(
        "{human_pos} {msg} ({elapsed})",
    )?);
    let result = verify_ledger(open_source(path)?, cluster, options, |_, _| progress.inc(1));
    progress.finish_and_clear();
    let error = match result {
        Ok(report) => return Ok(report),
        Err(error) => error,
    };
    let status = match &error {
        VerifyError::NoLog | VerifyError::Storage(StorageError::UnknownVersion { .. }) => {
            ExitStatus::BadInput
        }
        VerifyError::Storage(cause @ StorageError::Io { .. }) if !cause.is_damage() => {
            ExitStatus::BadInput
        }
        _ => ExitStatus::Rejected,
    };
    if output.is_json {
        output.print(
            &json!({ "is_valid": false, "error": error.to_string() }),
            "",
        )?;
    }
    let hint = match error {
        VerifyError::Chain { .. } | VerifyError::Certificate(_) => {
            "; if a node's key has been replaced, check that --cluster is the updated file"
        }
        _ => "",
    };
    Err(status.into_error(format!(
        "cannot verify the ledger in {}: {error}{hint}",
        path.display()
    )))
}

fn format_report(report: &LedgerReport) -> Result<String> {
    let LedgerReport {
        first_height,
        last_height,
        certified_height,
        ..
    } = report;
    let mut text = format!(
        "Valid ledger: blocks {first_height} to {last_height}, certified up to {certified_height}\n\
         {} requests with {} transfers\nChain hash: {}",
        report.request_count, report.transfer_count, report.chain_hash
    );
    match report.state_hash {
        Some(state_hash) => write!(text, "\nState hash: {state_hash}")?,
        None if *first_height > 1 => text.push_str(
            "\nNot replayed, because the log does not start at block 1: outcomes and unique ids \
             were not checked. If the node has an archive directory, pass --archive.",
        ),
        None => {}
    }
    if report.is_checkpoint_unconfirmed {
        text.push_str(
            "\nThe log has no certificate for the checkpoint's block, so its accounts and id window \
             were not confirmed. A node that starts on a wrong checkpoint halts at its first block.",
        );
    }
    if report.torn_tail_bytes > 0 {
        write!(
            text,
            "\nIgnored an unfinished write of {} bytes.",
            report.torn_tail_bytes
        )?;
    }
    Ok(text)
}
