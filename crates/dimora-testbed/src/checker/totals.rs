//! The check that remains when the ledger is pruned: each closing balance is the opening balance
//! plus the transfers that receipts call settled, each counted once.

use dimora_types::TransferStatus;
use rayon::slice::ParallelSliceMut;

use super::{BalanceChange, ViolationKind, Violations};
use crate::history::{History, Purpose};

pub(super) fn check_totals(history: &History, changes: &[BalanceChange], violations: &Violations) {
    // `None` for a bank with a transfer of unknown outcome.
    let mut balances: Vec<_> = changes
        .iter()
        .map(|it| Some(i128::from(it.opening)))
        .collect();
    let mut settled = Vec::new();
    for call in history
        .transfers
        .iter()
        .filter(|call| !matches!(call.purpose, Purpose::BadSignature | Purpose::OldId))
    {
        match call.result.map(|result| result.status) {
            Some(TransferStatus::Settled) => settled.push(call),
            None => [call.payer, call.payee]
                .iter()
                .for_each(|bank| balances[bank.0 as usize - 1] = None),
            Some(_) => {}
        }
    }
    settled.par_sort_unstable_by_key(|call| (call.payer, call.id));
    settled.dedup_by_key(|call| (call.payer, call.id));
    for call in settled {
        for (bank, sign) in [(call.payer, -1), (call.payee, 1)] {
            if let Some(balance) = &mut balances[bank.0 as usize - 1] {
                *balance += sign * i128::from(call.amount);
            }
        }
    }
    for (bank, (expected, BalanceChange { closing, .. })) in
        (1..).zip(balances.into_iter().zip(changes))
    {
        if let Some(expected) = expected.filter(|expected| *expected != i128::from(*closing)) {
            let description =
                format!("bank {bank} ends with {closing}, and its receipts add up to {expected}");
            violations.add(ViolationKind::WrongBalance, description);
        }
    }
}
