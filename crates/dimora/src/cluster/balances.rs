//! The opening balances and credit limits of a cluster file, for its summary.

use std::collections::BTreeMap;

use dimora_types::{BankSpec, Currency, Label, Money};

/// Returns each currency's sum in major units. `get_amounts` selects the balances or the limits.
pub fn sum_amounts(
    banks: &[BankSpec],
    get_amounts: fn(&BankSpec) -> &[Money],
) -> BTreeMap<Currency, String> {
    // The sum of many banks' limits can exceed an `Amount`.
    let mut sums = BTreeMap::<Currency, u128>::new();
    for money in banks.iter().flat_map(get_amounts) {
        *sums.entry(money.currency).or_default() += u128::from(money.amount.0);
    }
    let format_sum = |(currency, sum): (Currency, u128)| {
        let decimal_count = currency.decimal_count() as usize;
        let mut text = format!("{sum:0width$}", width = decimal_count + 1);
        if decimal_count > 0 {
            text.insert(text.len() - decimal_count, '.');
        }
        (currency, text)
    };
    sums.into_iter().map(format_sum).collect()
}

pub fn format_sums(sums: &BTreeMap<Currency, String>) -> String {
    format_list(
        sums.iter()
            .map(|(currency, sum)| format!("{sum} {currency}")),
    )
}

/// Returns one line for each bank, so that the author of `banks.csv` sees how it was read.
pub fn format_banks(banks: &[BankSpec]) -> String {
    let format_identifier = |it: &Option<Label>| format_list(it.iter().map(Label::to_string));
    let format_amounts = |it: &[Money]| format_list(it.iter().map(Money::to_string));
    let format_bank = |bank: &BankSpec| {
        format!(
            "\n  {}: BIC {}; member id {}; balances {}; credit limits {}",
            bank.name,
            format_identifier(&bank.bic),
            format_identifier(&bank.member_id),
            format_amounts(&bank.balances),
            format_amounts(&bank.credit_limits),
        )
    };
    banks.iter().map(format_bank).collect()
}

fn format_list(items: impl Iterator<Item = String>) -> String {
    let list = items.reduce(|list, item| format!("{list}, {item}"));
    list.unwrap_or_else(|| "none".to_owned())
}
