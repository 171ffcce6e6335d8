//! The totals that an operator compares with the source of a command before signing it.

use std::collections::BTreeMap;

use dimora_types::{AccountChangeKind, AdminAction, Currency, Directory};
use serde::Serialize;

use super::description::{describe_action, get_action_name};
use crate::output::format_minor_units;

#[derive(Serialize)]
pub struct Review {
    /// The description of each action, in the order of execution.
    pub actions: Vec<String>,
    action_counts: BTreeMap<String, usize>,
    totals: Vec<CurrencyTotals>,
}

#[derive(Serialize)]
struct CurrencyTotals {
    currency: Currency,
    fundings: String,
    withdrawals: String,
    credit_limits: String,
}

impl Review {
    pub fn new(action: &AdminAction, directory: &Directory) -> Self {
        // A batch can fund a bank that it registers. If it does not apply, the known names remain.
        let mut later_directory = None;
        if matches!(action, AdminAction::Batch(_)) {
            let _ = later_directory
                .insert(directory.clone())
                .apply_action(action);
        }
        let directory = later_directory.as_ref().unwrap_or(directory);
        let mut action_counts = BTreeMap::new();
        let mut sums = BTreeMap::<Currency, [i128; 3]>::new();
        for action in action.list_actions() {
            *action_counts.entry(get_action_name(action)).or_default() += 1;
            if let Some(change) = action.as_account_change() {
                sums.entry(change.money.currency).or_default()[change.kind as usize] +=
                    i128::from(change.money.amount.0);
            }
        }
        let totals = sums.into_iter().map(|(currency, sums)| {
            let format_sum = |kind| format_minor_units(sums[kind as usize], currency);
            CurrencyTotals {
                currency,
                fundings: format_sum(AccountChangeKind::Funding),
                withdrawals: format_sum(AccountChangeKind::Withdrawal),
                credit_limits: format_sum(AccountChangeKind::CreditLimit),
            }
        });
        Self {
            actions: (action.list_actions())
                .map(|action| describe_action(action, directory))
                .collect(),
            action_counts,
            totals: totals.collect(),
        }
    }

    /// Returns one numbered line per action.
    pub fn format_actions(&self) -> String {
        let lines = (1..).zip(&self.actions);
        lines
            .map(|(number, text): (u32, _)| format!("{number:>10}. {text}\n"))
            .collect()
    }

    pub fn format_totals(&self) -> String {
        let counts = self.action_counts.iter();
        let counts: Vec<_> = counts
            .map(|(name, count)| format!("{count} {name}"))
            .collect();
        let mut text = format!("Actions     {}\n", counts.join(", "));
        for totals in &self.totals {
            text += &format!(
                "Total {}   fundings {}, withdrawals {}, credit limits {}\n",
                totals.currency, totals.fundings, totals.withdrawals, totals.credit_limits
            );
        }
        text
    }
}
