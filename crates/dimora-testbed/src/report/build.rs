//! Computes the report from the history and the runner's observations.

use dimora_types::ViewEndKind;

use super::{
    ClusterSample, ForwarderReport, Latency, LoadSummary, Observations, Report, Second,
    replacements,
};
use crate::history::{History, convert_to_ms, convert_to_s};
use crate::network::ForwarderStatistics;
use crate::scenario::Scenario;
use crate::terms::Term;

/// Rounds to two decimal places. Returns 0 if `total` is 0.
fn compute_percent(part: u64, total: u64) -> f64 {
    (part as f64 * 1e4 / total.max(1) as f64).round() / 100.0
}

impl Report {
    /// `history` may be condensed, because all counts come from `summary`. Leaves `violations` empty.
    pub fn build(
        scenario: &Scenario,
        summary: &LoadSummary,
        history: &History,
        terms: &[Term],
        observed: Observations,
    ) -> Self {
        let load_s = scenario.load_duration().as_secs_f64();
        // A cluster that needs longer than the load lasts is not credited with the offered rate.
        let (first_us, last_us) = summary.receipt_span_us.unwrap_or_default();
        let duration_s = load_s.max(convert_to_s(last_us - first_us));
        let window = scenario.get_goodput_window();
        let window_s = (window.end - window.start).as_secs_f64();
        let (transfers, duplicates) = (summary.transfers, observed.duplicates);
        let instant_count = summary.instant_latency.count_samples();
        let worst_banks = summary.list_worst_banks();
        let sent_bytes = observed.nodes.iter().map(|node| node.sent_bytes);
        let max_sent_mbit = sent_bytes.max().unwrap_or(0) as f64 * 8.0 / 1e6;
        let list_view_ends =
            |kind| replacements::list_view_ends(kind, terms, history, &observed.faults);
        Self {
            saved_per_s: ((transfers.settled + transfers.rejected) as f64 / duration_s).round(),
            signed_requests_per_s: (summary.receipt_count as f64 / duration_s).round(),
            goodput_per_s: (summary.goodput_count as f64 / window_s).round(),
            transfers,
            replayed_old_id_count: summary.replayed_old_id_count,
            refused_percent: compute_percent(transfers.refused, transfers.submitted),
            unserved_transfer_count: summary.unserved_count,
            duplicate_percent: (duplicates.request_count > 0)
                .then(|| compute_percent(duplicates.duplicate_count, duplicates.request_count)),
            latency_ms: Latency::from(&summary.latency),
            attempt_ms: Latency::from(&summary.attempt_latency),
            instant_count,
            instant_ms: (instant_count > 0).then(|| Latency::from(&summary.instant_latency)),
            recovery_ms: summary.recovery.find_recovery_ms(),
            catch_up_s: measure_catch_up_s(&observed.samples),
            worst_bank: worst_banks.first().copied().unwrap_or_default(),
            replacements: list_view_ends(ViewEndKind::Replacement),
            handovers: list_view_ends(ViewEndKind::Handover),
            resignations: list_view_ends(ViewEndKind::Resignation),
            timeline: build_timeline(summary, &observed.samples),
            max_node_mbit_s: (max_sent_mbit / load_s * 10.0).round() / 10.0,
            nodes: observed.nodes,
            generator_lateness_p99_ms: Latency::from(&summary.lateness).p99,
            forwarder: observed.forwarder.as_ref().map(build_forwarder_report),
            violations: Vec::new(),
            warnings: Vec::new(),
            worst_banks,
            read_count: summary.read_count,
            read_latency_ms: Latency::from(&summary.read_latency),
            quorum_outages: replacements::list_quorum_outages(history, &observed.faults),
            events: observed.events,
            testbed_cpu_s: observed.testbed_cpu_s,
        }
    }
}

/// Announcements of healthy nodes differ by fewer blocks than this.
const MAX_HEALTHY_LAG_BLOCK_COUNT: u64 = 32;

/// There is one sample per second, and the node has caught up by the one after its last late one.
pub(super) fn measure_catch_up_s(samples: &[ClusterSample]) -> usize {
    let periods = samples.split(|it| it.lag_block_count <= MAX_HEALTHY_LAG_BLOCK_COUNT);
    let longest = periods.map(<[_]>::len).filter(|length| *length > 0).max();
    longest.map_or(0, |length| length + 1)
}

fn build_forwarder_report(statistics: &ForwarderStatistics) -> ForwarderReport {
    ForwarderReport {
        lateness_ms: Latency::from(&statistics.lateness),
        packet_count: statistics.packet_count,
        dropped_percent: compute_percent(statistics.dropped_count, statistics.packet_count),
        tunnel_loss_percent: compute_percent(
            (statistics.tunnel_sent_count).saturating_sub(statistics.tunnel_received_count),
            statistics.tunnel_sent_count,
        ),
    }
}

fn build_timeline(summary: &LoadSummary, samples: &[ClusterSample]) -> Vec<Second> {
    let build_second = |second: usize| {
        let ended = summary.seconds.get(second).cloned().unwrap_or_default();
        Second {
            second,
            saved: ended.saved,
            refused: ended.refused,
            p99_ms: convert_to_ms(ended.latency.get_percentile_us(99)),
            max_ms: convert_to_ms(ended.latency.get_percentile_us(100)),
            cluster: samples.get(second).cloned().unwrap_or_default(),
        }
    };
    let second_count = summary.seconds.len().max(samples.len());
    (0..second_count).map(build_second).collect()
}
