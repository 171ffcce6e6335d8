//! `dimora node`: configures and runs one node, and hands over its role as the master's primary.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail};
use clap::{Args, Subcommand};

use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_node::{NodeConfig, NodeError, NodeFile};
use dimora_types::{ClusterFile, NodeId, SecretKey};
use serde_json::json;

use crate::cluster::warn_about_regions;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::{OutputFile, create_private_directory, read_key_file};
use crate::options::{ClusterOptions, parse_duration};
use crate::output::{Output, print_diagnostic};
use crate::status::fetch_status;

pub const RUN_EXAMPLE: &str = "Example:\n  dimora node run --config /var/lib/dimora/node.toml";

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub enum Command {
    /// Write a node's configuration
    #[command(after_help = "Example:
  dimora node init --cluster cluster.toml --key node.key --dir /var/lib/dimora")]
    Init(InitOptions),
    /// Run a node until SIGTERM or SIGINT, logging to standard error
    #[command(after_help = RUN_EXAMPLE)]
    Run {
        /// The file that `node init` wrote
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Pass the role of the master's primary to the next node, if this node has it
    #[command(after_help = "Example:\n  dimora node handover --config /var/lib/dimora/node.toml")]
    Handover(HandoverOptions),
}

#[derive(Args)]
pub struct InitOptions {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The node's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The directory for node.toml and data/
    #[arg(long)]
    dir: PathBuf,
    /// The address to bind [default: the node's address in the cluster file]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The address of the metrics and the status page [default: 127.0.0.1, port 9640 + node]
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// The node's index, if a resumption is going to give it this key
    #[arg(long, value_name = "INDEX")]
    node: Option<u8>,
}

#[derive(Args)]
pub struct HandoverOptions {
    /// The node's configuration, whose key authorizes the handover
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The longest wait for a successor
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    timeout: Duration,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Init(options) => initialize_node(&options, output)?,
            Self::Run { config } => run_node(&config).await?,
            Self::Handover(options) => hand_over(&options, output).await?,
        }
        Ok(ExitStatus::Success)
    }
}

fn find_node(cluster: &ClusterFile, key: &SecretKey, key_path: &Path) -> Result<NodeId> {
    let (public_key, key_path) = (key.public_key(), key_path.display());
    let claimed = cluster.with_newer_nodes(cluster.claimed_directory().nodes());
    (claimed.committee().find_node(&public_key)).with_context(|| {
        format!("{key_path}: the cluster file has no node with the public key {public_key}")
    })
}

fn initialize_node(options: &InitOptions, output: Output) -> Result<()> {
    let cluster = options.cluster.load()?;
    let listed_node = find_node(&cluster, &read_key_file(&options.key)?, &options.key);
    let node = match (listed_node, options.node.map(NodeId)) {
        (Ok(listed), Some(node)) if listed != node => {
            bail!("--node is {node}, and the cluster file gives the key to node {listed}")
        }
        (Err(_), Some(node)) if node.index() >= cluster.nodes().len() => {
            bail!(
                "--node is {node}, and the cluster has {} nodes",
                cluster.nodes().len()
            )
        }
        (Err(_), Some(node)) => node,
        (result, _) => result?,
    };
    warn_about_regions(&cluster);
    let file = NodeFile {
        cluster_file: std::path::absolute(&options.cluster.cluster)?,
        key_file: std::path::absolute(&options.key)?,
        data_directory: "data".into(),
        listen_address: options.listen.map(|address| address.to_string()),
        http_address: options.http,
        ..NodeFile::default()
    };
    let path = write_node_file(&file, &options.dir)?.display().to_string();
    let (id, address) = (cluster.cluster_id(), &cluster.nodes()[node.index()].address);
    output.print(
        &json!({ "node": node, "address": address, "cluster_id": id, "config_file": path }),
        format_args!(
            "Node {node} at {address}, in cluster {id}\nStart it with: dimora node run --config {path}"
        ),
    )
}

/// Creates the data directory and `node.toml` in `directory`, and returns the latter's path.
pub fn write_node_file(file: &NodeFile, directory: &Path) -> Result<PathBuf> {
    create_private_directory(&directory.join(&file.data_directory))?;
    let path = directory.join("node.toml");
    OutputFile::create(&path)?.commit_new(file.to_toml()?.as_bytes())?;
    Ok(path)
}

/// The node first writes to its archive once the local log is full, which can take days.
fn warn_if_archive_is_read_only(path: &Path) {
    if path.is_dir()
        && let Err(error) = tempfile::tempfile_in(path)
    {
        print_diagnostic(format_args!(
            "warning: cannot write to archive_directory {}: {}; under systemd, add it to \
             ReadWritePaths=",
            path.display(),
            error.kind()
        ));
    }
}

async fn run_node(config_path: &Path) -> Result<()> {
    let config = NodeConfig::load(config_path)?;
    warn_about_regions(&config.cluster);
    if let Some(path) = &config.archive_directory {
        warn_if_archive_is_read_only(path);
    }
    let result = tokio::task::spawn_blocking(|| dimora_node::run(config)).await?;
    result.map_err(convert_node_error)
}

fn convert_node_error(error: NodeError) -> anyhow::Error {
    match error {
        NodeError::Listen { .. }
        | NodeError::OpenFileLimit { .. }
        | NodeError::Open { .. }
        | NodeError::DataDirectory { .. } => error.into(),
        // A restart cannot succeed, so the systemd unit does not attempt one after this status.
        NodeError::KeyReplaced(_) | NodeError::EraEnded(_) | NodeError::Halted(_) => {
            ExitStatus::Rejected.into_error(error)
        }
        _ => ExitStatus::Unknown.into_error(error),
    }
}

/// Returns the node's cluster file with the addresses of its `node.toml` in place of the founding ones.
/// Behind NAT, or after a move without a command, only those work from the node's machine.
fn apply_local_addresses(config: &NodeConfig) -> ClusterFile {
    let own_address = match config.listen_address.parse::<SocketAddr>() {
        Ok(SocketAddr::V4(it)) if it.ip().is_unspecified() => format!("127.0.0.1:{}", it.port()),
        Ok(SocketAddr::V6(it)) if it.ip().is_unspecified() => format!("[::1]:{}", it.port()),
        _ => config.listen_address.clone(),
    };
    let addresses = config.peer_addresses.clone().into_iter();
    (config.cluster).with_genesis_addresses(addresses.chain([(config.node, own_address)]))
}

async fn hand_over(options: &HandoverOptions, output: Output) -> Result<()> {
    let config = NodeConfig::load(&options.config)?;
    let node = config.node;
    let create_client = |cluster| {
        let client_config = ClientConfig {
            timeout: STATUS_TIMEOUT,
            ..ClientConfig::default()
        };
        Client::new(
            ClusterContext::new(cluster),
            config.key.clone(),
            client_config,
        )
    };
    let mut client = create_client(ClusterFile::clone(&config.cluster))?;
    let mut next_client = create_client(apply_local_addresses(&config))?;
    let started_at = Instant::now();
    let mut was_master = false;
    let (view, primary) = loop {
        let status = fetch_status(&client).await;
        let problem = match status
            .view
            .zip(status.master_primary)
            .filter(|_| status.has_quorum)
        {
            Some((view, primary)) if primary != node => break (view, primary),
            Some(_) => {
                was_master = true;
                match client.request_handover(node).await {
                    Ok(()) => "no successor has taken over".to_owned(),
                    Err(failure) => format!("cannot ask node {node}: {failure}"),
                }
            }
            None => "the cluster has no quorum".to_owned(),
        };
        if started_at.elapsed() >= options.timeout {
            return Err(ExitStatus::Unknown.into_error(format!("handover failed: {problem}")));
        }
        std::mem::swap(&mut client, &mut next_client);
        tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
    };
    let action = if was_master {
        "has handed over"
    } else {
        "has nothing to hand over"
    };
    output.print(
        &json!({ "was_master": was_master, "view": view, "master_primary": primary }),
        format_args!("Node {node} {action}: node {primary} is the master's primary in view {view}"),
    )
}

#[cfg(test)]
mod tests {
    use dimora_consensus::HaltReason;

    use super::*;

    #[test]
    fn systemd_unit_loads_bbr_before_the_node_starts() {
        let unit = include_str!("../../../deploy/dimora.service");
        for key in ["Wants", "After"] {
            assert!(unit.contains(&format!("\n{key}=modprobe@tcp_bbr.service\n")));
        }
    }

    #[test]
    fn systemd_unit_restarts_without_limit_unless_the_node_has_halted() {
        let unit = include_str!("../../../deploy/dimora.service");
        let is_restarted = |error| {
            let code = ExitStatus::from_error(&convert_node_error(error)) as u8;
            !unit.contains(&format!("\nRestartPreventExitStatus={code}\n"))
        };
        assert!(!is_restarted(NodeError::Halted(HaltReason::Forked {
            height: 7
        })));
        assert!(is_restarted(NodeError::Listen {
            address: "node.invalid:7400".to_owned(),
            cause: std::io::Error::other("failed to lookup address information"),
        }));
        assert!(unit.contains("\nStartLimitIntervalSec=0\n"));
        // `on-failure` alone counts an end by SIGHUP as clean.
        assert!(unit.contains("\nRestartForceExitStatus=SIGHUP\n"));
    }
}
