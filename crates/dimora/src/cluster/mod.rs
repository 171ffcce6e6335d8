//! `dimora cluster`: assembles the cluster file, founds its ledger, describes it and brings it up to date.

mod balances;
mod init;
mod store;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use dimora_client::{ClientError, ClusterContext, NodeFailure};
use dimora_types::{ClusterFile, EraRecord};
use serde_json::json;

use self::balances::{format_banks, format_sums, sum_amounts};
pub use self::init::{INIT_EXAMPLE, read_public_key};
pub use self::store::{follow_cluster_file, store_updates};
use crate::duration::format_duration;
use crate::exit::{CommandResult, ExitStatus};
use crate::founding::{FOUND_EXAMPLE, FoundOptions};
use crate::options::{ClusterOptions, parse_duration};
use crate::output::{Output, print_diagnostic};
use crate::status::create_observer;

#[derive(Subcommand)]
pub enum Command {
    /// Assemble a cluster file from public keys
    #[command(after_help = INIT_EXAMPLE)]
    Init(init::InitOptions),
    /// Start the ledger of a new cluster with the operators' keys; it waits for the nodes
    #[command(after_help = FOUND_EXAMPLE)]
    Found(FoundOptions),
    /// Check a cluster file, and print its id and last update, which every member should compare
    #[command(after_help = "Example:\n  dimora cluster show --cluster cluster.toml")]
    Show(ClusterOptions),
    /// Add the nodes' verified updates to a cluster file
    #[command(after_help = "Example:\n  dimora cluster update --cluster cluster.toml")]
    Update(UpdateOptions),
}

#[derive(Args)]
pub struct UpdateOptions {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The longest wait for the nodes; an attempt that fails after it has got updates is repeated once
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    timeout: Duration,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        let lists_banks = matches!(self, Self::Init(_));
        let cluster = match self {
            Self::Init(options) => options.create_cluster_file()?,
            Self::Found(options) => return options.found_ledger(output).await,
            Self::Show(options) => options.load()?,
            Self::Update(options) => options.update_cluster_file().await?,
        };
        warn_about_regions(&cluster);
        print_cluster(&cluster, lists_banks, output)?;
        Ok(ExitStatus::Success)
    }
}

impl UpdateOptions {
    async fn update_cluster_file(self) -> Result<ClusterFile> {
        let path = &self.cluster.cluster;
        let context = ClusterContext::new(self.cluster.read()?);
        let get_last_sequence = || context.cluster().chain().last_sequence();
        let initial_sequence = get_last_sequence();
        let mut client = create_observer(context.clone(), self.timeout);
        let mut result = client.update_cluster().await;
        if result.is_err() && get_last_sequence() > initial_sequence {
            if client.check_comparison().is_ok() {
                store_updates(&context.cluster(), path)?;
            }
            // Each node sends its own copy of the updates before its answer, which can fill a slow
            // downlink until the timeout. New connections ask only for those that are still missing.
            client = create_observer(context.clone(), self.timeout);
            result = client.update_cluster().await;
        }
        if let (Ok(()), Some(last)) = (&result, client.cluster().unproven_updates().last()) {
            // The error below says more than this timeout does.
            let _ = client.wait_for_update(last.command.sequence).await;
        }
        client.check_comparison()?;
        let cluster = ClusterFile::clone(&client.cluster());
        // Even one node's updates are proven, and they may hold the other nodes' addresses.
        store_updates(&cluster, path)?;
        let has_invalid_updates = |error: &ClientError| match error {
            ClientError::NoQuorum { failures } => (failures.0.iter())
                .any(|(_, failure)| matches!(failure, NodeFailure::Misbehaving(_))),
            _ => false,
        };
        if result.as_ref().err().is_none_or(has_invalid_updates) {
            client.check_era().await?;
        }
        result?;
        if let Some(first) = cluster.unproven_updates().first() {
            return Err(ExitStatus::Unknown.into_error(format!(
                "the nodes have supplied no receipt for command {}, so its update does not count; \
                 if it was cancelled, remove its [[update]] table; if fewer than f+1 nodes have their \
                 first key, all parties need `--accept-updates`; otherwise see the nodes' logs",
                first.command.sequence
            )));
        }
        Ok(cluster)
    }
}

fn print_cluster(cluster: &ClusterFile, lists_banks: bool, output: Output) -> Result<()> {
    let (committee, directory) = (cluster.committee(), cluster.directory());
    let (name, id) = (&cluster.spec().name, cluster.cluster_id());
    let (node_count, max_faulty) = (committee.node_count(), committee.max_faulty());
    let (bank_count, operators) = (directory.banks().len(), directory.operators());
    let (threshold, operator_count) = (operators.threshold, operators.keys.len());
    let (sequence, digest) = (
        cluster.chain().last_sequence(),
        cluster.compute_update_digest(),
    );
    let unproven_count = cluster.unproven_updates().len();
    let unproven_digest = cluster.compute_unproven_digest();
    let founding_banks = &cluster.spec().banks;
    let balances = sum_amounts(founding_banks, |bank| &bank.balances);
    let credit_limits = sum_amounts(founding_banks, |bank| &bank.credit_limits);
    let report = json!({
        "name": name,
        "cluster_id": id,
        "era": committee.era().record.era,
        "era_id": cluster.era_id(),
        "node_count": node_count,
        "max_faulty": max_faulty,
        "bank_count": bank_count,
        "opening_balances": balances,
        "opening_credit_limits": credit_limits,
        "operator_count": operator_count,
        "operator_threshold": threshold,
        "id_window_s": cluster.id_window().as_secs(),
        "genesis_retention": cluster.spec().retention,
        "update_sequence": sequence,
        "update_digest": digest,
        "unproven_update_count": unproven_count,
        "unproven_update_digest": unproven_digest,
    });
    let mut text = format!(
        "Cluster    {name}\nId         {id}\nUpdate     {sequence}, with digest {digest}\n\
         Nodes      {node_count}, of which {max_faulty} may fail\nBanks      {bank_count}\n\
         Operators  {threshold} of {operator_count} must sign\nId window  {}",
        format_duration(cluster.id_window())
    );
    if let record @ EraRecord { era: 1.., .. } = &committee.era().record {
        let (era, height) = (record.era, record.base_height());
        text += &format!(
            "\nEra        {era}, after block {height}, with id {}",
            cluster.era_id()
        );
    }
    if let Some(rule) = &cluster.spec().retention {
        text += &format!("\nRetention  from genesis until a command replaces it: {rule}");
    }
    text += &format!(
        "\nOpening    balances {}; credit limits {}",
        format_sums(&balances),
        format_sums(&credit_limits)
    );
    if lists_banks {
        text += &format_banks(founding_banks);
    }
    if let Some(digest) = unproven_digest {
        text += &format!(
            "\nIgnored    {unproven_count} updates without a receipt, with digest {digest}"
        );
    }
    output.print(&report, text)
}

/// Warns about each region whose loss would stop the ledger.
pub fn warn_about_regions(cluster: &ClusterFile) {
    let max_faulty = cluster.committee().max_faulty();
    let mut node_counts = BTreeMap::<&str, usize>::new();
    cluster
        .nodes()
        .iter()
        .for_each(|node| *node_counts.entry(&node.region).or_default() += 1);
    for (region, count) in node_counts
        .into_iter()
        .filter(|(_, count)| *count > max_faulty)
    {
        print_diagnostic(format_args!(
            "warning: region {region:?} has {count} nodes and only {max_faulty} may fail, so its \
             outage stops the ledger"
        ));
    }
}
