//! Confirms the first use of a currency, which no command can undo and which is often a typing error.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal as _};

use anyhow::{Result, ensure};
use dimora_client::Client;
use dimora_types::{AccountChangeKind, AdminAction, ClusterFile, Currency, Outcome, Query};

use crate::output::print_diagnostic;

/// Returns the currencies that `action` uses and that the ledger did not have at genesis.
pub fn list_later_currencies(action: &AdminAction, cluster: &ClusterFile) -> BTreeSet<Currency> {
    let mut currencies: BTreeSet<_> = (action.list_actions())
        .filter_map(AdminAction::as_account_change)
        .filter(|change| change.kind != AccountChangeKind::Withdrawal)
        .map(|change| change.money.currency)
        .collect();
    for bank in &cluster.spec().banks {
        for money in bank.balances.iter().chain(&bank.credit_limits) {
            currencies.remove(&money.currency);
        }
    }
    currencies
}

/// Asks on a terminal, and only warns a script. `confirmed` are the values of `--new-currency`.
pub async fn confirm_new_currencies(
    action: &AdminAction,
    confirmed: &[Currency],
    client: &Client,
) -> Result<()> {
    let mut currencies = list_later_currencies(action, &client.cluster());
    currencies.retain(|currency| !confirmed.contains(currency));
    if currencies.is_empty() {
        return Ok(());
    }
    let answer = client.read(Query::Currencies, |outcome| match outcome {
        Outcome::Currencies(currencies) => Some(currencies.clone()),
        _ => None,
    });
    let used_currencies = answer.await?.value;
    currencies.retain(|currency| !used_currencies.contains(currency));
    for currency in currencies {
        print_diagnostic(format_args!(
            "warning: this is the first use of {currency}, and a currency stays in use for good"
        ));
        if io::stdin().is_terminal() && io::stderr().is_terminal() {
            print_diagnostic(format_args!("Type {currency} to confirm:"));
            let mut line = String::new();
            io::stdin().read_line(&mut line)?;
            ensure!(
                line.trim().eq_ignore_ascii_case(currency.as_str()),
                "the first use of {currency} is not confirmed; `--new-currency {currency}` confirms it"
            );
        }
    }
    Ok(())
}
