//! `dimora local`: a whole cluster on this machine, one process per node, for trials and tests.

mod details_keys;
mod layout;
mod process;
mod resume;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use dimora_client::{Client, ClientConfig, ClusterContext, FoundingRound};
use dimora_types::{ClusterFile, NodeId, Query, Role};
use rustix::process::Signal;
use serde_json::{Value, json};

use self::details_keys::set_up_details_keys;
use self::layout::Layout;
use self::process::NodeProcess;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::{read_cluster_file, read_key_file};
use crate::founding::convert_error;
use crate::output::{Output, print_diagnostic};
use crate::status::{StatusReport, create_observer, fetch_status};

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// How long `start` waits for the last nodes once a quorum is voting.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(10);
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub enum Command {
    /// Create a cluster if DIR has none, and start the nodes that are down
    #[command(after_help = "Example:\n  dimora local start --dir demo --nodes 4 --banks 2")]
    Start(StartOptions),
    /// Resume a stopped cluster from the data that is left, in a new era, and start it
    #[command(after_help = "Example:\n  dimora local resume --dir demo")]
    Resume(resume::ResumeOptions),
    /// Stop every node, and keep the data
    #[command(after_help = "Example:\n  dimora local stop --dir demo")]
    Stop {
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(Args, Default)]
pub struct StartOptions {
    /// The directory for keys, configuration, logs and data
    #[arg(long)]
    dir: PathBuf,
    /// The number of nodes: 3f+1, from 4 to 31 [default: 13]
    #[arg(long, value_name = "COUNT")]
    nodes: Option<u8>,
    /// The number of banks, each with 1000000.00 EUR [default: 8]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    banks: Option<u32>,
    /// The first of two loopback ports per node [default: 7400, or the next free range]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Start(options) => start_cluster(&options, None, output).await?,
            Self::Resume(options) => resume::resume_cluster(options, output).await?,
            Self::Stop { dir } => stop_cluster(&Layout(dir), output).await?,
        }
        Ok(ExitStatus::Success)
    }
}

/// `resumption` describes the era that has just started, as JSON and as text.
async fn start_cluster(
    options: &StartOptions,
    resumption: Option<(Value, String)>,
    output: Output,
) -> Result<()> {
    let layout = Layout(options.dir.clone());
    let (cluster, _lock) = layout.open_or_create(options)?;
    let mut children = BTreeMap::new();
    let status = match start_nodes(&layout, &cluster, &mut children).await {
        Ok(status) => status,
        Err(error) => {
            let started = children.keys().map(|node| NodeProcess::new(&layout, *node));
            stop_nodes(&started.collect::<Vec<_>>()).await?;
            return Err(error);
        }
    };
    for node in status
        .nodes
        .iter()
        .filter(|node| node.role != Some(Role::Voting))
    {
        print_diagnostic(format_args!("warning: a node is not voting yet:\n{node}"));
    }
    set_up_details_keys(&layout, &cluster).await;

    let (cluster_path, key_path) = (layout.get_cluster_path(), layout.get_bank_key_path(1));
    let (cluster_path, key_path) = (cluster_path.display(), key_path.display());
    let (node_count, bank_count) = (cluster.nodes().len(), cluster.spec().banks.len());
    let mut report = json!({
        "cluster_file": cluster_path.to_string(),
        "node_count": node_count,
        "bank_count": bank_count,
        "started_nodes": children.keys().collect::<Vec<_>>(),
    });
    let program = std::env::args()
        .next()
        .unwrap_or_else(|| "dimora".to_owned());
    let access = format!("--cluster {cluster_path} --key {key_path}");
    let mut text = format!(
        "The cluster accepts transfers: {node_count} nodes ({} started now), {bank_count} banks. Try:\n\
         \n  {program} transfer send {access} --to bank-2 --amount 12.50\
         \n  {program} account balance {access}\
         \n  {program} status --cluster {cluster_path}\
         \n  {program} local stop --dir {}",
        children.len(),
        layout.0.display(),
    );
    if let Some((era_report, era_text)) = resumption {
        report["resumption"] = era_report;
        text = format!("{era_text}\n{text}");
    }
    output.print(&report, text)
}

/// Starts the nodes that are down, adding them to `children`, founds a new ledger, and waits for a receipt.
async fn start_nodes(
    layout: &Layout,
    cluster: &ClusterFile,
    children: &mut BTreeMap<NodeId, Child>,
) -> Result<StatusReport> {
    let started_at = Instant::now();
    let mut quorum_since = None;
    loop {
        // A new client each time, so that no back-off delays the answer.
        let status = fetch_status(&create_observer(
            ClusterContext::new(cluster.clone()),
            STATUS_TIMEOUT,
        ))
        .await;
        // This is repeated because a node that was just killed holds its lock for a moment.
        for node in status
            .nodes
            .iter()
            .filter(|node| node.role.is_none())
            .map(|node| node.node)
        {
            let process = NodeProcess::new(layout, node);
            match children.get_mut(&node) {
                Some(child) => process.check_running(child)?,
                None => children.extend(process.spawn_if_down()?.map(|child| (node, child))),
            }
        }
        if status.can_be_founded() {
            found_ledger(layout, cluster).await?;
        }
        if status.has_quorum {
            let quorum_age = quorum_since.get_or_insert_with(Instant::now).elapsed();
            if (status.is_complete() || quorum_age >= STRAGGLER_TIMEOUT)
                && is_ordering(layout, cluster).await?
            {
                return Ok(status);
            }
        }
        if started_at.elapsed() >= START_TIMEOUT {
            let message = format!("the cluster did not start within {START_TIMEOUT:?}:\n{status}");
            return Err(ExitStatus::Unknown.into_error(message));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn found_ledger(layout: &Layout, cluster: &ClusterFile) -> Result<()> {
    let keys = (layout.list_operator_key_paths())
        .map(|path| read_key_file(&path))
        .collect::<Result<Vec<_>>>()?;
    let round = FoundingRound::new(cluster.clone()).map_err(convert_error)?;
    round.found_ledger(&keys).await.map_err(convert_error)?;
    Ok(())
}

/// Returns true if the cluster answers an ordered read.
async fn is_ordering(layout: &Layout, cluster: &ClusterFile) -> Result<bool> {
    let key = read_key_file(&layout.get_bank_key_path(1))?;
    let client = Client::new(
        ClusterContext::new(cluster.clone()),
        key,
        ClientConfig::default(),
    );
    let Ok(client) = client else { return Ok(true) };
    // A final refusal means that the bank has a new key, and the status has to suffice.
    Ok(!client
        .read(Query::Accounts, |_| Some(()))
        .await
        .is_err_and(|error| error.is_retryable()))
}

async fn stop_cluster(layout: &Layout, output: Output) -> Result<()> {
    let cluster = read_cluster_file(&layout.get_cluster_path())?;
    let nodes = cluster
        .committee()
        .nodes()
        .map(|node| NodeProcess::new(layout, node));
    let count = stop_nodes(&nodes.collect::<Vec<_>>()).await?;
    let text = format!(
        "Stopped {count} nodes. The data stays in {}.",
        layout.0.display()
    );
    output.print(&json!({ "stopped_node_count": count }), text)
}

/// Returns the number of nodes that were running, once none is.
async fn stop_nodes(nodes: &[NodeProcess]) -> Result<usize> {
    let signal_all = |signal| -> Result<usize> {
        nodes
            .iter()
            .map(|node| node.send_signal(signal).map(usize::from))
            .sum()
    };
    let running_count = signal_all(Signal::TERM)?;
    let started_at = Instant::now();
    // SIGCONT lets a paused node handle SIGTERM, and finds out whether a node still runs.
    while signal_all(Signal::CONT)? > 0 {
        if started_at.elapsed() >= STOP_TIMEOUT {
            let count = signal_all(Signal::KILL)?;
            ensure!(
                started_at.elapsed() < 2 * STOP_TIMEOUT,
                "{count} nodes outlive SIGKILL"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    nodes.iter().for_each(NodeProcess::remove_pid_file);
    Ok(running_count)
}
