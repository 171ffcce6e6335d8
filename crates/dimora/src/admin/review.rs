//! The totals that an operator compares with the source of a batch or an era before signing it.

use std::collections::BTreeMap;
use std::slice;

use dimora_types::{
    AccountChangeKind, AdminAction, Currency, Directory, EraRecord, NodeId, SealingKey,
};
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
    /// Returns `None` unless `action` is a batch or starts an era.
    pub fn build(
        action: &AdminAction,
        sealing_key: Option<&SealingKey>,
        directory: &Directory,
    ) -> Option<Self> {
        match action {
            AdminAction::Batch(_) => Some(Self::from_commands(slice::from_ref(action), directory)),
            AdminAction::StartEra(record) => Some(Self::from_commands(
                &list_era_actions(record, sealing_key, directory),
                directory,
            )),
            _ => None,
        }
    }

    fn from_commands(commands: &[AdminAction], directory: &Directory) -> Self {
        let mut action_counts = BTreeMap::new();
        let mut sums = BTreeMap::<Currency, [i128; 3]>::new();
        for action in commands.iter().flat_map(AdminAction::list_actions) {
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
        let actions = commands.iter().flat_map(|command| {
            let names = BankNames::new(command, directory);
            command
                .list_actions()
                .map(move |it| names.describe_action(it))
        });
        Self {
            actions: actions.collect(),
            action_counts,
            totals: totals.collect(),
        }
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
        if !counts.is_empty() {
            text += &format!("Actions     {}\n", counts.join(", "));
        }
        for totals in &self.totals {
            text += &format!(
                "Total {}   fundings {}, withdrawals {}, credit limits {}\n",
                totals.currency, totals.fundings, totals.withdrawals, totals.credit_limits
            );
        }
        text
    }
}

/// Returns the commands of `record`, and then its changes of the nodes' keys.
fn list_era_actions(
    record: &EraRecord,
    sealing_key: Option<&SealingKey>,
    directory: &Directory,
) -> Vec<AdminAction> {
    let keys = (0..)
        .map(NodeId)
        .zip(&record.node_keys)
        .zip(directory.nodes().entries());
    let new_keys = keys.filter(|((_, key), entry)| **key != entry.key);
    let changes =
        new_keys.map(|((node, &public_key), _)| AdminAction::SetNodeKey { node, public_key });
    (record.open_commands(sealing_key).into_iter().flatten())
        .map(|it| it.action)
        .chain(changes)
        .collect()
}
