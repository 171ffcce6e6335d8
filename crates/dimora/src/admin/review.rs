//! The totals that an operator compares with the source of a batch before signing it.

use std::collections::BTreeMap;

use dimora_types::{AccountChangeKind, AdminAction, Currency, Directory};
use serde::Serialize;

use super::description::{BankNames, get_action_name};
use crate::ledger::format_minor_units;

#[derive(Serialize)]
pub struct Review {
    /// The description of each action, in the order of execution.
    pub actions: Vec<String>,
    action_counts: BTreeMap<&'static str, usize>,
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
    /// Returns `None` unless `action` is a batch.
    pub fn build(action: &AdminAction, directory: &Directory) -> Option<Self> {
        let AdminAction::Batch(_) = action else {
            return None;
        };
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
        let names = BankNames::new(action, directory);
        let actions = action.list_actions().map(|it| names.describe_action(it));
        Some(Self {
            actions: actions.collect(),
            action_counts,
            totals: totals.collect(),
        })
    }

    /// Returns one numbered line per action, and then the totals.
    pub fn format_text(&self) -> String {
        let lines = (1..).zip(&self.actions);
        let mut text: String = lines
            .map(|(number, text): (u32, _)| format!("{number:>10}. {text}\n"))
            .collect();
        let counts = self.action_counts.iter();
        let counts: Vec<_> = counts
            .map(|(name, count)| format!("{count} {name}"))
            .collect();
        text += &format!("Actions     {}\n", counts.join(", "));
        for totals in &self.totals {
            text += &format!(
                "Total {}   fundings {}, withdrawals {}, credit limits {}\n",
                totals.currency, totals.fundings, totals.withdrawals, totals.credit_limits
            );
        }
        text
    }
}
