//! Everything that a node needs to start, with the files already read.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use dimora_service::BankLimits;
use dimora_storage::{Retention, StoreOptions};
use dimora_types::{ClusterFile, NodeId, SecretKey, Submitter};
use serde::{Deserialize, Serialize};

use crate::config_file::ConfigError;
use crate::socket_budget::get_open_file_limit;

/// Each thread that serves sockets holds four descriptors of the reserve for storage. So under a low limit
/// on open files, the number of those threads is that for one core per this many files.
const FILES_PER_CORE: usize = 32;

/// These check over a million signatures per second, which is more than a node can execute.
const MAX_DEFAULT_VERIFIER_THREAD_COUNT: usize = 16;

#[derive(Clone)]
pub struct NodeConfig {
    pub cluster: Arc<ClusterFile>,
    /// The node that owns `key` in `cluster`.
    pub node: NodeId,
    pub key: SecretKey,
    pub data_directory: PathBuf,
    /// The file outside `data_directory` in which the node notes that the ledger has started, if any.
    pub ledger_marker_path: Option<PathBuf>,
    /// Where nodes and banks connect, as `host:port`.
    pub listen_address: String,
    /// Dialled before the addresses that the cluster file and the ledger give.
    pub peer_addresses: BTreeMap<NodeId, String>,
    /// Where metrics, health checks and the status page are served, if anywhere.
    pub http_address: Option<SocketAddr>,
    pub log_format: LogFormat,
    pub bank_limits: BankLimits,
    /// Multiplies the service's limits, whose base values suit a machine of 2 cores.
    pub machine_scale: NonZeroUsize,
    /// The limit on the blocks that are read from disk for all lagging peers together.
    pub catch_up_bytes_per_s: u64,
    /// A node that lacks more of the log fetches a snapshot, if that is smaller.
    pub snapshot_lag_bytes: u64,
    /// The threads that serve the banks' connections, each with one shard of the banks.
    pub client_thread_count: NonZeroUsize,
    /// The threads that send, receive and decode the large batches.
    pub link_thread_count: NonZeroUsize,
    /// Only one of the threads runs unless there is a backlog.
    pub verifier_thread_count: NonZeroUsize,
    /// The least time between two rounds of signature checks, which is halved once 128 wait. Larger
    /// rounds cost less per signature.
    pub verify_interval: Duration,
    /// The least time between two polls of the control connections under a light load. The end of a group
    /// commit or of an execution, a large batch and a large round of signature checks wake the core at once.
    pub core_wake_interval: Duration,
    /// The least time between two wake-ups of a `links` thread. Those that serve the banks wait twice as
    /// long, times their number up to 4.
    pub wake_interval: Duration,
    pub consensus: dimora_consensus::Config,
    pub storage: StoreOptions,
    /// Holds the sealed segments that [`Retention::Archive`] has moved.
    pub archive_directory: Option<PathBuf>,
    pub retention: Retention,
    pub scrub_bytes_per_s: u64,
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
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let socket_core_count = core_count.min(get_open_file_limit() / FILES_PER_CORE);
        Ok(Self {
            listen_address: claimed.nodes()[node.index()].address.clone(),
            peer_addresses: BTreeMap::new(),
            cluster,
            node,
            key,
            data_directory,
            ledger_marker_path: None,
            http_address: None,
            log_format: LogFormat::default(),
            bank_limits: BankLimits::default(),
            machine_scale: derive_machine_scale(core_count),
            catch_up_bytes_per_s: 100 << 20,
            snapshot_lag_bytes: 4 << 30,
            client_thread_count: derive_client_thread_count(socket_core_count, node_count),
            link_thread_count: derive_link_thread_count(socket_core_count),
            verifier_thread_count: derive_verifier_thread_count(core_count),
            verify_interval: Duration::from_millis(6),
            core_wake_interval: derive_core_wake_interval(node_count),
            wake_interval: Duration::from_micros(500),
            consensus: derive_consensus_config(core_count, node_count),
            storage: stagger_checkpoints(node, node_count),
            archive_directory: None,
            retention: Retention::KeepAll,
            scrub_bytes_per_s: 32 << 20,
        })
    }
}

/// The more peers there are, the more messages share one poll (journal/cost-per-message.md).
fn derive_core_wake_interval(node_count: usize) -> Duration {
    let peer_count = node_count as u32 - 1;
    Duration::from_micros(250) * peer_count.clamp(6, 12)
}

/// Stops at 8 cores, for which the limits exceed what a node can execute.
fn derive_machine_scale(core_count: usize) -> NonZeroUsize {
    NonZeroUsize::new((core_count / 2).min(4)).unwrap_or(NonZeroUsize::MIN)
}

/// Fewer lanes carry the same load, so on a large machine each gets a larger budget.
/// The sum over all lanes, and over f hostile ones, stays below that of 13 nodes.
fn derive_consensus_config(core_count: usize, node_count: usize) -> dimora_consensus::Config {
    let standard = dimora_consensus::Config::default();
    let lane_budget_multiple = (core_count / 4).min(13 / node_count).max(1);
    dimora_consensus::Config {
        lane_budget_bytes: standard.lane_budget_bytes * lane_budget_multiple,
        lane_budget_multiple,
        ..standard
    }
}

/// Banks can keep these threads busy with requests that are refused, so they get at most a quarter of
/// the cores. Each thread adds wake-ups at any load, and a node of a larger cluster serves fewer banks.
fn derive_client_thread_count(core_count: usize, node_count: usize) -> NonZeroUsize {
    let max_thread_count = if node_count <= 4 { 4 } else { 2 };
    NonZeroUsize::new(max_thread_count.min(core_count / 4)).unwrap_or(NonZeroUsize::MIN)
}

/// The threads sleep at a low load, whose batches travel with the votes.
fn derive_link_thread_count(core_count: usize) -> NonZeroUsize {
    NonZeroUsize::new((core_count / 4).min(2)).unwrap_or(NonZeroUsize::MIN)
}

/// Leaves two cores to the core and the executor during a backlog. The second thread of a small machine
/// keeps one long round from delaying the others.
fn derive_verifier_thread_count(core_count: usize) -> NonZeroUsize {
    let thread_count = core_count
        .saturating_sub(2)
        .clamp(2, MAX_DEFAULT_VERIFIER_THREAD_COUNT);
    NonZeroUsize::new(thread_count).expect("the count is at least 2")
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_follow_the_cores_and_only_a_small_cluster_has_larger_lanes() {
        let core_counts = [1, 2, 4, 8, 16, 128];
        let scales = core_counts.map(|count| derive_machine_scale(count).get());
        assert_eq!(scales, [1, 1, 2, 4, 4, 4]);
        for (node_count, expected_mib) in
            [(4, [12, 12, 12, 24, 36, 36]), (7, [12; 6]), (31, [12; 6])]
        {
            let budgets_mib = core_counts
                .map(|count| derive_consensus_config(count, node_count).lane_budget_bytes >> 20);
            assert_eq!(budgets_mib, expected_mib);
        }
    }

    #[test]
    fn thread_counts_follow_the_cores() {
        let core_counts = [1, 2, 4, 8, 16, 128];
        for (node_count, expected) in [(4, [1, 1, 1, 2, 4, 4]), (13, [1, 1, 1, 2, 2, 2])] {
            let client_counts =
                core_counts.map(|count| derive_client_thread_count(count, node_count).get());
            assert_eq!(client_counts, expected);
        }
        let verifier_counts = core_counts.map(|count| derive_verifier_thread_count(count).get());
        assert_eq!(verifier_counts, [2, 2, 2, 6, 14, 16]);
    }
}
