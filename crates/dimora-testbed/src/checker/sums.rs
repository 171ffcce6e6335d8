//! The checks that involve more than one bank. They work on sums, so each machine can compute the
//! share of the banks that it played.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BankId, Direction, TransferStatus};
use foldhash::quality::FixedState;
use rayon::slice::ParallelSliceMut;

use super::split_transfers::SplitTransfers;
use super::{BalanceChange, LedgerImage, ViolationKind, Violations};
use crate::history::{History, Purpose, TransferCall};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct LedgerSums {
    /// False if only the closing balances were read.
    pub has_entries: bool,
    /// By payee: the hashes of the debits that name it, less the hashes of its credits.
    credit_differences: BTreeMap<BankId, u64>,
    /// With closing balances: what the settled transfers add to each balance, each counted once.
    /// `None` for a bank with a transfer of unknown outcome.
    expected_changes: BTreeMap<BankId, Option<i128>>,
    balance_changes: BTreeMap<BankId, BalanceChange>,
    /// They are not part of `expected_changes`, since two machines can hold a receipt for one.
    pub(super) split_transfers: SplitTransfers,
}

impl LedgerSums {
    pub(super) fn compute(history: &History, ledger: &LedgerImage) -> Self {
        let mut sums = Self {
            has_entries: !ledger.accounts.is_empty(),
            balance_changes: ledger.balance_changes.clone(),
            ..Self::default()
        };
        let split_transfers = SplitTransfers::collect(history, ledger);
        if !ledger.balance_changes.is_empty() {
            let calls = history.transfers.iter();
            sums.add_receipts(calls.filter(|it| !split_transfers.contains(it.payer, it.id)));
        }
        sums.split_transfers = split_transfers;
        for (bank, account) in (1..).map(BankId).zip(&ledger.accounts) {
            for entry in account.entries.iter().filter(|it| it.kind.is_booked()) {
                let hash = |payer| {
                    FixedState::default().hash_one((payer, entry.id, entry.amount, entry.height))
                };
                match entry.direction {
                    Direction::Debit => sums.add_difference(entry.counterparty, hash(bank)),
                    Direction::Credit => {
                        sums.add_difference(bank, hash(entry.counterparty).wrapping_neg())
                    }
                }
            }
        }
        sums
    }

    fn add_difference(&mut self, payee: BankId, change: u64) {
        let difference = self.credit_differences.entry(payee).or_default();
        *difference = difference.wrapping_add(change);
    }

    fn add_expected_change(&mut self, bank: BankId, change: Option<i128>) {
        let total = self.expected_changes.entry(bank).or_insert(Some(0));
        *total = total.zip(change).map(|(total, change)| total + change);
    }

    fn add_receipts<'a>(&mut self, calls: impl Iterator<Item = &'a TransferCall>) {
        let mut settled = Vec::new();
        for call in
            calls.filter(|call| !matches!(call.purpose, Purpose::BadSignature | Purpose::OldId))
        {
            match call.result.map(|result| result.status) {
                Some(TransferStatus::Settled) => settled.push(call),
                None => {
                    self.add_expected_change(call.payer, None);
                    self.add_expected_change(call.payee, None);
                }
                Some(_) => {}
            }
        }
        settled.par_sort_unstable_by_key(|call| (call.payer, call.id));
        settled.dedup_by_key(|call| (call.payer, call.id));
        for call in settled {
            self.add_expected_change(call.payer, Some(-i128::from(call.amount)));
            self.add_expected_change(call.payee, Some(i128::from(call.amount)));
        }
    }

    /// Checks that each bank's credits are exactly the debits that name it as their payee, and that
    /// each closing balance is the opening balance plus the settled transfers. Also checks the
    /// split transfers. `shares` must cover all banks.
    pub fn check_all(shares: &[Self], violations: &Violations) {
        let mut total = Self::default();
        let mut split_transfers = SplitTransfers::default();
        for share in shares {
            split_transfers.add_share(&share.split_transfers);
            for (payee, change) in &share.credit_differences {
                total.add_difference(*payee, *change);
            }
            for (bank, change) in &share.expected_changes {
                total.add_expected_change(*bank, *change);
            }
            total.balance_changes.extend(&share.balance_changes);
        }
        split_transfers.check_entries(violations);
        total.add_receipts(split_transfers.list_calls());
        if shares.iter().any(|share| !share.has_entries) {
            total.credit_differences.clear();
        }
        for (payee, _) in total.credit_differences.iter().filter(|(_, it)| **it != 0) {
            let description = format!("the credits of bank {payee} differ from the payers' debits");
            violations.add(ViolationKind::WrongBalance, description);
        }
        for (bank, BalanceChange { opening, closing }) in total.balance_changes {
            let change = total.expected_changes.get(&bank).unwrap_or(&Some(0));
            let expected = change.map(|change| i128::from(opening) + change);
            if let Some(expected) = expected.filter(|it| *it != i128::from(closing)) {
                let description = format!(
                    "bank {bank} ends with {closing}, and its receipts add up to {expected}"
                );
                violations.add(ViolationKind::WrongBalance, description);
            }
        }
    }
}
