//! P3, P4, P5, and an answer to every request.

use std::ops::Range;

use super::{ViolationKind, Violations};
use crate::fault_log::{Fault, FaultLog};
use crate::history::{History, Response, convert_to_s};
use crate::scenario::Action;
use crate::terms::Term;

const SECOND_US: u64 = 1_000_000;
/// P3: 10 s of low throughput, or 5 s for one request, and then 20 s for the replacement.
const THROUGHPUT_DEADLINE_US: u64 = 30 * SECOND_US;
const REQUEST_AGE_DEADLINE_US: u64 = 25 * SECOND_US;
/// From the entry into a view to its first receipt there are six steps. Each waits for the group commit
/// in flight and for its own.
const TAKEOVER_SYNC_COUNT: u64 = 12;
const P4_WINDOW_US: u64 = 600 * SECOND_US;

pub fn check_liveness(
    history: &History,
    terms: &[Term],
    faults: &FaultLog,
    violations: &Violations,
) {
    check_replacement_deadlines(history, terms, faults, violations);
    check_false_replacements(terms, faults, violations);
    let ends_without_quorum = faults.has_open_outage();
    for term in terms
        .iter()
        .filter(|term| term.end.as_ref().is_some_and(|end| end.rule.is_none()))
    {
        if !ends_without_quorum {
            violations.add(
                ViolationKind::InvalidEvidence,
                format!("view {} has none", term.view),
            );
        }
    }
    for (bank, exchange) in history.list_exchanges() {
        let sent_s = convert_to_s(exchange.sent_us);
        let is_within = |it: &Range<u64>| it.start < exchange.sent_us && exchange.ended_us < it.end;
        match exchange.response {
            Response::Receipt { height, .. } if faults.quorum_outages_us.iter().any(is_within) => {
                let description =
                    format_args!("bank {bank} sent at {sent_s} s, got block {height}");
                violations.add(ViolationKind::ProgressWithoutQuorum, description);
            }
            Response::Unanswered if !ends_without_quorum => {
                let description = format_args!("bank {bank} sent at {sent_s} s, got no receipt");
                violations.add(ViolationKind::Unanswered, description);
            }
            _ => {}
        }
    }
}

/// Returns how long P3 lets a primary behave like this, or `None` if P3 permits it.
fn get_deadline_us(fault: &Fault) -> Option<u64> {
    match fault {
        Fault::Hostile(Action::Throttle { ratio }) if ratio.0 < 0.8 => Some(THROUGHPUT_DEADLINE_US),
        Fault::Hostile(
            Action::Delay { delay_ms }
            | Action::Censor {
                delay_ms: Some(delay_ms),
                ..
            },
        ) => (delay_ms.0 >= 5000.0).then_some(REQUEST_AGE_DEADLINE_US),
        Fault::Hostile(Action::Censor { .. }) | Fault::Down | Fault::Unreachable => {
            Some(REQUEST_AGE_DEADLINE_US)
        }
        Fault::Hostile(_) => None,
    }
}

fn check_replacement_deadlines(
    history: &History,
    terms: &[Term],
    faults: &FaultLog,
    violations: &Violations,
) {
    let last_activity_us = history
        .list_exchanges()
        .map(|(_, it)| it.ended_us)
        .max()
        .unwrap_or(0);
    for term in terms {
        let term_end_us = term.end.as_ref().map_or(last_activity_us, |end| {
            let takeover_us = end.left_at_us..end.first_receipt_us;
            end.first_receipt_us - faults.measure_slow_syncs_us(takeover_us, TAKEOVER_SYNC_COUNT)
        });
        for span in faults.spans.iter().filter(|span| span.node == term.primary) {
            let Some(allowance_us) = get_deadline_us(&span.fault) else {
                continue;
            };
            let Some(onset_us) = span.find_onset_us(term.start_us, history) else {
                continue;
            };
            let deadline_us = onset_us + allowance_us;
            if deadline_us < term_end_us.min(span.time_us.end)
                && !faults.has_outage_during(onset_us..deadline_us)
            {
                let description = format!(
                    "node {} was {:?} from {} s and still the primary at {} s",
                    term.primary,
                    span.fault,
                    convert_to_s(onset_us),
                    convert_to_s(deadline_us)
                );
                violations.add(ViolationKind::MissedReplacement, description);
            }
        }
    }
}

fn check_false_replacements(terms: &[Term], faults: &FaultLog, violations: &Violations) {
    let false_ends = terms.iter().filter(|term| term.is_falsely_ended(faults));
    let times_us: Vec<_> = false_ends
        .filter_map(|it| Some(it.end.as_ref()?.first_vote_us))
        .collect();
    for pair in times_us
        .windows(2)
        .filter(|pair| pair[0].abs_diff(pair[1]) < P4_WINDOW_US)
    {
        let (first_s, second_s) = (convert_to_s(pair[0]), convert_to_s(pair[1]));
        let description =
            format!("correct primaries were replaced at {first_s} s and {second_s} s");
        violations.add(ViolationKind::ExcessReplacements, description);
    }
}
