//! Computes the report from the history and the runner's observations.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{BankId, TransferStatus, ViewEndKind};

use super::recovery::find_recovery_ms;
use super::{
    BankWait, ForwarderReport, Latency, Observations, Report, TransferCounts, latency, replacements,
};
use crate::history::{Exchange, History, Purpose, Response, convert_to_ms, convert_to_s};
use crate::network::ForwarderStatistics;
use crate::scenario::{Quantity, Scenario};
use crate::terms::Term;

const WORST_BANK_COUNT: usize = 10;

impl Report {
    /// Leaves `violations` empty.
    pub fn build(
        scenario: &Scenario,
        history: &History,
        terms: &[Term],
        observed: Observations,
    ) -> Self {
        let measured: Vec<(BankId, &Exchange)> = history
            .list_write_requests()
            .map(|call| (call.sender(), &call.exchange))
            .filter(|(bank, _)| !scenario.expect.is_ignored(*bank))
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
        let latencies_us = measured.iter().map(|(_, it)| it.latency_us());
        let transfers = count_transfers(history);
        let worst_banks = list_worst_banks(&measured);
        let lateness_us = history
            .list_exchanges()
            .map(|(_, it)| it.sent_us.saturating_sub(it.scheduled_us));
        let node_threads = observed.nodes.iter().flat_map(|node| &node.threads);
        let node_busy_percent = node_threads.fold(0.0, |sum, it| sum + it.busy_percent);
        let reads = history.reads.iter();
        let list_view_ends =
            |kind| replacements::list_view_ends(kind, terms, history, &observed.faults);
        Self {
            saved_per_s: ((transfers.settled + transfers.rejected) as f64 / duration_s).round(),
            signed_requests_per_s: (receipt_times_us.len() as f64 / duration_s).round(),
            transfers,
            latency_ms: Latency::measure(latencies_us.clone()),
            latency_histogram: latency::build_histogram(latencies_us),
            worst_bank: worst_banks.first().copied().unwrap_or_default(),
            replacements: list_view_ends(ViewEndKind::Replacement),
            handovers: list_view_ends(ViewEndKind::Handover),
            resignations: list_view_ends(ViewEndKind::Resignation),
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
            replayed_old_id_count: (history.transfers.iter())
                .filter(|call| call.purpose == Purpose::OldId && call.result.is_some())
                .count(),
            duplicate_percent: observed.duplicate_percent,
            is_presigned: scenario.is_presigned,
            goodput_per_s: measure_goodput_per_s(scenario, history),
            attempt_ms: Latency::measure(
                history.attempt_durations_us.iter().map(|it| u64::from(*it)),
            ),
            recovery_ms: find_recovery_ms(scenario, measured.iter().map(|(_, it)| *it)),
            node_cores: node_busy_percent.round() / 100.0,
            generator_threads: observed.generator_threads,
            forwarder: observed.forwarder.map(ForwarderReport::from),
        }
    }
}

impl From<ForwarderStatistics> for ForwarderReport {
    fn from(statistics: ForwarderStatistics) -> Self {
        let get_lateness_ms = |it| convert_to_ms(statistics.lateness_us.value_at_quantile(it));
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(get_lateness_ms);
        Self {
            lateness_ms: Latency { p50, p99, max },
            packet_count: statistics.packet_count,
            dropped_percent: compute_percent(statistics.dropped_count, statistics.packet_count),
        }
    }
}

/// Returns 0 if `total_count` is 0.
pub(super) fn compute_percent(count: u64, total_count: u64) -> f64 {
    100.0 * count as f64 / total_count.max(1) as f64
}

fn measure_goodput_per_s(scenario: &Scenario, history: &History) -> f64 {
    let [start, end] = match scenario.expect.goodput_window_s {
        Some(window_s) => window_s.map(Quantity::as_seconds),
        None => [Duration::ZERO, scenario.load_duration()],
    };
    let saved = history.transfers.iter().filter(|call| {
        call.purpose == Purpose::Payment
            && call.result.is_some()
            && (start..end).contains(&Duration::from_micros(call.exchange.ended_us))
    });
    (saved.count() as f64 / (end - start).as_secs_f64()).round()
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
            Some(
                TransferStatus::Rejected(_)
                | TransferStatus::Conflict(_)
                | TransferStatus::CheckConflict(..),
            ) => counts.rejected += 1,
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
