//! The figures of one account, or their sums over the accounts of a currency.

use dimora_ledger::{Position, Turnover};
use dimora_types::Currency;
use serde::{Deserialize, Serialize};

/// Those of the business day are `None` before rule version 4.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Figures {
    pub opening_balance: Option<String>,
    pub debits: Option<String>,
    pub credits: Option<String>,
    pub fundings: Option<String>,
    pub withdrawals: Option<String>,
    pub balance: String,
    pub reserved: String,
    pub credit_limit: String,
    pub debit_count: Option<u64>,
    pub credit_count: Option<u64>,
    pub insufficient_funds_count: Option<u64>,
    pub insufficient_funds_amount: Option<String>,
}

impl Figures {
    pub fn sum_positions(positions: &[Position], currency: Currency) -> Self {
        let format_sum = |select: fn(&Position) -> i128| {
            format_minor_units(positions.iter().map(select).sum(), currency)
        };
        let format_turnover =
            |select| sum_turnover(positions, select).map(|sum| format_minor_units(sum, currency));
        let sum_counts = |select: fn(&Position) -> Option<u64>| positions.iter().map(select).sum();
        let insufficient_funds_count = sum_counts(|it| it.turnover.map(|_| it.uncovered.count));
        Self {
            opening_balance: format_turnover(|it| it.opening_balance.0.into()),
            debits: format_turnover(|it| it.debits.amount.cast_signed()),
            credits: format_turnover(|it| it.credits.amount.cast_signed()),
            fundings: format_turnover(|it| it.fundings.cast_signed()),
            withdrawals: format_turnover(|it| it.withdrawals.cast_signed()),
            balance: format_sum(|it| it.account.balance.0.into()),
            reserved: format_sum(|it| it.account.reserved.0.into()),
            credit_limit: format_sum(|it| it.account.credit_limit.0.into()),
            debit_count: sum_counts(|it| Some(it.turnover?.debits.count)),
            credit_count: sum_counts(|it| Some(it.turnover?.credits.count)),
            insufficient_funds_count,
            insufficient_funds_amount: insufficient_funds_count
                .map(|_| format_sum(|it| it.uncovered.amount.cast_signed())),
        }
    }
}

fn sum_turnover(positions: &[Position], select: fn(&Turnover) -> i128) -> Option<i128> {
    (positions.iter())
        .map(|position| position.turnover.as_ref().map(select))
        .sum()
}

/// `positions` are all those of one currency, and `supply` is what the ledger has counted apart from them.
pub fn is_reconciled(positions: &[Position], supply: i128) -> bool {
    let balances = positions.iter().map(|it| i128::from(it.account.balance.0));
    let is_explained = |position: &Position| {
        (position.turnover)
            .is_none_or(|it| it.compute_closing_balance() == Some(position.account.balance))
    };
    balances.sum::<i128>() == supply
        && positions.iter().all(is_explained)
        && sum_turnover(positions, |it| it.debits.amount.cast_signed())
            == sum_turnover(positions, |it| it.credits.amount.cast_signed())
}

/// Returns major units. Unlike an amount, a sum can have a sign and more than 18 digits.
pub fn format_minor_units(sum: i128, currency: Currency) -> String {
    let width = currency.decimal_count() as usize;
    let mut digits = format!("{:01$}", sum.unsigned_abs(), width + 1);
    if width > 0 {
        digits.insert(digits.len() - width, '.');
    }
    if sum < 0 {
        digits.insert(0, '-');
    }
    digits
}

#[cfg(test)]
mod tests {
    use dimora_types::{AccountState, Balance, BankId};

    use super::*;

    #[test]
    fn each_discrepancy_breaks_the_reconciliation() {
        let create_position = |balance, debits, credits| {
            let mut turnover = Turnover {
                opening_balance: Balance(100),
                ..Turnover::default()
            };
            (turnover.debits.amount, turnover.credits.amount) = (debits, credits);
            Position {
                bank: BankId(1),
                account: AccountState {
                    balance: Balance(balance),
                    ..AccountState::new(Currency::EUR)
                },
                turnover: Some(turnover),
                uncovered: Default::default(),
            }
        };
        let payer = create_position(70, 30, 0);
        assert!(is_reconciled(&[payer, create_position(130, 0, 30)], 200));
        assert!(!is_reconciled(&[payer, create_position(130, 0, 30)], 201));
        assert!(!is_reconciled(&[payer, create_position(131, 0, 30)], 201));
        assert!(!is_reconciled(&[payer, create_position(131, 0, 31)], 201));
    }

    #[test]
    fn sums_have_a_sign_and_any_length() {
        assert_eq!(format_minor_units(-5, Currency::EUR), "-0.05");
        let text = format_minor_units(10i128.pow(22), Currency::EUR);
        assert_eq!(text, "100000000000000000000.00");
    }
}
