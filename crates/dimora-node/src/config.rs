//! Everything that a node needs to start, with the files already read.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use dimora_service::BankLimits;
use dimora_storage::{Retention, StoreOptions};
use dimora_transport::QuicIdentity;
use dimora_types::files::FileError;
use dimora_types::{ClusterFile, NodeId, PublicKey, SecretKey, Submitter, TomlError};
use serde::{Deserialize, Serialize};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{} is not a valid node configuration: {cause}", path.display())]
    NodeFile { path: PathBuf, cause: TomlError },
    #[error("{0} has mode {mode:03o}, so other users can access it: run `chmod 600 {0}`", path.display())]
    KeyFileMode { path: PathBuf, mode: u32 },
    #[error(
        "the cluster file has no node with the public key {0}; for a new key, run `dimora cluster update`"
    )]
    UnknownKey(PublicKey),
    #[error("[storage] takes either `archive_directory`, or `prune = true` with `local_log_mib`")]
    Retention,
    #[error("[peer_addresses] {node} = {address:?} needs the index of another node, and host:port")]
    PeerAddress { node: NodeId, address: String },
}

#[derive(Clone)]
pub struct NodeConfig {
    pub cluster: Arc<ClusterFile>,
    /// The node that owns `key` in `cluster`.
    pub node: NodeId,
    pub key: SecretKey,
    pub data_directory: PathBuf,
    /// Where nodes and banks connect, as `host:port`.
    pub listen_address: String,
    /// Dialled before the addresses that the cluster file and the ledger give.
    pub peer_addresses: BTreeMap<NodeId, String>,
    /// Where metrics, health checks and the status page are served, if anywhere.
    pub http_address: Option<SocketAddr>,
    pub log_format: LogFormat,
    pub bank_limits: BankLimits,
    /// The limit on the blocks that are read from disk for all lagging peers together.
    pub catch_up_bytes_per_s: u64,
    /// The share of the core thread that the control links of f peers can take together. It is positive.
    pub control_cpu_share: f64,
    /// Only one of the threads runs unless there is a backlog.
    pub verifier_thread_count: NonZeroUsize,
    /// The least time between two rounds of signature checks that are not full. Larger rounds
    /// cost less per signature.
    pub verify_interval: Duration,
    /// The least time between two wake-ups of the thread that serves the peers. The one that serves the
    /// banks is on a transfer's path twice instead of six times, and waits twice as long.
    pub wake_interval: Duration,
    pub peer_transport: PeerTransport,
    pub consensus: dimora_consensus::Config,
    pub storage: StoreOptions,
    /// Holds the sealed segments that [`Retention::Archive`] has moved.
    pub archive_directory: Option<PathBuf>,
    pub retention: Retention,
    pub scrub_bytes_per_s: u64,
    /// The delay after a scrub pass that leaves no damage.
    pub scrub_interval: Duration,
}

impl NodeConfig {
    /// Returns the defaults for the node that owns `key`. They include no HTTP endpoint.
    pub fn new(
        cluster: Arc<ClusterFile>,
        key: SecretKey,
        data_directory: PathBuf,
    ) -> Result<Self, ConfigError> {
        let public_key = key.public_key();
        let owner = cluster.claimed_directory().identify(&public_key);
        let Some(Submitter::Node(node)) = owner.or(cluster.directory().identify(&public_key))
        else {
            return Err(ConfigError::UnknownKey(public_key));
        };
        let claimed = cluster.with_newer_nodes(cluster.claimed_directory().nodes());
        let node_count = cluster.committee().node_count();
        Ok(Self {
            listen_address: claimed.nodes()[node.index()].address.clone(),
            peer_addresses: BTreeMap::new(),
            cluster,
            node,
            key,
            data_directory,
            http_address: None,
            log_format: LogFormat::default(),
            bank_limits: BankLimits::default(),
            catch_up_bytes_per_s: 64 << 20,
            control_cpu_share: 0.32,
            verifier_thread_count: choose_verifier_thread_count(),
            verify_interval: Duration::from_millis(3),
            wake_interval: Duration::from_micros(500),
            peer_transport: PeerTransport::default(),
            consensus: dimora_consensus::Config::default(),
            storage: stagger_checkpoints(node, node_count),
            archive_directory: None,
            retention: Retention::KeepAll,
            scrub_bytes_per_s: 32 << 20,
            scrub_interval: Duration::from_secs(3600),
        })
    }
}

/// What carries the messages between nodes. A link uses QUIC only if both of its nodes allow it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerTransport {
    /// A link falls back to TCP while UDP does not pass.
    #[default]
    Quic,
    /// For networks that forbid UDP. It takes less CPU per byte, but cannot carry the peak load at 0.1%
    /// of packet loss, so it is not the default (`journal/lossy-links.md`).
    Tcp,
}

impl PeerTransport {
    pub(crate) fn create_quic_identity(self, key: &SecretKey) -> Option<QuicIdentity> {
        (self == Self::Quic).then(|| QuicIdentity::new(Arc::new(key.clone())))
    }
}

/// Returns half of the processors, from 2 to 4. More threads would outrun the core and the executor.
fn choose_verifier_thread_count() -> NonZeroUsize {
    let processor_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    NonZeroUsize::new((processor_count / 2).clamp(2, 4)).expect("the count is at least 2")
}

/// Gives each node another checkpoint period. All execute the same blocks, so they would otherwise
/// write and merge their indexes at the same moment, and no quorum could hide the delay.
fn stagger_checkpoints(node: NodeId, node_count: usize) -> StoreOptions {
    let mut options = StoreOptions::default();
    for count in [
        &mut options.checkpoint_transfer_count,
        &mut options.id_memtable_record_count,
    ] {
        *count -= *count * u64::from(node.0) / (3 * node_count as u64);
    }
    options
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// One line per event, with `name=value` fields.
    #[default]
    Text,
    /// One JSON object per line.
    Json,
}
