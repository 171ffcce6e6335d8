//! Every account at the end of one block, with its turnover in that business day.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Amount, Balance, BankId, Currency, Height, Suspension, Timestamp};

use crate::books::{Books, Turnover};
use crate::registry::Registry;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub bank: BankId,
    pub currency: Currency,
    pub balance: Balance,
    pub reserved: Amount,
    pub credit_limit: Amount,
    /// `None` under rule version 1, which has no business days.
    pub turnover: Option<Turnover>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Positions {
    /// The last block that the positions include, and its ledger time.
    pub height: Height,
    pub time: Timestamp,
    /// For each currency, the genesis balances and all fundings less all withdrawals.
    pub supply: BTreeMap<Currency, i128>,
    /// One per registered bank, by bank id less one.
    pub suspensions: Vec<Suspension>,
    /// By ascending bank and currency.
    pub accounts: Vec<Position>,
}

impl Positions {
    pub(crate) fn collect(
        height: Height,
        time: Timestamp,
        registry: &Registry,
        books: &Books,
    ) -> Self {
        let accounts = books.list_books().flat_map(|(bank, book)| {
            let pairs = book.accounts.iter().zip(&book.histories);
            pairs.map(move |(account, history)| Position {
                bank,
                currency: account.currency,
                balance: account.balance,
                reserved: account.reserved,
                credit_limit: account.credit_limit,
                turnover: Some(history.turnover),
            })
        });
        let banks = registry.directory.banks().iter();
        Self {
            height,
            time,
            supply: registry.supply.clone(),
            suspensions: banks.map(|bank| bank.suspension()).collect(),
            accounts: accounts.collect(),
        }
    }
}
