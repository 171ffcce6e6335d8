//! Terms: each master view of a run, with its primary and the way in which it ended.

use std::collections::BTreeMap;

use dimora_types::{BankId, Committee, Height, Rule, View, ViewEndKind};

use crate::fault_log::FaultLog;
use crate::history::History;

/// What is known about the end of one view, from the nodes' events and from the ledger.
#[derive(Clone, Debug, Default)]
pub struct ViewEnd {
    pub first_vote_us: Option<u64>,
    /// When the first correct node entered a later view.
    pub left_at_us: Option<u64>,
    /// The first block that a later primary proposed.
    pub next_height: Option<Height>,
    pub rule: Option<Rule>,
    /// The banks that the evidence names, worst first.
    pub banks: Vec<BankId>,
}

/// The master's views as correct nodes have reported them.
#[derive(Clone, Debug, Default)]
pub struct ViewLog {
    /// The view in which the run started.
    pub first: View,
    pub current: View,
    ends: BTreeMap<View, ViewEnd>,
}

impl ViewLog {
    pub fn get_end(&mut self, view: View) -> &mut ViewEnd {
        self.ends.entry(view).or_default()
    }

    pub fn enter_view(&mut self, view: View, now_us: u64) {
        while self.current < view {
            self.get_end(self.current).left_at_us = Some(now_us);
            self.current = self.current.next();
        }
    }

    pub fn get_last_change_us(&self) -> Option<u64> {
        self.ends.values().filter_map(|end| end.left_at_us).max()
    }
}

#[derive(Clone, Debug)]
pub struct Term {
    pub view: View,
    pub primary: usize,
    pub start_us: u64,
    pub end: Option<TermEnd>,
}

#[derive(Clone, Debug)]
pub struct TermEnd {
    pub next_primary: usize,
    pub first_vote_us: u64,
    /// When the first correct node entered a later view.
    pub left_at_us: u64,
    /// When a bank first held a receipt under a later primary. Without any such receipt, when the
    /// view was left.
    pub first_receipt_us: u64,
    pub rule: Option<Rule>,
    pub banks: Vec<BankId>,
}

impl TermEnd {
    /// An end without evidence counts as a replacement.
    pub fn kind(&self) -> ViewEndKind {
        self.rule
            .map_or(ViewEndKind::Replacement, ViewEndKind::from)
    }
}

impl Term {
    /// Returns true if P4 counts the end against the cluster: the primary was not hostile, down or
    /// cut off, did not hand over, and did not resign after a fault of its own or an outage.
    pub fn is_falsely_ended(&self, faults: &FaultLog) -> bool {
        self.end.as_ref().is_some_and(|end| {
            let vote_us = end.first_vote_us;
            let is_voluntary = match end.kind() {
                ViewEndKind::Replacement => false,
                ViewEndKind::Handover => true,
                ViewEndKind::Resignation => {
                    let mut spans = faults.spans.iter().filter(|it| it.node == self.primary);
                    spans.any(|span| span.time_us.start <= vote_us)
                        || faults.has_outage_during(0..vote_us)
                }
            };
            !is_voluntary
                && !faults.is_incomplete
                && faults.list_causes(self.primary, vote_us).next().is_none()
                && !faults.has_outage_during(vote_us..vote_us + 1)
        })
    }
}

/// Lists the terms of a run. The last one has no end.
pub fn list_terms(committee: &Committee, views: &ViewLog, history: &History) -> Vec<Term> {
    let mut terms = Vec::new();
    let (mut view, mut start_us) = (views.first, 0);
    loop {
        let primary = committee.get_master_primary(view).index();
        let ended = views
            .ends
            .get(&view)
            .and_then(|it| Some((it, it.left_at_us?)));
        let Some((view_end, left_at_us)) = ended else {
            terms.push(Term {
                view,
                primary,
                start_us,
                end: None,
            });
            return terms;
        };
        let later_receipts =
            history
                .list_exchanges()
                .filter(|(_, exchange)| match view_end.next_height {
                    Some(next_height) => exchange.height() >= Some(next_height),
                    None => exchange.height().is_some() && exchange.sent_us > left_at_us,
                });
        let end = TermEnd {
            next_primary: committee.get_master_primary(view.next()).index(),
            first_vote_us: view_end.first_vote_us.unwrap_or(left_at_us).min(left_at_us),
            left_at_us,
            first_receipt_us: later_receipts
                .map(|(_, it)| it.ended_us)
                .min()
                .unwrap_or(left_at_us),
            rule: view_end.rule,
            banks: view_end.banks.clone(),
        };
        terms.push(Term {
            view,
            primary,
            start_us,
            end: Some(end),
        });
        (view, start_us) = (view.next(), left_at_us);
    }
}
