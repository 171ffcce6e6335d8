//! Compares a report with the scenario's `[expect]` table.

use super::build::compute_percent;
use super::{QuorumOutage, Report};
use crate::checker::{ViolationKind, Violations};
use crate::scenario::{Quantity, Scenario};

fn find_max(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

/// A refusal that never came counts as the whole outage.
fn get_refusal_ms(outage: &QuorumOutage) -> f64 {
    let length_ms = outage
        .until_s
        .map_or(f64::INFINITY, |until_s| (until_s - outage.at_s) * 1000.0);
    outage.refusal_ms.unwrap_or(length_ms)
}

/// Service has resumed once one bank has a receipt and none is told that there is no quorum.
///
/// Only the last of several outages in quick succession can be followed by a receipt, so the wait
/// after an outage also ends at the start of the next.
fn find_max_resume_ms(outages: &[QuorumOutage]) -> f64 {
    let next_starts_s = outages
        .iter()
        .skip(1)
        .map(|it| it.at_s)
        .chain([f64::INFINITY]);
    find_max(
        outages
            .iter()
            .zip(next_starts_s)
            .filter_map(|(outage, next_start_s)| {
                let gap_ms = (next_start_s - outage.until_s?) * 1000.0;
                let receipt_ms = outage.resume_ms.unwrap_or(f64::INFINITY).min(gap_ms);
                Some(receipt_ms.max(outage.last_refusal_ms.unwrap_or(0.0)))
            }),
    )
}

pub fn check_expectations(scenario: &Scenario, report: &Report, violations: &Violations) {
    let expect = &scenario.expect;
    let scale_rate = |rate: Option<Quantity>| rate.map(|it| Quantity(it.0 * scenario.load_factor));
    let Report {
        replacements,
        quorum_outages: outages,
        ..
    } = report;
    let view_ends = || report.list_view_ends().map(|(_, end)| end);
    let false_count = view_ends().filter(|end| end.is_false).count();
    let stall_ms = find_max(view_ends().map(|it| it.stall_ms));
    let detection_ms = find_max(view_ends().filter_map(|it| it.detection_ms));
    let resume_ms = find_max_resume_ms(outages);
    let rss_mib = find_max(report.nodes.iter().map(|node| node.peak_rss_mib));
    let rejoin_ms = find_max(report.nodes.iter().filter_map(|node| node.rejoin_ms));
    for (key, limit, actual) in [
        (
            "max_false_replacements",
            expect.max_false_replacements,
            false_count as f64,
        ),
        (
            "min_replacements",
            expect.min_replacements,
            replacements.len() as f64,
        ),
        (
            "max_replacements",
            expect.max_replacements,
            replacements.len() as f64,
        ),
        (
            "max_wait_ms",
            expect.max_wait_ms,
            report.worst_bank.max_wait_ms,
        ),
        ("max_p50_ms", expect.max_p50_ms, report.latency_ms.p50),
        ("max_p99_ms", expect.max_p99_ms, report.latency_ms.p99),
        (
            "min_saved_per_s",
            scale_rate(expect.min_saved_per_s),
            report.saved_per_s,
        ),
        ("max_stall_ms", expect.max_stall_ms, stall_ms),
        ("max_detection_ms", expect.max_detection_ms, detection_ms),
        ("max_resume_ms", expect.max_resume_ms, resume_ms),
        (
            "max_refusal_ms",
            expect.max_refusal_ms,
            find_max(outages.iter().map(get_refusal_ms)),
        ),
        ("max_rejoin_ms", expect.max_rejoin_ms, rejoin_ms),
        ("max_rss_mib", expect.max_rss_mib, rss_mib),
        ("max_node_cores", expect.max_node_cores, report.node_cores),
        (
            "max_rejected_percent",
            expect.max_rejected_percent.map(|it| Quantity(it.0)),
            compute_percent(report.transfers.rejected, report.transfers.submitted),
        ),
        (
            "max_duplicate_percent",
            expect.max_duplicate_percent.map(|it| Quantity(it.0)),
            report.duplicate_percent.unwrap_or(f64::INFINITY),
        ),
        (
            "min_goodput_per_s",
            scale_rate(expect.min_goodput_per_s),
            report.goodput_per_s,
        ),
        (
            "max_attempt_p99_ms",
            expect.max_attempt_p99_ms,
            report.attempt_ms.p99,
        ),
        (
            "max_recovery_ms",
            expect.max_recovery_ms,
            report.recovery_ms.unwrap_or(f64::INFINITY),
        ),
    ] {
        let Some(limit) = limit.map(|limit| limit.0) else {
            continue;
        };
        let is_violated = if key.starts_with("min_") {
            actual < limit
        } else {
            actual > limit
        };
        if is_violated {
            let description = format!("{key} is {limit}, and the run had {actual}");
            violations.add(ViolationKind::UnmetExpectation, description);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fault_log::FaultLog;
    use crate::history::History;
    use crate::report::replacements::list_quorum_outages;

    #[test]
    fn refusal_after_the_first_receipt_delays_the_resumption() {
        let history = History {
            no_quorum_times_us: vec![4_000_000, 19_400_000, 39_000_000],
            ..History::default()
        };
        let faults = FaultLog {
            quorum_outages_us: vec![1_000_000..10_000_000, 30_000_000..40_000_000],
            ..FaultLog::default()
        };
        let mut outages = list_quorum_outages(&history, &faults);
        for outage in &mut outages {
            outage.resume_ms = Some(1300.0);
        }
        assert_eq!(find_max_resume_ms(&outages), 9400.0);
        assert_eq!(find_max_resume_ms(&outages[1..]), 1300.0);
    }
}
