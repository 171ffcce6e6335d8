//! Measures replacements and quorum outages from the banks' side: by the times of receipts.

use std::ops::Range;

use dimora_types::ViewEndKind;

use super::{QuorumOutage, Replacement};
use crate::fault_log::{FaultLog, OPEN_END_US};
use crate::history::{History, convert_to_ms, convert_to_s};
use crate::terms::Term;

fn list_receipt_times_us(history: &History, window_us: Range<u64>) -> Vec<u64> {
    let receipts = history
        .list_exchanges()
        .filter(|(_, it)| it.height().is_some());
    receipts
        .map(|(_, it)| it.ended_us)
        .filter(|time_us| window_us.contains(time_us))
        .collect()
}

pub(super) fn list_view_ends(
    kind: ViewEndKind,
    terms: &[Term],
    history: &History,
    faults: &FaultLog,
) -> Vec<Replacement> {
    let build_replacement = |term: &Term| {
        let end = term.end.as_ref().filter(|end| end.kind() == kind)?;
        let mut times_us = list_receipt_times_us(history, end.first_vote_us..end.first_receipt_us);
        times_us.extend([end.first_vote_us, end.first_receipt_us]);
        times_us.sort_unstable();
        let causes = faults.list_causes(term.primary, end.first_vote_us);
        let onset_us = causes
            .filter_map(|span| span.find_onset_us(term.start_us, history))
            .min();
        Some(Replacement {
            at_s: convert_to_s(end.first_receipt_us),
            old_primary: term.primary,
            new_primary: end.next_primary,
            rule: end.rule,
            is_false: term.is_falsely_ended(faults),
            stall_ms: convert_to_ms(times_us.windows(2).map(|pair| pair[1] - pair[0]).max()?),
            bank_ranks: end.banks.iter().map(|bank| bank.0).collect(),
            view: term.view.0,
            detection_ms: onset_us.map(|it| convert_to_ms(end.first_receipt_us.saturating_sub(it))),
        })
    };
    terms.iter().filter_map(build_replacement).collect()
}

pub(super) fn list_quorum_outages(history: &History, faults: &FaultLog) -> Vec<QuorumOutage> {
    let build_outage = |outage_us: &Range<u64>| {
        let refusals_us = history
            .no_quorum_times_us
            .iter()
            .filter(|it| outage_us.contains(it));
        // A receipt for an earlier request may be from a block that was ordered before the outage.
        let resumed = history
            .list_exchanges()
            .filter(|(_, it)| it.height().is_some() && it.sent_us > outage_us.start);
        let resume_us = resumed
            .map(|(_, it)| it.ended_us)
            .filter(|time_us| *time_us >= outage_us.end)
            .min();
        let starts_us = faults.quorum_outages_us.iter().map(|it| it.start);
        let next_start_us = starts_us.filter(|it| *it > outage_us.start).min();
        let quorum_us = outage_us.end..next_start_us.unwrap_or(OPEN_END_US);
        let late_refusals_us = history
            .no_quorum_times_us
            .iter()
            .filter(|it| quorum_us.contains(it));
        QuorumOutage {
            at_s: convert_to_s(outage_us.start),
            until_s: (outage_us.end != OPEN_END_US).then(|| convert_to_s(outage_us.end)),
            refusal_ms: refusals_us
                .min()
                .map(|time_us| convert_to_ms(time_us - outage_us.start)),
            resume_ms: resume_us.map(|time_us| convert_to_ms(time_us - outage_us.end)),
            last_refusal_ms: late_refusals_us
                .max()
                .map(|time_us| convert_to_ms(time_us - outage_us.end)),
        }
    };
    faults.quorum_outages_us.iter().map(build_outage).collect()
}
