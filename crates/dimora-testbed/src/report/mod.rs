//! The report of one run. Its JSON form is an interface: fields are added, never renamed.

mod build;
mod expectations;
mod html;
mod latency;
mod plot;
mod recovery;
mod replacements;
mod summary;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use dimora_types::{ReplicaStatus, Rule, ViewEndKind};
use serde::Serialize;

pub use expectations::check_expectations;
pub use html::render_html;
pub use latency::Latency;

use crate::fault_log::FaultLog;
use crate::network::ForwarderStatistics;
use crate::thread_usage::ThreadUsage;

#[derive(Debug, Serialize)]
pub struct Report {
    pub transfers: TransferCounts,
    pub saved_per_s: f64,
    pub signed_requests_per_s: f64,
    /// Of the signed requests that carry transfers.
    pub latency_ms: Latency,
    pub worst_bank: BankWait,
    pub replacements: Vec<Replacement>,
    pub handovers: Vec<Replacement>,
    pub resignations: Vec<Replacement>,
    pub timeline: Vec<Second>,
    pub nodes: Vec<NodeUsage>,
    pub generator_lateness_p99_ms: f64,
    pub violations: Vec<String>,
    pub worst_banks: Vec<BankWait>,
    pub read_count: usize,
    pub read_latency_ms: Latency,
    pub quorum_outages: Vec<QuorumOutage>,
    pub events: Vec<FiredEvent>,
    /// CPU time of the load generators and the link shaper.
    pub testbed_cpu_s: f64,
    pub is_presigned: bool,
    /// The preloaded transfers that were sent again and answered.
    pub replayed_old_id_count: usize,
    pub duplicate_percent: Option<f64>,
    /// Payments whose receipt arrived during the load, or during `expect.goodput_window_s`.
    pub goodput_per_s: f64,
    /// From each submission to the client library until its receipt, refusal or timeout.
    pub attempt_ms: Latency,
    pub recovery_ms: Option<f64>,
    /// The sum of `busy_percent` over the threads of all nodes, in cores.
    pub node_cores: f64,
    pub generator_threads: Vec<ThreadUsage>,
    /// `None` unless the links carry real packets.
    pub forwarder: Option<ForwarderReport>,
    /// The number of the requests of `latency_ms`, by their whole milliseconds.
    pub latency_histogram: BTreeMap<u64, u64>,
}

#[derive(Debug, Serialize)]
pub struct ForwarderReport {
    /// What the testbed added to each packet's delay.
    pub lateness_ms: Latency,
    pub packet_count: u64,
    /// By the scenario's loss, partitions and full queues.
    pub dropped_percent: f64,
}

#[derive(Debug, Default, Serialize)]
pub struct TransferCounts {
    pub submitted: u64,
    /// Includes two-phase transfers whose amount was reserved.
    pub settled: u64,
    pub rejected: u64,
    pub unanswered: u64,
    /// The part of `unanswered` that the cluster declined as overloaded.
    pub refused: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct BankWait {
    pub rank: u32,
    pub max_wait_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct Replacement {
    pub at_s: f64,
    pub old_primary: usize,
    pub new_primary: usize,
    pub rule: Option<Rule>,
    pub is_false: bool,
    pub stall_ms: f64,
    pub bank_ranks: Vec<u32>,
    pub view: u64,
    /// From the onset of the old primary's fault to `at_s`.
    pub detection_ms: Option<f64>,
}

/// Counts the requests that ended in this second.
#[derive(Debug, Default, Serialize)]
pub struct Second {
    pub second: usize,
    pub saved: u64,
    pub refused: u64,
    pub p99_ms: f64,
    pub max_ms: f64,
    #[serde(flatten)]
    pub cluster: ClusterSample,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ClusterSample {
    pub max_rss_mib: f64,
    /// One correct node's measurements, by instance. The master is first. They are empty if no
    /// node measures, except that the rates are 0 without a quorum.
    pub instance_lag_ms: Vec<u64>,
    pub instance_transfers_per_s: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeUsage {
    pub index: usize,
    pub cpu_s: f64,
    pub peak_rss_mib: f64,
    pub sent_bytes: u64,
    pub disk_bytes: u64,
    /// The longest time from a start during the load until the node votes and is up to date.
    pub rejoin_ms: Option<f64>,
    pub threads: Vec<ThreadUsage>,
}

#[derive(Debug, Serialize)]
pub struct QuorumOutage {
    pub at_s: f64,
    pub until_s: Option<f64>,
    /// From `at_s` until a bank was told that there is no quorum.
    pub refusal_ms: Option<f64>,
    /// From `until_s` until the first receipt for a request that was sent after `at_s`.
    pub resume_ms: Option<f64>,
    /// From `until_s` until a bank was last told that there is no quorum, before the next outage.
    pub last_refusal_ms: Option<f64>,
}

/// An event with its selectors resolved.
#[derive(Clone, Debug, Serialize)]
pub struct FiredEvent {
    pub at_s: f64,
    pub kind: String,
    pub nodes: Vec<usize>,
}

/// What the runner observed, apart from the history.
#[derive(Debug, Default)]
pub struct Observations {
    pub duplicate_percent: Option<f64>,
    pub faults: FaultLog,
    pub events: Vec<FiredEvent>,
    /// One per second.
    pub samples: Vec<ClusterSample>,
    pub nodes: Vec<NodeUsage>,
    pub testbed_cpu_s: f64,
    pub generator_threads: Vec<ThreadUsage>,
    pub forwarder: Option<ForwarderStatistics>,
}

impl Report {
    /// Returns the replacements, the handovers and the resignations.
    pub fn list_view_ends(&self) -> impl Iterator<Item = (ViewEndKind, &Replacement)> {
        let lists = [&self.replacements, &self.handovers, &self.resignations];
        (ViewEndKind::ALL.into_iter().zip(lists))
            .flat_map(|(kind, ends)| ends.iter().map(move |end| (kind, end)))
    }
}

impl ClusterSample {
    pub fn new(status: Option<&ReplicaStatus>, max_rss_mib: f64) -> Self {
        let lags = status.filter(|it| it.is_measuring).into_iter();
        let rates = status.filter(|it| it.is_measuring || it.voting_node_count < it.quorum);
        Self {
            max_rss_mib,
            instance_lag_ms: (lags.flat_map(|status| &status.watchdog.instances))
                .map(|it| it.lag_ms)
                .collect(),
            instance_transfers_per_s: (rates.iter().flat_map(|status| &status.watchdog.instances))
                .map(|it| it.transfers_per_s)
                .collect(),
        }
    }
}
