//! `dimora backup`: copies a node's ledger out of and into a data directory.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use dimora_storage::{BackupReport, BackupScope, FileDisk, VerifyOptions, copy_store};
use dimora_types::ClusterFile;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::ClusterOptions;
use crate::output::{Output, print_diagnostic};
use crate::verify_ledger::{open_source, verify_directory};

pub const CREATE_EXAMPLE: &str = "\
Example:
  dimora backup create demo/node-0/data backup-1 --cluster demo/cluster.toml
  dimora verify ledger backup-1 --cluster demo/cluster.toml";

#[derive(Subcommand)]
pub enum Command {
    /// Copy a node's ledger, also while the node runs
    #[command(after_help = CREATE_EXAMPLE)]
    Create(CreateOptions),
    /// Verify a backup and copy it into an empty data directory
    #[command(after_help = "\
Example:
  dimora backup restore backup-1 demo/node-0/data --cluster demo/cluster.toml")]
    Restore(RestoreOptions),
}

#[derive(Args)]
pub struct CreateOptions {
    /// The node's data directory
    data_dir: PathBuf,
    /// A new or empty directory
    backup_dir: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The node's archive directory, whose segments are copied too
    #[arg(long, value_name = "DIR")]
    archive: Option<PathBuf>,
    /// Copy only the state, its indexes and the newest blocks: enough for a node to join
    #[arg(long)]
    snapshot: bool,
}

#[derive(Args)]
pub struct RestoreOptions {
    /// A directory from `backup create`
    backup_dir: PathBuf,
    /// The new or empty data directory of a stopped node
    data_dir: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// Do not verify the backup, because `verify ledger` has already
    #[arg(long)]
    skip_verification: bool,
}

impl Command {
    pub fn run(self, output: Output) -> CommandResult {
        let (report, target) = match self {
            Self::Create(options) => {
                let scope = if options.snapshot {
                    BackupScope::Snapshot
                } else {
                    BackupScope::Full
                };
                let (cluster, archive) = (options.cluster.load()?, options.archive.as_deref());
                let (source, target) = (&options.data_dir, options.backup_dir);
                let report = copy_directory(source, archive, &target, &cluster, scope)?;
                if scope == BackupScope::Full && report.first_height > 1 {
                    print_diagnostic(format_args!(
                        "warning: the backup lacks blocks 1 to {}; if the node has an archive \
                         directory, pass --archive",
                        report.first_height - 1
                    ));
                }
                (report, target)
            }
            Self::Restore(options) => {
                let (cluster, source, target) = (
                    options.cluster.load()?,
                    &options.backup_dir,
                    options.data_dir,
                );
                if !options.skip_verification {
                    verify_directory(source, &cluster, VerifyOptions::default(), output)?;
                }
                (
                    copy_directory(source, None, &target, &cluster, BackupScope::Full)?,
                    target,
                )
            }
        };
        let BackupReport {
            first_height,
            checkpoint_height,
            segment_count,
            copied_bytes,
        } = report;
        let text = format!(
            "Copied {copied_bytes} bytes to {}: {segment_count} log segments from block \
             {first_height}, and the checkpoint at block {checkpoint_height}",
            target.display()
        );
        output.print(&report, text)?;
        Ok(ExitStatus::Success)
    }
}

fn copy_directory(
    source: &Path,
    archive: Option<&Path>,
    target: &Path,
    cluster: &ClusterFile,
    scope: BackupScope,
) -> Result<BackupReport> {
    let (source_disk, archive) = (open_source(source)?, archive.map(open_source).transpose()?);
    let target_disk = FileDisk::open_exclusive(target)
        .with_context(|| format!("cannot open directory {}", target.display()))?;
    copy_store(source_disk, archive, Arc::new(target_disk), cluster, scope)
        .with_context(|| format!("cannot copy {} to {}", source.display(), target.display()))
}
