//! The steps of a node's owner: `dimora resume export` and `dimora resume install`.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_resume::{Pool, ResumeError};
use dimora_types::{Digest, ReplySignature, SignedCommand};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::plan::{add_source, load_source_updates};
use super::stopped_node::StoppedNode;
use crate::admin::read_command_file;
use crate::exit::ExitStatus;
use crate::files::{OutputFile, read_text_file};
use crate::output::Output;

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
    #[arg(long, short, alias = "out", value_name = "FILE")]
    output: PathBuf,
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
    #[arg(long, short, alias = "out", value_name = "FILE")]
    output: PathBuf,
}

impl ExportOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let heights = StoppedNode::open(&self.config)?.export_report(&self.output)?;
        let (first_height, height) = heights.into_inner();
        let text = format!(
            "Wrote {}. The node's last certified block is {height}, and its blocks start at {first_height}.",
            self.output.display()
        );
        output.print(
            &json!({ "certified_height": height, "first_height": first_height }),
            text,
        )
    }
}

impl InstallOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let mut node = StoppedNode::open(&self.config)?;
        // A node never updates its own cluster file, and a lost disk has taken its stored updates with it.
        node.cluster = load_source_updates(&node.cluster, &self.base);
        let command = read_command_file(&self.record, &node.cluster)?;
        let (file, era_id) = (
            OutputFile::create_private(&self.output)?,
            command.compute_digest(),
        );
        // The era may revoke the keys of the base's certificates. The record's state hash proves the result.
        let source_cluster = node.cluster.truncate_before_update(&era_id)?;
        let mut pool = Pool::new(&source_cluster);
        for path in &self.base {
            add_source(&mut pool, path, &source_cluster)?;
        }
        let reply = match node.install_era(&command, &pool, *node.cluster.era_id() == era_id) {
            Err(error) if matches!(error.downcast_ref(), Some(ResumeError::LaterData { .. })) => {
                let path = self.output.with_added_extension("report");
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
            self.output.display()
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
