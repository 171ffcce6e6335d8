//! Checks the banks' history against the ledger and against the promises P1 to P5.
//!
//! The checker shares no logic with the ledger's state machine. It takes each account's entries as
//! a claim, recomputes the balances from them, and compares them with what the banks were told.

mod accounts;
mod chains;
mod liveness;
mod ordering;
#[cfg(test)]
mod tests;
mod totals;
mod transfers;
mod violation;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use dimora_types::{
    AccountEntry, BankId, Digest, Direction, EntryKind, Height, RejectReason, Timestamp, TransferId,
};

pub use liveness::check_liveness;
pub use violation::{ViolationKind, Violations};

use crate::history::{AccountSnapshot, History, Purpose};

/// The ledger as the nodes hold it after a run.
#[derive(Clone, Debug, Default)]
pub struct LedgerImage {
    /// The share of the ordered requests that repeat an earlier one, if the blocks were read.
    pub duplicate_percent: Option<f64>,
    /// Indexed by the bank's id minus 1. Empty if the ledger is pruned.
    pub accounts: Vec<Account>,
    /// Takes the place of `accounts` if the ledger is pruned.
    pub balance_changes: Vec<BalanceChange>,
    /// The chain hashes that each node stores, by node index. Empty for a remote cluster.
    pub chains: BTreeMap<usize, BTreeMap<Height, Digest>>,
    /// The blocks that each node claims to hold: those after its pruning and its last snapshot.
    pub retained_heights: Vec<RangeInclusive<Height>>,
}

#[derive(Clone, Copy, Debug)]
pub struct BalanceChange {
    pub opening: i64,
    pub closing: i64,
}

#[derive(Clone, Debug, Default)]
pub struct Account {
    /// The state before the run.
    pub opening: AccountSnapshot,
    pub entries: Vec<Entry>,
    /// One for each of the `entries` that releases an expired reservation of this account.
    pub expiries: Vec<Expiry>,
}

impl Account {
    pub fn push_entry(&mut self, entry: &AccountEntry) {
        if entry.direction == Direction::Debit
            && entry.extras.reject_reason == Some(RejectReason::Expired)
            && let Some(expires_at) = entry.extras.expires_at
        {
            self.expiries.push(Expiry {
                id: entry.id,
                expires_at,
                release_height: entry.height,
                released_at: entry.time,
            });
        }
        self.entries.push(entry.into());
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    pub id: TransferId,
    pub expires_at: Timestamp,
    pub release_height: Height,
    pub released_at: Timestamp,
}

/// The fields of an [`AccountEntry`] that the checker needs, in a quarter of the memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub height: Height,
    pub kind: EntryKind,
    pub direction: Direction,
    pub counterparty: BankId,
    pub id: TransferId,
    pub amount: u64,
    pub balance: i64,
}

impl From<&AccountEntry> for Entry {
    fn from(entry: &AccountEntry) -> Self {
        Self {
            height: entry.height,
            kind: entry.kind,
            direction: entry.direction,
            counterparty: entry.counterparty.unwrap_or_default(),
            id: entry.id,
            amount: entry.amount.0,
            balance: entry.balance.0,
        }
    }
}

/// Checks P1, P2 and exactly-once execution.
pub fn check_safety(history: &History, ledger: &LedgerImage, violations: &Violations) {
    rayon::scope(|scope| {
        scope.spawn(|_| ordering::check_real_time_order(history, violations));
        scope.spawn(|_| transfers::check_links(&history.transfers, violations));
        scope.spawn(|_| transfers::check_old_ids(&history.transfers, violations));
        scope.spawn(|_| chains::check_chains(history, ledger, violations));
        scope.spawn(|_| accounts::check_conservation(&ledger.accounts, violations));
        if ledger.accounts.is_empty() {
            totals::check_totals(history, &ledger.balance_changes, violations);
        } else {
            check_entries(history, &ledger.accounts, violations);
        }
    });
}

fn check_entries(history: &History, accounts: &[Account], violations: &Violations) {
    let mut calls = vec![Vec::new(); accounts.len()];
    let mut reads = vec![Vec::new(); accounts.len()];
    history
        .transfers
        .iter()
        // An entry with a preloaded id then counts as one that no bank has signed.
        .filter(|call| call.purpose != Purpose::OldId)
        .for_each(|call| calls[call.payer.0 as usize - 1].push(call));
    history
        .reads
        .iter()
        .for_each(|read| reads[read.bank.0 as usize - 1].push(read));
    let expiries = accounts.iter().flat_map(|account| &account.expiries);
    let block_times = &(expiries.map(|it| (it.release_height, it.released_at))).collect();
    rayon::scope(|scope| {
        let banks = (1..).map(BankId).zip(accounts);
        for ((bank, account), (calls, reads)) in banks.zip(calls.into_iter().zip(reads)) {
            scope.spawn(move |_| {
                accounts::check_account(bank, account, block_times, &calls, &reads, violations);
                transfers::check_transfers(bank, account, calls, violations);
            });
        }
    });
}
