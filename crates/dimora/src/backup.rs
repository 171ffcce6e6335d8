//! `dimora backup`: copies a node's ledger out of and into a data directory.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::{Args, Subcommand};
use dimora_client::{Client, ClientConfig, ClusterContext, read_wall_clock};
use dimora_node::raise_open_file_limit;
use dimora_storage::{
    BackupOptions, BackupScope, Disk, Divergence, FileDisk, RestoreReport, create_backup,
    record_backup_time, restore_backup,
};
use dimora_types::{BlockCertificate, ClusterFile, Height, Timestamp};
use tokio::runtime::Handle;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::{ClusterOptions, UNPROVEN_ADVICE};
use crate::output::{Output, print_diagnostic};
use crate::signals::wait_for_termination;
use crate::verify_ledger::{
    create_progress_bar, describe_completeness, open_source, report_failure,
};

pub const CREATE_EXAMPLE: &str = "\
Example:
  dimora backup create demo/node-0/data backup-1 --cluster demo/cluster.toml
  dimora verify ledger backup-1 --cluster demo/cluster.toml";

/// The longest wait for the nodes, each time that a command asks them.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);

const CERTIFICATE_ATTEMPT_COUNT: usize = 10;
const CERTIFICATE_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub enum Command {
    /// Copy a node's ledger, also while the node runs
    #[command(after_help = CREATE_EXAMPLE)]
    Create(CreateOptions),
    /// Build a data directory from the certified blocks of a backup
    #[command(after_help = "\
Example:
  dimora backup restore backup-1 demo/node-0/data --cluster demo/cluster.toml")]
    Restore(RestoreOptions),
}

#[derive(Args)]
pub struct CreateOptions {
    /// The node's data directory
    data_dir: PathBuf,
    /// A new or empty directory, or an earlier backup, to which only what is new is copied
    backup_dir: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The node's archive directory, whose segments are copied too
    #[arg(long, value_name = "DIR")]
    archive: Option<PathBuf>,
    /// Copy only the state and the newest blocks: enough for a node to join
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
    /// Execute from the checkpoint and skip the banks' signatures. The certificate is still checked
    #[arg(long)]
    skip_verification: bool,
    /// The data directory on which the node last voted: carry over its votes and its later blocks
    #[arg(long, value_name = "DIR")]
    previous: Option<PathBuf>,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        raise_open_file_limit();
        match self {
            Self::Create(options) => options.run(output).await,
            Self::Restore(options) => options.run(output).await,
        }
    }
}

impl CreateOptions {
    /// A backup inside the data directory would be deleted with it after a restore.
    fn check_target(&self) -> Result<()> {
        let source = self.data_dir.canonicalize()?;
        let target = std::path::absolute(&self.backup_dir)?;
        let parent = target
            .ancestors()
            .skip(1)
            .find_map(|it| it.canonicalize().ok());
        ensure!(
            !parent.is_some_and(|parent| parent.starts_with(&source)),
            "{} is inside the data directory {}: choose another disk",
            self.backup_dir.display(),
            self.data_dir.display()
        );
        Ok(())
    }

    async fn run(self, output: Output) -> CommandResult {
        let (cluster, source) = (self.cluster.load()?, open_source(&self.data_dir)?);
        self.check_target()?;
        let mut options = BackupOptions {
            archive: self.archive.as_deref().map(open_source).transpose()?,
            ..BackupOptions::default()
        };
        if self.snapshot {
            options.scope = BackupScope::Snapshot;
        }
        options.fetch_certificate = Arc::new(create_certificate_source(&self.cluster)?);
        let (start_time, job_cluster) = (read_wall_clock(), cluster.clone());
        let job = move |target, is_cancelled| {
            options.is_cancelled = is_cancelled;
            create_backup(source, target, &job_cluster, &options)
        };
        let (data_dir, backup_dir) = (self.data_dir.display(), self.backup_dir.display());
        let report = (write_directory(&self.backup_dir, job).await?)
            .with_context(|| format!("cannot copy {data_dir} to {backup_dir}"))?;
        if report.earlier_block_count > 0 {
            print_diagnostic(format_args!(
                "warning: the backup has only {} of blocks 1 to {}, because a snapshot has left a gap \
                 in the node's log",
                report.earlier_block_count,
                report.first_height - 1
            ));
        } else if !self.snapshot && report.first_height > 1 {
            print_diagnostic(format_args!(
                "warning: the backup lacks blocks 1 to {}; if the node has an archive directory, \
                 pass --archive",
                report.first_height - 1
            ));
        }
        if report.certified_height < report.last_height {
            print_diagnostic(format_args!(
                "warning: blocks {} to {} have no certificate yet, so a restore cuts them",
                report.certified_height + 1,
                report.last_height
            ));
        }
        if report.is_history_incomplete {
            print_diagnostic(format_args!(
                "warning: the node's account history is damaged or incomplete, so the backup lacks \
                 entries of its own blocks"
            ));
        }
        if let Some(height) = report.omitted_height.filter(|_| !self.snapshot) {
            print_diagnostic(format_args!(
                "warning: the backup lacks the node's blocks up to {height}, because one of \
                 their segments is damaged and a snapshot has left a gap between those and block {}",
                report.first_height
            ));
        }
        // Only the node's whole record of payments may silence the alert on old backups.
        if !self.snapshot
            && !report.lacks_archived_blocks
            && report.omitted_height.is_none()
            && let Err(error) = record_time(&self.data_dir, &cluster, start_time)
        {
            print_diagnostic(format_args!(
                "warning: the node cannot report the age of this backup: {error}"
            ));
        }
        let text = format!(
            "Copied {} bytes to {backup_dir}, and kept {} from the earlier backup: blocks {} to {} \
             in {} log segments, and the checkpoint at block {}",
            report.copied_bytes,
            report.reused_bytes,
            report.first_height,
            report.last_height,
            report.segment_count,
            report.checkpoint_height,
        );
        output.print(&report, text)?;
        Ok(ExitStatus::Success)
    }
}

fn record_time(data_directory: &Path, cluster: &ClusterFile, time: Timestamp) -> Result<()> {
    let disk = Arc::new(FileDisk::open(data_directory)?);
    Ok(record_backup_time(disk, cluster, time)?)
}

fn create_observer(context: Arc<ClusterContext>) -> Client {
    let config = ClientConfig {
        timeout: NODE_TIMEOUT,
        ..ClientConfig::default()
    };
    Client::new_observer(context, config)
}

/// Returns a blocking function that asks the nodes for a certificate. It connects to them only when it
/// is called, and asks again while they may still be executing the block.
fn create_certificate_source(
    cluster: &ClusterOptions,
) -> Result<impl Fn(Height) -> Option<BlockCertificate> + use<>> {
    let (context, runtime) = (cluster.create_context()?, Handle::current());
    Ok(move |height| {
        let fetch = async {
            let client = create_observer(context.clone());
            for _ in 0..CERTIFICATE_ATTEMPT_COUNT {
                if let Ok(certificate) = client.fetch_certificate(height).await {
                    return Some(certificate);
                }
                tokio::time::sleep(CERTIFICATE_RETRY_DELAY).await;
            }
            None
        };
        runtime.block_on(async { tokio::time::timeout(NODE_TIMEOUT, fetch).await.ok()? })
    })
}

impl RestoreOptions {
    async fn run(self, output: Output) -> CommandResult {
        let client = create_observer(self.cluster.create_context()?);
        // A file that lacks a revocation would count certificates under the stolen key.
        if let Err(error) = client.update_cluster().await {
            print_diagnostic(format_args!(
                "warning: the nodes cannot confirm that the cluster file is current, so the restore \
                 trusts every node key that the file has not revoked: {error}"
            ));
        }
        client.check_comparison()?;
        if let Some(last) = client.cluster().unproven_updates().last()
            && let Err(error) = client.wait_for_update(last.command.sequence).await
        {
            print_diagnostic(format_args!(
                "warning: the cluster file has updates without receipts, which do not count; \
                 {UNPROVEN_ADVICE}: {error}"
            ));
        }
        let (source, cluster) = (open_source(&self.backup_dir)?, client.cluster());
        let previous = self.previous.as_deref().map(lock_source).transpose()?;
        let (runtime, progress) = (Handle::current(), create_progress_bar("blocks restored")?);
        let job = move |target, is_cancelled| {
            let fetch_certificate = |height| {
                let result = runtime.block_on(client.fetch_certificate(height));
                let warn = |error: &_| {
                    print_diagnostic(format_args!("no certificate for block {height}: {error}"));
                };
                result.inspect_err(warn).ok()
            };
            let options = dimora_storage::RestoreOptions {
                checks_every_block: !self.skip_verification,
                fetch_certificate: &fetch_certificate,
                report_height: &|height| progress.set_position(height),
                previous,
                is_cancelled,
                ..Default::default()
            };
            let result = restore_backup(source, target, &cluster, &options);
            progress.finish_and_clear();
            result
        };
        let report = match write_directory(&self.data_dir, job).await? {
            Ok(report) => report,
            Err(error) => return report_failure("restore", &self.backup_dir, error, output),
        };
        output.print(&report, format_restore(&report, &self.data_dir)?)?;
        Ok(ExitStatus::Success)
    }
}

/// Fails while a node runs on `path`, since its journal would be outdated at once.
fn lock_source(path: &Path) -> Result<Arc<dyn Disk>> {
    open_source(path)?;
    let disk = FileDisk::open_exclusive(path)
        .with_context(|| format!("cannot open directory {}", path.display()))?;
    Ok(Arc::new(disk))
}

/// Runs `job` on the locked directory `path`, with a flag that SIGINT and SIGTERM set. If the job
/// fails, a directory that was created for it is removed.
async fn write_directory<T: Send + 'static, E: Send + 'static>(
    path: &Path,
    job: impl FnOnce(Arc<dyn Disk>, Arc<AtomicBool>) -> Result<T, E> + Send + 'static,
) -> Result<Result<T, E>> {
    let (is_new, is_cancelled) = (!path.exists(), Arc::new(AtomicBool::new(false)));
    let job_flag = is_cancelled.clone();
    let signal_task = tokio::spawn(async move {
        is_cancelled.store(wait_for_termination().await.is_ok(), Ordering::Relaxed);
    });
    let disk = FileDisk::open_exclusive(path)
        .with_context(|| format!("cannot open directory {}", path.display()))?;
    let result = tokio::task::spawn_blocking(move || job(Arc::new(disk), job_flag)).await?;
    signal_task.abort();
    if result.is_err() && is_new {
        // The job's error matters more, and only an empty directory is removed.
        let _ = std::fs::remove_dir(path);
    }
    Ok(result)
}

fn format_restore(report: &RestoreReport, target: &Path) -> Result<String> {
    let RestoreReport {
        first_height,
        last_height,
        ..
    } = report;
    let mut text = match (last_height, report.is_certificate_from_peers) {
        (0, _) => "Restored no block".to_owned(),
        (_, true) => {
            format!("Restored blocks {first_height} to {last_height}, certified by the nodes,")
        }
        (_, false) => format!("Restored the certified blocks {first_height} to {last_height}"),
    };
    write!(text, " to {}", target.display())?;
    if report.cut_block_count > 0 {
        write!(
            text,
            "\nCut blocks {} to {}, which no certificate under the cluster file's unrevoked keys \
             covers. They stay in the backup, and the node fetches the genuine ones from its peers.",
            last_height + 1,
            last_height + report.cut_block_count
        )?;
    }
    if report.earlier_block_count > 0 {
        write!(
            text,
            "\nRestored {} older blocks, which precede a gap from a snapshot.",
            report.earlier_block_count
        )?;
    }
    if report.omitted_block_count > 0 {
        write!(
            text,
            "\nOmitted {} blocks before a gap from a snapshot, which are damaged or have no certificate. They stay in the backup.",
            report.omitted_block_count
        )?;
    }
    if let Some(count) = report.carried_block_count {
        write!(
            text,
            "\nCarried over the votes and {count} later blocks. Never start the node on the previous \
             directory again."
        )?;
    }
    if let Some(divergence) = &report.divergence {
        text.push_str(&format_divergence(divergence)?);
    }
    if report.checkpoint_height > 0 {
        write!(
            text,
            "\nEvidence and outcomes up to block {}, and history that no running hash proves, were not taken. \
             The node rebuilds them from block 1, or fetches them from f+1 peers.",
            report.checkpoint_height
        )?;
    }
    if report.forged_history_count > 0 {
        write!(
            text,
            "\nRefused the history of {} accounts, which contradicts the state hash.",
            report.forged_history_count
        )?;
    }
    text.push_str(describe_completeness(report.completeness));
    Ok(text)
}

fn format_divergence(divergence: &Divergence) -> Result<String> {
    let mut text = format!(
        "\nThe previous directory {} executed block {} with another result. Keep it.",
        if divergence.void_results.is_empty() {
            "may have"
        } else {
            "has"
        },
        divergence.height
    );
    for (results, advice) in [
        (
            &divergence.void_results,
            "Tell each payer below that a receipt with the previous result is void.",
        ),
        (
            &divergence.uncompared_results,
            "The results below could not be compared, and most are valid. Each payer must check its statement at that block before it pays again.",
        ),
    ] {
        if !results.is_empty() {
            write!(text, "\n{advice}")?;
        }
        for result in results {
            write!(
                text,
                "\n  block {}, bank {}, transfer {}: {} in the previous directory",
                result.height, result.payer, result.id, result.signed_result,
            )?;
            text.extend(
                result
                    .ledger_result
                    .map(|it| format!(", and {it} in the ledger")),
            );
        }
    }
    if !divergence.is_complete {
        text.push_str(
            "\nThat directory is damaged, so other results from that block on may differ too.",
        );
    }
    Ok(text)
}
