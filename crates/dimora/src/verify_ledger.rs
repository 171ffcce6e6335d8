//! `dimora verify ledger`: replays a data directory or a backup offline.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result};
use clap::Args;
use dimora_storage::{
    Completeness, Disk, FileDisk, LedgerReport, StorageError, VerifyError, VerifyOptions,
    verify_ledger,
};
use indicatif::ProgressBar;
use serde_json::{Value, json};

use crate::exit::{CommandResult, ExitStatus};
use crate::options::ClusterOptions;
use crate::output::Output;
use crate::scratch::ScratchDirectory;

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
        dimora_node::raise_open_file_limit();
        let scratch = ScratchDirectory::create(self.scratch_dir.as_deref())?;
        let options = VerifyOptions {
            archive: self.archive.as_deref().map(open_source).transpose()?,
            scratch_directory: Some(scratch.path().to_owned()),
            ..VerifyOptions::default()
        };
        let (cluster, source) = (self.cluster.load()?, open_source(&self.data_dir)?);
        let progress = create_progress_bar("blocks verified")?;
        let result = verify_ledger(source, &cluster, options, |_, _| progress.inc(1));
        progress.finish_and_clear();
        let report = match result {
            Ok(report) => report,
            Err(error) => return report_failure("verify", &self.data_dir, error, output),
        };
        output.print(&build_json(&report), format_report(&report)?)?;
        Ok(ExitStatus::Success)
    }
}

pub fn open_source(path: &Path) -> Result<Arc<dyn Disk>> {
    let disk = FileDisk::open_read_only(path);
    Ok(Arc::new(disk.with_context(|| {
        format!("cannot open directory {}", path.display())
    })?))
}

pub fn create_progress_bar(message: &'static str) -> Result<ProgressBar> {
    let style = indicatif::ProgressStyle::with_template("{human_pos} {msg} ({elapsed})")?;
    Ok(ProgressBar::no_length()
        .with_message(message)
        .with_style(style))
}

/// Returns an error, with [`ExitStatus::Rejected`] if the ledger in `path` is at fault.
pub fn report_failure(
    action: &str,
    path: &Path,
    error: VerifyError,
    output: Output,
) -> CommandResult {
    if output.is_json {
        let report = json!({ "is_valid": false, "error": error.to_string() });
        output.print(&report, "")?;
    }
    Err(build_failure(action, path, &error))
}

pub fn build_failure(action: &str, path: &Path, error: &VerifyError) -> anyhow::Error {
    let status = match error {
        VerifyError::NoLog
        | VerifyError::Storage(
            StorageError::UnknownVersion { .. }
            | StorageError::NonEmptyTarget(_)
            | StorageError::LostVotes
            | StorageError::OutdatedBackup(_)
            | StorageError::UnarchivedSegments(_)
            | StorageError::NoSpace { .. }
            | StorageError::Cancelled,
        ) => ExitStatus::BadInput,
        VerifyError::Storage(cause @ StorageError::Io { .. }) if !cause.is_damage() => {
            ExitStatus::BadInput
        }
        _ => ExitStatus::Rejected,
    };
    let hint = match error {
        VerifyError::Chain { .. } | VerifyError::Certificate(_) => {
            "; if a node's key has been replaced, run `dimora cluster update`"
        }
        _ => "",
    };
    status.into_error(format!(
        "cannot {action} the ledger in {}: {error}{hint}",
        path.display()
    ))
}

pub fn describe_completeness(completeness: Completeness) -> &'static str {
    match completeness {
        Completeness::NotABackup => "",
        Completeness::Complete => "\nThe backup is complete.",
        Completeness::Unknown => {
            "\nThe backup has no manifest, so its completeness is unknown: later blocks may be missing."
        }
    }
}

/// Blocks without a certificate count only in the fields whose names start with `uncertified`.
fn build_json(report: &LedgerReport) -> Value {
    let header = report.certified_header;
    json!({
        "is_valid": header.is_some() || report.last_height == 0,
        "first_height": report.first_height,
        "last_height": report.certified_height,
        "certified_height": report.certified_height,
        "request_count": report.certified_request_count,
        "transfer_count": report.certified_transfer_count,
        "chain_hash": header.map(|header| header.chain_hash).unwrap_or_default(),
        "state_hash": report.state_hash.and(header).map(|header| header.state_hash),
        "earlier_ranges": (report.earlier_ranges.iter())
            .map(|range| [range.start(), range.end()])
            .collect::<Vec<_>>(),
        "uncertified_block_count": report.uncertified_block_count,
        "uncertified_transfer_count": report.transfer_count - report.certified_transfer_count,
        "rolled_back_block_count": report.rolled_back_block_count,
        "is_checkpoint_unconfirmed": report.is_checkpoint_unconfirmed,
        "completeness": report.completeness,
        "torn_tail_bytes": report.torn_tail_bytes,
    })
}

fn format_report(report: &LedgerReport) -> Result<String> {
    let mut text = match report.certified_header {
        Some(header) => format!(
            "Valid ledger: blocks {} to {}, which a certificate covers\n\
             {} requests with {} transfers\nChain hash: {}\nState hash: {}",
            report.first_height,
            header.height,
            report.certified_request_count,
            report.certified_transfer_count,
            header.chain_hash,
            header.state_hash
        ),
        None => "No block has a certificate under unrevoked keys.".to_owned(),
    };
    if report.uncertified_block_count > 0 {
        write!(
            text,
            "\nNot proved: blocks {} to {}, with {} transfers, which no such certificate covers. A \
             restore cuts them.",
            report.last_height + 1 - report.uncertified_block_count,
            report.last_height,
            report.transfer_count - report.certified_transfer_count
        )?;
    }
    if report.rolled_back_block_count > 0 {
        write!(
            text,
            "\nBlocks {} to {} were rolled back by a resumption, and a restore cuts them. They and the \
             account history were not checked.",
            report.last_height + 1,
            report.last_height + report.rolled_back_block_count
        )?;
    }
    if report.first_height > 1 {
        text.push_str(
            "\nNot replayed, because the log does not start at block 1: outcomes, unique ids, \
             evidence and history without a running hash were not checked. If the node has an \
             archive directory, pass --archive.",
        );
    }
    for range in &report.earlier_ranges {
        write!(
            text,
            "\nBefore a gap from a snapshot: blocks {} to {}, with a valid chain and valid signatures.",
            range.start(),
            range.end()
        )?;
    }
    if report.is_checkpoint_unconfirmed {
        text.push_str(
            "\nNot proved: the checkpoint's accounts and id window, which no such certificate \
             covers. A restore needs a certificate from the running nodes.",
        );
    }
    text.push_str(describe_completeness(report.completeness));
    if report.torn_tail_bytes > 0 {
        write!(
            text,
            "\nIgnored an unfinished write of {} bytes.",
            report.torn_tail_bytes
        )?;
    }
    Ok(text)
}
