//! The ledger's evidence must name a cause for which a correct node left the view (R5). If it lists
//! findings beside its cause or in place of one, a correct node must have complained in that view.

use std::collections::{BTreeMap, BTreeSet};

use dimora_types::{Cause, Committee, Evidence, Rule, View};

use crate::violation::{CheckResult, require};

/// The causes that the primary's own signatures prove, the most severe first.
const PROOF_RULES: [Rule; 3] = [Rule::Misbehavior, Rule::Resignation, Rule::Handover];

/// What the correct nodes have done to end each view.
#[derive(Default)]
pub struct ViewEndings {
    /// The views in which one of them has complained.
    finding_views: BTreeSet<View>,
    /// The views that one of them has voted to end on live complaints.
    complaint_views: BTreeSet<View>,
    /// The other proofs that one of them has accepted, as the rule of its vote or by relaying it.
    proof_rules: BTreeSet<(View, Rule)>,
}

fn get_proof_rule(cause: Cause) -> Option<Rule> {
    match cause {
        Cause::Handover => Some(Rule::Handover),
        Cause::Resignation(_) => Some(Rule::Resignation),
        Cause::Misbehavior => Some(Rule::Misbehavior),
        Cause::Complaints => None,
    }
}

impl ViewEndings {
    pub fn record_vote(&mut self, view: View, rule: Rule) {
        if PROOF_RULES.contains(&rule) {
            self.proof_rules.insert((view, rule));
        } else {
            self.complaint_views.insert(view);
        }
    }

    pub fn record_complaint(&mut self, view: View) {
        self.finding_views.insert(view);
    }

    pub fn record_relayed_proof(&mut self, evidence: &Evidence) {
        let rule = get_proof_rule(evidence.proof.get_cause());
        (self.proof_rules).extend(rule.map(|rule| (evidence.view, rule)));
    }

    /// `current_view` is the highest view that a correct node has entered.
    pub fn check_evidence(
        &self,
        records: &BTreeMap<View, Evidence>,
        current_view: View,
        committee: &Committee,
    ) -> CheckResult {
        for (&view, evidence) in records {
            let cause = evidence.proof.get_cause();
            require!(
                Evidence,
                view < current_view,
                "the ledger records {cause:?} for view {view}, which has not ended"
            );
            let endorsements = evidence.proof.split_endorsements().1.iter();
            let findings = endorsements.clone().filter(|it| it.finding.is_some());
            let has_findings = findings.count() >= committee.weak_quorum();
            require!(
                Evidence,
                !has_findings || self.finding_views.contains(&view),
                "the ledger records findings for view {view}, in which no correct node complained"
            );
            let endorser_count = endorsements.filter(|it| it.supports(cause)).count();
            // Its verdict is `unconfirmed`, and names no cause.
            if has_findings && endorser_count < committee.weak_quorum() {
                continue;
            }
            let is_true = match get_proof_rule(cause) {
                // A primary can sign a more severe statement against itself than the one that it sent.
                Some(rule) => (PROOF_RULES.iter().skip_while(|it| **it != rule))
                    .any(|accepted| self.proof_rules.contains(&(view, *accepted))),
                None => self.complaint_views.contains(&view),
            };
            require!(
                Evidence,
                is_true,
                "the ledger records {cause:?} for view {view}, which no correct node left for that cause"
            );
        }
        Ok(())
    }
}
