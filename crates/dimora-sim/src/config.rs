//! Everything that is fixed for the length of one simulation.

use std::time::Duration;

use dimora_consensus::Config;
use dimora_dispatch::DispatchConfig;
use dimora_service::BankLimits;
use dimora_storage::StoreOptions;
use dimora_types::DEFAULT_ID_WINDOW;

use crate::network::Topology;

/// The protocol between nodes. Banks always use TCP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Transport {
    /// Two ordered connections per peer, each with its own congestion window.
    Tcp,
    /// One connection per peer, with parity and a floor on its window. Only bulk data is ordered.
    #[default]
    Quic,
}

/// The time that each unit of work takes. All but `sync` is processor time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// Reading a bank's message, and writing the answer.
    pub bank_message: Duration,
    pub signature: Duration,
    /// Executing a request, apart from its transfers.
    pub request: Duration,
    pub transfer: Duration,
    /// Each sync of a group commit.
    pub sync: Duration,
}

impl Costs {
    /// Approximates the unit costs in docs/performance.md.
    pub const REFERENCE: Self = Self {
        bank_message: Duration::from_micros(13),
        signature: Duration::from_micros(15),
        request: Duration::from_nanos(2300),
        transfer: Duration::from_nanos(700),
        sync: Duration::from_micros(500),
    };
}

#[derive(Clone)]
pub struct SimulationConfig {
    pub seed: u64,
    pub topology: Topology,
    pub bank_count: u32,
    pub id_window: Duration,
    pub consensus: Config,
    pub store: StoreOptions,
    pub bank_limits: BankLimits,
    pub client: DispatchConfig,
    /// The mean time from a client's error to the next attempt. With `None` the bank gives up.
    pub retry_delay: Option<Duration>,
    pub transport: Transport,
    /// Each bank stands for this many that act alike, so each request costs this many times its
    /// bytes and its processor time.
    pub scale: u32,
    /// The bytes of votes, proposals and batch headers count this many times, to make up for
    /// intervals that are longer than in production.
    pub metadata_scale: u32,
    pub costs: Costs,
    /// Of each node, for `costs`.
    pub core_count: f64,
    /// A group commit takes from half to one and a half times this long.
    pub disk_latency: Duration,
    /// Added to a group commit for each byte of its batches.
    pub disk_time_per_byte: Duration,
    /// Verifying a batch, or executing a block, takes up to this long.
    pub processing_latency: Duration,
    /// Added to the execution of a block for each of its transfers.
    pub execution_time_per_transfer: Duration,
    /// How long a node collects inputs before it polls its core.
    pub poll_delay: Duration,
    /// A run with more steps violates `Progress`, so that a livelock is reported and does not hang.
    pub max_step_count: u64,
    /// If false, the nodes' states are not compared at each tick.
    pub has_tick_checks: bool,
    /// Prints what the nodes report, and every fault, to standard error.
    pub is_traced: bool,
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
            bank_limits: BankLimits::default(),
            client: DispatchConfig::default(),
            retry_delay: Some(Duration::from_millis(200)),
            transport: Transport::default(),
            scale: 1,
            metadata_scale: 1,
            costs: Costs::default(),
            core_count: 4.0,
            disk_latency: Duration::from_millis(1),
            disk_time_per_byte: Duration::ZERO,
            processing_latency: Duration::from_millis(1),
            execution_time_per_transfer: Duration::ZERO,
            poll_delay: Duration::ZERO,
            max_step_count: u64::MAX,
            has_tick_checks: true,
            is_traced: std::env::var_os("DIMORA_SIM_TRACE").is_some(),
        }
    }

    /// Keeps the intervals that production has under a high load, for a run whose load stands for one.
    pub fn with_full_pace(mut self) -> Self {
        self.consensus.max_proposal_interval = Duration::ZERO;
        self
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
