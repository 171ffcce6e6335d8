//! Everything that is fixed for the length of one simulation.

use std::time::Duration;

use dimora_consensus::Config;
use dimora_dispatch::DispatchConfig;
use dimora_service::BankLimits;
use dimora_storage::{Retention, StoreOptions};
use dimora_types::DEFAULT_ID_WINDOW;

use crate::network::Topology;

#[derive(Clone)]
pub struct SimulationConfig {
    pub seed: u64,
    pub topology: Topology,
    pub bank_count: u32,
    pub id_window: Duration,
    pub consensus: Config,
    pub store: StoreOptions,
    /// If set, a node that is behind fetches a snapshot by this threshold. Otherwise it only fetches blocks.
    pub snapshot_lag_bytes: Option<u64>,
    /// Of every node. With pruning a node that is behind needs `snapshot_lag_bytes`.
    pub retention: Retention,
    /// A group commit takes from half to one and a half times this long.
    pub disk_latency: Duration,
    /// How many times a checkpoint of the journal waits for a slow disk. A real one takes three syncs.
    pub checkpoint_sync_count: u32,
    /// Added to a group commit for each byte of its batches.
    pub disk_time_per_byte: Duration,
    /// Verifying a batch, or executing a block, takes up to this long.
    pub processing_latency: Duration,
    /// Added to the execution of a block for each of its transfers and resolutions.
    pub execution_time_per_transfer: Duration,
    /// If set, banks use the production dispatcher, and nodes the production service.
    pub real_banks: Option<RealBanks>,
    /// How long a node collects inputs before it polls its core.
    pub poll_delay: Duration,
    /// If true, the operators authorize the founding for every start before the first block.
    pub is_founding_automatic: bool,
    /// If false, the nodes' states are not compared at each tick.
    pub has_tick_checks: bool,
    /// Prints what the nodes report, and every fault, to standard error.
    pub is_traced: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct RealBanks {
    pub client: DispatchConfig,
    /// The time after a retryable error at which a bank submits the request again. With `None` it
    /// gives up, and the request stops being pending.
    pub retry_delay: Option<Duration>,
    pub limits: BankLimits,
    pub costs: WorkCosts,
}

/// The processor time of a node's work for the banks. Signatures have a thread of their own.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkCosts {
    pub handshake_time: Duration,
    /// Reading one message of a bank, whether it is admitted or refused.
    pub message_time: Duration,
    /// Checking one request's signature, on admission or in another lane's batch.
    pub signature_time: Duration,
}

impl Default for RealBanks {
    /// Has the production settings, the testbed's delay of a retry, and no costs.
    fn default() -> Self {
        Self {
            client: DispatchConfig::default(),
            retry_delay: Some(Duration::from_millis(100)),
            limits: BankLimits::default(),
            costs: WorkCosts::default(),
        }
    }
}

impl SimulationConfig {
    /// Returns the production intervals and limits, on the reference network.
    pub fn new(seed: u64, node_count: usize) -> Self {
        Self {
            seed,
            topology: Topology::build_reference(node_count),
            bank_count: 8,
            id_window: DEFAULT_ID_WINDOW,
            consensus: Config::default(),
            store: StoreOptions {
                uses_threads: false,
                ..StoreOptions::default()
            },
            snapshot_lag_bytes: None,
            retention: Retention::KeepAll,
            disk_latency: Duration::from_millis(1),
            checkpoint_sync_count: 1,
            disk_time_per_byte: Duration::ZERO,
            processing_latency: Duration::from_millis(1),
            execution_time_per_transfer: Duration::ZERO,
            real_banks: None,
            poll_delay: Duration::ZERO,
            is_founding_automatic: true,
            has_tick_checks: true,
            is_traced: std::env::var_os("DIMORA_SIM_TRACE").is_some(),
        }
    }

    /// Sends vote vectors, batches and proposals at most once per `interval`. The cost of a run is
    /// about proportional to the number of vote vectors.
    pub fn with_interval(mut self, interval: Duration) -> Self {
        self.poll_delay = interval / 8;
        let consensus = &mut self.consensus;
        consensus.commit_interval = interval;
        consensus.batch_interval = interval;
        consensus.proposal_interval = consensus.proposal_interval.max(interval);
        consensus.tick_interval = consensus.tick_interval.max(interval);
        consensus.progress_interval = consensus.progress_interval.max(interval * 2);
        self
    }

    pub fn node_count(&self) -> usize {
        self.topology.node_regions.len()
    }
}
