//! `dimora node`: configures and runs one node, and hands over its role as the master's primary.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};

use dimora_types::{ClusterFile, NodeId, SecretKey};
use serde::Serialize;
use serde_json::json;

use crate::cluster::warn_about_regions;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::{OutputFile, create_private_directory, read_key_file};
use crate::options::ClusterOptions;
use crate::output::Output;

pub const RUN_EXAMPLE: &str = "Example:\n  dimora node run --config /var/lib/dimora/node.toml";

#[derive(Subcommand)]
pub enum Command {
    /// Write a node's configuration
    #[command(after_help = "Example:
  dimora node init --cluster cluster.toml --key node.key --dir /var/lib/dimora")]
    Init(InitOptions),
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
    /// The address of the metrics and the status page, which have no authentication
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9400")]
    http: SocketAddr,
}

/// The content of a new `node.toml`. Relative paths are relative to that file.
#[derive(Serialize)]
pub struct NodeSettings<'a> {
    pub cluster_file: &'a Path,
    pub key_file: &'a Path,
    pub data_directory: &'a Path,
    pub listen_address: Option<SocketAddr>,
    pub http_address: Option<SocketAddr>,
}

impl NodeSettings<'_> {
    /// Creates the data directory and `node.toml` in `directory`, and returns the latter's path.
    pub fn write(&self, directory: &Path) -> Result<PathBuf> {
        create_private_directory(&directory.join(self.data_directory))?;
        let path = directory.join("node.toml");
        OutputFile::create(&path)?.commit_new(toml::to_string(self)?.as_bytes())?;
        Ok(path)
    }
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Init(options) => initialize_node(&options, output)?,
        }
        Ok(ExitStatus::Success)
    }
}

fn find_node(cluster: &ClusterFile, key: &SecretKey, key_path: &Path) -> Result<NodeId> {
    let (public_key, key_path) = (key.public_key(), key_path.display());
    (cluster.committee().find_node(&public_key))
        .with_context(|| format!("{key_path}: no node in the cluster file has key {public_key}"))
}

fn initialize_node(options: &InitOptions, output: Output) -> Result<()> {
    let cluster = options.cluster.load()?;
    let node = find_node(&cluster, &read_key_file(&options.key)?, &options.key)?;
    warn_about_regions(&cluster);
    let settings = NodeSettings {
        cluster_file: &std::path::absolute(&options.cluster.cluster)?,
        key_file: &std::path::absolute(&options.key)?,
        data_directory: Path::new("data"),
        listen_address: options.listen,
        http_address: Some(options.http),
    };
    let path = settings.write(&options.dir)?.display().to_string();
    let (id, address) = (cluster.cluster_id(), &cluster.nodes()[node.index()].address);
    output.print(
        &json!({ "node": node, "address": address, "cluster_id": id, "config_file": path }),
        format_args!(
            "Node {node} at {address}, in cluster {id}\nStart it with: dimora node run --config {path}"
        ),
    )
}
