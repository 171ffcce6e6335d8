//! Renders a verdict for an operator.

use dimora_types::{BankId, ResignationReason, Rule, ViewEndKind};

use crate::limits::{
    BANK_OVERTAKE, DEADLINE, EPISODE_COUNT, LAG, LATE_EPISODE_COUNT, OVERTAKE, REQUEST_AGE,
    THROUGHPUT_PERCENT, THROUGHPUT_WINDOW,
};
use crate::verdict::Verdict;

const LISTED_BANK_COUNT: usize = 5;

/// Returns a few lines that say who was replaced, under which rule, who measured what and which
/// banks were held.
pub fn explain_verdict(verdict: &Verdict, get_bank_name: impl Fn(BankId) -> String) -> String {
    let Verdict {
        view,
        old_primary,
        new_primary,
        rule,
        witnesses,
        lanes,
        banks,
        ..
    } = verdict;
    let event = match ViewEndKind::from(*rule) {
        _ if *rule == Rule::Unconfirmed => "was followed as master primary by",
        ViewEndKind::Replacement => "was replaced as master primary by",
        ViewEndKind::Handover => "handed over as master primary to",
        ViewEndKind::Resignation => "resigned as master primary, and was followed by",
    };
    let mut lines = vec![
        format!("View {view}: node {old_primary} {event} node {new_primary}."),
        format!("Rule {rule}: {}.", describe_rule(*rule)),
    ];
    lines.extend(verdict.primary_statement.map(|rule| {
        let statement = describe_rule(rule);
        format!("The primary's own signatures state, under rule {rule}: {statement}.")
    }));
    lines.extend(
        verdict
            .resignation_reason
            .map(|reason| format!("Reason: {}.", describe_reason(reason))),
    );
    let endorsers: Vec<_> = verdict.endorsers.iter().map(ToString::to_string).collect();
    if *rule != Rule::Unconfirmed {
        lines.push(if endorsers.is_empty() {
            "No node endorses this evidence, so it does not prove that the view ended for this cause."
                .into()
        } else {
            format!(
                "Nodes that left the view for this cause: {}.",
                endorsers.join(", ")
            )
        });
    }
    if verdict.time.is_none() && !witnesses.is_empty() {
        lines.push(format!(
            "{} nodes were complaining as they left the view. Up to f of them may be faulty.",
            witnesses.len()
        ));
    }
    if !banks.is_empty() {
        let names: Vec<_> = banks
            .iter()
            .take(LISTED_BANK_COUNT)
            .copied()
            .map(get_bank_name)
            .collect();
        let others = match banks.len() - names.len() {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        lines.push(format!(
            "Banks held, worst first: {}{others}.",
            names.join(", ")
        ));
    }
    if !lanes.is_empty() {
        let lanes: Vec<_> = lanes.iter().map(ToString::to_string).collect();
        lines.push(format!("Lanes held: {}.", lanes.join(", ")));
    }
    if !witnesses.is_empty() {
        lines.push("  node  rule          measured  batch delay  master/s  best backup/s".into());
        lines.extend(witnesses.iter().map(|witness| {
            format!(
                "  {:>4}  {:<12}  {:>5} ms  {:>8} ms  {:>8}  {:>13}",
                witness.node,
                witness.rule,
                witness.measured_ms,
                witness.max_batch_delay_ms,
                witness.master_transfers_per_s,
                witness.best_backup_transfers_per_s,
            )
        }));
        lines.push("These signed measurements show a shortfall. They do not show intent.".into());
    }
    lines.join("\n")
}

fn describe_rule(rule: Rule) -> String {
    match rule {
        Rule::Lag => format!(
            "its proposals were over {:?} behind the backups for {:?} or more in total",
            LAG.margin, LAG.budget
        ),
        Rule::BankLatency => format!(
            "it let newer batches overtake one bank by {BANK_OVERTAKE:?} in {LATE_EPISODE_COUNT} \
             of that bank's last {EPISODE_COUNT} episodes"
        ),
        Rule::Overtake => {
            format!("it omitted a batch while it proposed batches {OVERTAKE:?} newer")
        }
        Rule::Throughput => format!(
            "it committed under {THROUGHPUT_PERCENT}% of the backups' mean for {THROUGHPUT_WINDOW:?}"
        ),
        Rule::RequestAge => {
            format!("it left a request uncommitted for {REQUEST_AGE:?} after a backup committed it")
        }
        Rule::Unreachable => "it was unreachable while a quorum was responsive".into(),
        Rule::NoProgress => {
            "it made no progress before the timeout while a quorum was responsive".into()
        }
        Rule::Misbehavior => "it signed two contradictory messages, which are the proof".into(),
        Rule::Handover => {
            "it handed over at its owner's request, or because it was barred or far behind".into()
        }
        Rule::Deadline => format!("it left a certified batch uncommitted for {DEADLINE:?} or more"),
        Rule::Resignation => "it could not go on in its view, and resigned".into(),
        Rule::Mixed => "a quorum complained, but no f+1 nodes under the same rule".into(),
        Rule::Unconfirmed => {
            "no f+1 nodes endorse one cause, so it is not proved why the view ended".into()
        }
    }
}

fn describe_reason(reason: ResignationReason) -> &'static str {
    match reason {
        ResignationReason::UnprovableProposal => "it could not prove its own proposal",
        ResignationReason::OldRuleVersion => "it held a proposal of an earlier rule version",
        ResignationReason::StaleTime => "the time of its proposal was no longer current",
    }
}
