//! The steps of a node's owner: `dimora resume export` and `dimora resume install`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_node::{NodeFile, load_updates};
use dimora_resume::{DiskReport, Pool, ResumeError, install_era};
use dimora_storage::{Disk, FileDisk, InstalledEra, StoreOptions, SurvivingCopy};
use dimora_types::{
    ClusterFile, Digest, Height, NodeId, ReplySignature, SecretKey, SignedCommand, parse_toml,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::plan::add_source;
use crate::admin::command_file::read_command_file;
use crate::exit::ExitStatus;
use crate::files::{
    OutputFile, create_private_directory, get_parent_directory, read_cluster_file, read_key_file,
    read_text_file,
};
use crate::output::{Output, print_diagnostic};

const CONFIRMATION_FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Confirmation {
    format_version: u32,
    era_id: Digest,
    reply: ReplySignature,
}

#[derive(Args)]
pub struct ExportOptions {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The file for the report, which holds payments in clear
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Args)]
pub struct InstallOptions {
    /// The record, with the operators' signatures
    record: PathBuf,
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory that `resume plan` has written, or other sources with the same blocks; repeatable
    #[arg(long, value_name = "PATH", required = true)]
    base: Vec<PathBuf>,
    /// The file for the node's confirmation
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// A node's files, with its data directory locked. Its key need not be in the cluster file yet.
pub struct StoppedNode {
    cluster: ClusterFile,
    key: SecretKey,
    pub data_directory: PathBuf,
    disk: Arc<dyn Disk>,
}

impl StoppedNode {
    pub fn open(config_path: &Path) -> Result<Self> {
        let file = parse_toml::<NodeFile>(&read_text_file(config_path, "configuration file")?);
        let file =
            file.with_context(|| format!("invalid configuration file {}", config_path.display()))?;
        let parent = get_parent_directory(config_path);
        let mut cluster = read_cluster_file(&parent.join(file.cluster_file))?;
        if let Some(digest) = &file.accept_updates {
            cluster = cluster.accept_updates(digest)?;
        }
        let key = read_key_file(&parent.join(file.key_file))?;
        let data_directory = parent.join(file.data_directory);
        let disk = FileDisk::open_exclusive(&data_directory).with_context(|| {
            format!(
                "cannot lock {}, whose node must be stopped",
                data_directory.display()
            )
        })?;
        Ok(Self {
            // The file may still list operators that the node knows to be removed.
            cluster: load_updates(&cluster, &data_directory),
            key,
            data_directory,
            disk: Arc::new(disk),
        })
    }

    /// Returns the number of the last record that the node has installed, unless that is unreadable.
    pub fn read_era(&self) -> Option<u32> {
        Some(
            InstalledEra::read(self.disk.clone(), &self.cluster)
                .ok()?
                .number,
        )
    }

    pub fn read_report(&self) -> Result<(NodeId, DiskReport)> {
        let committee = self.cluster.committee();
        let node = committee.find_node(&self.key.public_key()).context("the cluster file does not list the node's key, so give the operators the data directory instead of a report")?;
        let report = DiskReport::read(
            &SurvivingCopy::open(self.disk.clone(), &self.cluster)?,
            committee,
        );
        Ok((node, report))
    }

    /// Returns the report's last certified height.
    fn export_report(&self, path: &Path) -> Result<Height> {
        let (node, report) = self.read_report()?;
        let height = report.get_certified_height();
        OutputFile::create_private(path)?.commit(&report.export(node, &self.key, &self.cluster))?;
        Ok(height)
    }

    /// If `may_replace_directory`, a directory that is damaged or beyond the base is moved aside and filled anew.
    pub fn install(
        &self,
        command: &SignedCommand,
        pool: &Pool,
        may_replace_directory: bool,
    ) -> Result<ReplySignature> {
        let install = || {
            install_era(
                pool,
                command,
                self.disk.clone(),
                &self.key,
                &StoreOptions::default(),
            )
        };
        match install() {
            Err(error) if may_replace_directory && error.is_caused_by_directory() => {
                let directory = self
                    .data_directory
                    .join(format!("rolled-back-{}", command.sequence));
                create_private_directory(&directory)?;
                for name in self.disk.list_files()? {
                    fs::rename(self.data_directory.join(&name), directory.join(&name))?;
                }
                print_diagnostic(format_args!(
                    "warning: {error}; the node's files are now in {}",
                    directory.display()
                ));
                Ok(install()?)
            }
            result => Ok(result?),
        }
    }
}

impl ExportOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let height = StoppedNode::open(&self.config)?.export_report(&self.out)?;
        let text = format!(
            "Wrote {}. The node's last certified block is {height}.",
            self.out.display()
        );
        output.print(&json!({ "certified_height": height }), text)
    }
}

impl InstallOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let node = StoppedNode::open(&self.config)?;
        let command = read_command_file(&self.record, &node.cluster)?;
        let (file, era_id) = (
            OutputFile::create_private(&self.out)?,
            command.compute_digest(),
        );
        let mut pool = Pool::new(&node.cluster);
        for path in &self.base {
            add_source(&mut pool, path, &node.cluster)?;
        }
        let reply = match node.install(&command, &pool, *node.cluster.era_id() == era_id) {
            Err(error) if matches!(error.downcast_ref(), Some(ResumeError::LaterData { .. })) => {
                let path = self.out.with_added_extension("report");
                node.export_report(&path)
                    .with_context(|| error.to_string())?;
                return Err(ExitStatus::Rejected.into_error(format!(
                    "{error}; give {} to the operators for a new plan, or install again once the cluster file has the era", path.display()
                )));
            }
            result => result?,
        };
        let confirmation = Confirmation {
            format_version: CONFIRMATION_FORMAT_VERSION,
            era_id,
            reply,
        };
        file.commit(&serde_json::to_vec_pretty(&confirmation)?)?;
        let text = format!(
            "Node {} has installed record {era_id}. Give {} to the operators.",
            reply.node,
            self.out.display()
        );
        output.print(&confirmation, text)
    }
}

pub fn read_confirmation(path: &Path, command: &SignedCommand) -> Result<ReplySignature> {
    let parse = |text: &str| {
        let Confirmation {
            format_version,
            era_id,
            reply,
        } = serde_json::from_str(text)?;
        ensure!(
            format_version == CONFIRMATION_FORMAT_VERSION,
            "format_version is {format_version}, and this program reads {CONFIRMATION_FORMAT_VERSION}"
        );
        ensure!(
            era_id == command.compute_digest(),
            "it is for another record, with digest {era_id}"
        );
        Ok(reply)
    };
    parse(&read_text_file(path, "confirmation")?)
        .with_context(|| format!("invalid confirmation {}", path.display()))
}
