//! The report of one run. Its JSON form is an interface: fields are added, never renamed.

mod expectations;
mod html;
mod latency;
mod plot;
mod replacements;
mod summary;

use std::collections::BTreeMap;

use dimora_types::{BankId, ReplicaStatus, Rule, TransferStatus};
use serde::Serialize;

pub use expectations::check_expectations;
pub use html::render_html;
pub use latency::Latency;

use crate::fault_log::FaultLog;
use crate::history::{Exchange, History, Purpose, Response, convert_to_ms, convert_to_s};
use crate::scenario::Scenario;
use crate::terms::Term;

const WORST_BANK_COUNT: usize = 10;

#[derive(Debug, Serialize)]
pub struct Report {
    pub transfers: TransferCounts,
    pub saved_per_s: f64,
    pub signed_requests_per_s: f64,
    /// Of the signed requests that carry transfers.
    pub latency_ms: Latency,
    pub worst_bank: BankWait,
    pub replacements: Vec<Replacement>,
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
    pub p99_ms: f64,
    pub max_ms: f64,
    #[serde(flatten)]
    pub cluster: ClusterSample,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ClusterSample {
    pub max_rss_mib: f64,
    /// One correct node's measurements, by instance. The master is first.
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
}

#[derive(Debug, Serialize)]
pub struct QuorumOutage {
    pub at_s: f64,
    pub until_s: Option<f64>,
    /// From `at_s` until a bank was told that there is no quorum.
    pub refusal_ms: Option<f64>,
    /// From `until_s` until the first receipt for a request that was sent after `at_s`.
    pub resume_ms: Option<f64>,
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
    pub faults: FaultLog,
    pub events: Vec<FiredEvent>,
    /// One per second.
    pub samples: Vec<ClusterSample>,
    pub nodes: Vec<NodeUsage>,
    pub testbed_cpu_s: f64,
}

impl ClusterSample {
    pub fn new(status: Option<&ReplicaStatus>, max_rss_mib: f64) -> Self {
        let instances = || status.iter().flat_map(|status| &status.watchdog.instances);
        Self {
            max_rss_mib,
            instance_lag_ms: instances().map(|it| it.lag_ms).collect(),
            instance_transfers_per_s: instances().map(|it| it.transfers_per_s).collect(),
        }
    }
}

impl Report {
    /// Leaves `violations` empty.
    pub fn build(
        scenario: &Scenario,
        history: &History,
        terms: &[Term],
        observed: Observations,
    ) -> Self {
        let is_ignored = |bank: BankId| {
            scenario
                .expect
                .ignored_ranks
                .is_some_and(|it| it.contains(bank.0))
        };
        let measured: Vec<(BankId, &Exchange)> = history
            .list_write_requests()
            .map(|call| (call.sender(), &call.exchange))
            .filter(|(bank, exchange)| !is_ignored(*bank) && exchange.response != Response::Refused)
            .collect();
        let answered = history
            .list_write_requests()
            .filter(|call| call.result.is_some());
        let mut receipt_times_us: Vec<_> = answered.map(|call| call.exchange.ended_us).collect();
        receipt_times_us.sort_unstable();
        // A cluster that needs longer than the load lasts is not credited with the offered rate.
        let receipt_span_us = receipt_times_us
            .last()
            .map_or(0, |last| last - receipt_times_us[0]);
        let duration_s = scenario
            .load_duration()
            .as_secs_f64()
            .max(convert_to_s(receipt_span_us));
        let transfers = count_transfers(history);
        let worst_banks = list_worst_banks(&measured);
        let lateness_us = history
            .list_exchanges()
            .map(|(_, it)| it.sent_us.saturating_sub(it.scheduled_us));
        let reads = history
            .reads
            .iter()
            .filter(|read| read.exchange.response != Response::Refused);
        Self {
            saved_per_s: ((transfers.settled + transfers.rejected) as f64 / duration_s).round(),
            signed_requests_per_s: (receipt_times_us.len() as f64 / duration_s).round(),
            transfers,
            latency_ms: Latency::measure(measured.iter().map(|(_, it)| it.latency_us())),
            worst_bank: worst_banks.first().copied().unwrap_or_default(),
            replacements: replacements::list_replacements(terms, history, &observed.faults),
            timeline: latency::build_timeline(history, &measured, &observed.samples),
            nodes: observed.nodes,
            generator_lateness_p99_ms: Latency::measure(lateness_us).p99,
            violations: Vec::new(),
            worst_banks,
            read_count: history
                .reads
                .iter()
                .filter(|read| read.result.is_some())
                .count(),
            read_latency_ms: Latency::measure(reads.map(|read| read.exchange.latency_us())),
            quorum_outages: replacements::list_quorum_outages(history, &observed.faults),
            events: observed.events,
            testbed_cpu_s: observed.testbed_cpu_s,
        }
    }
}

fn count_transfers(history: &History) -> TransferCounts {
    let mut counts = TransferCounts::default();
    for call in history
        .transfers
        .iter()
        .filter(|call| call.purpose == Purpose::Payment)
    {
        counts.submitted += 1;
        counts.refused += u64::from(call.exchange.response == Response::Refused);
        match call.result.map(|result| result.status) {
            Some(TransferStatus::Settled | TransferStatus::Pending) => counts.settled += 1,
            Some(TransferStatus::Rejected(_)) => counts.rejected += 1,
            Some(TransferStatus::Unknown(_)) | None => counts.unanswered += 1,
        }
    }
    counts
}

fn list_worst_banks(exchanges: &[(BankId, &Exchange)]) -> Vec<BankWait> {
    let mut waits_us = BTreeMap::<BankId, u64>::new();
    for (bank, exchange) in exchanges {
        let wait_us = waits_us.entry(*bank).or_default();
        *wait_us = exchange.latency_us().max(*wait_us);
    }
    let mut waits_us: Vec<_> = waits_us.into_iter().collect();
    waits_us.sort_by_key(|(_, wait_us)| std::cmp::Reverse(*wait_us));
    let convert = |(bank, wait_us): (BankId, u64)| BankWait {
        rank: bank.0,
        max_wait_ms: convert_to_ms(wait_us),
    };
    waits_us
        .into_iter()
        .take(WORST_BANK_COUNT)
        .map(convert)
        .collect()
}
