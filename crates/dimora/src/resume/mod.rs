//! `dimora resume`: the steps that bring the ledger back after more than f disks are lost.

mod node;
pub mod plan;
pub mod plan_options;
mod rolled_back_receipt;
pub mod stopped_node;

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use clap::{Args, Subcommand};
use dimora_resume::start_era;
use dimora_types::{ClusterFile, ReplySignature, SignedCommand};
use serde_json::json;

pub use self::rolled_back_receipt::RolledBackReceipt;
use crate::admin::read_command_file;
use crate::cluster::store_updates;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::ClusterOptions;
use crate::output::{Output, print_diagnostic};

pub const PLAN_EXAMPLE: &str = "Example:\n  dimora resume plan node-0.report node-1.report backup-1 --last-command 7 --cluster cluster.toml --base base --output record.json";

#[derive(Subcommand)]
pub enum Command {
    /// Write the signed report of a stopped node's last blocks and votes, for the operators
    #[command(
        after_help = "Example:\n  dimora resume export --config node-0/node.toml --output node-0.report"
    )]
    Export(node::ExportOptions),
    /// Select the last block that stays, and write the record that the operators sign
    #[command(after_help = PLAN_EXAMPLE)]
    Plan(Box<plan::Options>),
    /// Bring a stopped node to the record's base; it then never runs in an earlier era
    #[command(
        after_help = "Example:\n  dimora resume install record.json --config node-0/node.toml --base base --output node-0.json"
    )]
    Install(node::InstallOptions),
    /// Add the era to the cluster file, once 2f+1 nodes have installed it
    #[command(
        after_help = "Example:\n  dimora resume start record.json node-0.json node-1.json node-2.json --cluster cluster.toml"
    )]
    Start(StartOptions),
}

#[derive(Args)]
pub struct StartOptions {
    /// The record, with the operators' signatures
    record: PathBuf,
    /// The files that `resume install` has written
    #[arg(required = true)]
    confirmations: Vec<PathBuf>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Command {
    pub fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Export(options) => options.run(output)?,
            Self::Plan(options) => options.run(output)?,
            Self::Install(options) => options.run(output)?,
            Self::Start(options) => options.run(output)?,
        }
        Ok(ExitStatus::Success)
    }
}

impl StartOptions {
    fn run(self, output: Output) -> Result<()> {
        let mut cluster = self.cluster.load()?;
        let command = read_command_file(&self.record, &cluster)?;
        let replies: Vec<_> = self
            .confirmations
            .iter()
            .map(|path| node::read_confirmation(path, &command))
            .collect::<Result<_>>()?;
        if *cluster.era_id() != command.compute_digest() {
            cluster = store_era(&cluster, &self.cluster.cluster, command, replies)?;
        } else {
            check_same_installations(&cluster, &replies)?;
        }
        let (era, path) = (
            cluster.committee().era().record.era,
            self.cluster.cluster.display(),
        );
        let text = format!(
            "Era {era} has started. Give {path} to the nodes' owners, who can now start their nodes."
        );
        output.print(&json!({ "era": era, "era_id": cluster.era_id() }), text)
    }
}

/// Refuses the confirmation of a node that has installed the record again since its era started.
fn check_same_installations(cluster: &ClusterFile, replies: &[ReplySignature]) -> Result<()> {
    for listed in cluster.list_era_confirmations() {
        ensure!(
            (replies.iter()).all(|reply| reply.node != listed.node || reply == listed),
            "era {} has started already, with an earlier installation of node {}; that node joins once {} others run in the era, and if too few have kept their disks, plan a new era",
            cluster.committee().era().record.era,
            listed.node,
            cluster.committee().weak_quorum()
        );
    }
    Ok(())
}

/// Adds the era of `command` to the cluster file at `path`, which holds `cluster`.
pub fn store_era(
    cluster: &ClusterFile,
    path: &Path,
    command: SignedCommand,
    replies: Vec<ReplySignature>,
) -> Result<ClusterFile> {
    let started = start_era(cluster, command, replies).context("cannot start the era")?;
    ClusterFile::from_toml(&started.to_toml()).context("the new cluster file would not load")?;
    store_updates(&started, path)?;
    if (cluster.extend(cluster.skip_known_updates(started.updates()))).is_err() {
        print_diagnostic(format_args!(
            "warning: fewer than {} of the confirming nodes have kept their keys, so clients do not accept the era from the nodes; give {} to every bank",
            cluster.committee().weak_quorum(),
            path.display()
        ));
    }
    Ok(started)
}
