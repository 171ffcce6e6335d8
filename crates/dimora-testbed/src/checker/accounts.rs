//! Recomputes each account from its entries, and compares reads and rejections with the result.

use std::hash::{BuildHasher, RandomState};
use std::ops::RangeInclusive;

use dimora_types::{BankId, Direction, EntryKind, Height, RejectReason, TransferStatus};
use foldhash::HashSet;

use super::{Account, ViolationKind, Violations};
use crate::history::{AccountSnapshot, ReadCall, TransferCall};

pub(super) fn check_account(
    bank: BankId,
    account: &Account,
    calls: &[&TransferCall],
    reads: &[&ReadCall],
    violations: &Violations,
) {
    let states = compute_states(bank, account, violations);
    for read in reads {
        let Some(height) = read.exchange.height() else {
            continue;
        };
        let candidates = &states[get_state_indices(account, height)];
        if !read
            .result
            .is_some_and(|result| candidates.contains(&result))
        {
            let description = format!(
                "bank {bank} read {:?} in block {height}, which starts with {:?}",
                read.result, candidates[0]
            );
            violations.add(ViolationKind::StaleRead, description);
        }
    }
    // Within a chain the cover depends on transfers that leave no entry.
    for chain in calls.chunk_by(|call, _| call.is_linked) {
        let [call] = chain else { continue };
        let no_cover = TransferStatus::Rejected(RejectReason::InsufficientFunds);
        let is_decision =
            |it: &dimora_types::TransferResult| it.status == no_cover && !it.is_duplicate;
        let Some(result) = call.result.filter(is_decision) else {
            continue;
        };
        let candidates = &states[get_state_indices(account, result.height)];
        if candidates
            .iter()
            .all(|state| compute_available(state) >= call.amount.into())
        {
            let description = format!(
                "transfer {} of bank {bank} was rejected in block {}, but {:?} covers {}",
                call.id, result.height, candidates[0], call.amount
            );
            violations.add(ViolationKind::WrongOutcome, description);
        }
    }
}

fn compute_available(state: &AccountSnapshot) -> i128 {
    i128::from(state.balance) - i128::from(state.reserved)
}

/// Returns the indices of the states that the account passes through during a block.
fn get_state_indices(account: &Account, height: Height) -> RangeInclusive<usize> {
    let first = account
        .entries
        .partition_point(|entry| entry.height < height);
    first..=first + account.entries[first..].partition_point(|entry| entry.height == height)
}

/// Returns the opening state, and then the state after each entry.
fn compute_states(
    bank: BankId,
    account: &Account,
    violations: &Violations,
) -> Vec<AccountSnapshot> {
    let mut state = account.opening;
    let mut states = vec![state];
    let mut pending_ids = HashSet::default();
    for entry in &account.entries {
        let is_debit = entry.direction == Direction::Debit;
        state.entry_count += 1;
        if is_debit && entry.kind == EntryKind::Reservation {
            pending_ids.insert(entry.id);
            state.reserved = state.reserved.saturating_add(entry.amount);
        } else if is_debit && pending_ids.remove(&entry.id) {
            state.reserved = state.reserved.saturating_sub(entry.amount);
        }
        state.balance = match entry.kind {
            EntryKind::Reservation | EntryKind::Release | EntryKind::Notice => state.balance,
            _ if is_debit => state.balance.saturating_sub_unsigned(entry.amount),
            _ => state.balance.saturating_add_unsigned(entry.amount),
        };
        if state.balance != entry.balance || compute_available(&state) < 0 {
            let description = format!("bank {bank} has {entry:?}, which leads to {state:?}");
            violations.add(ViolationKind::WrongBalance, description);
            state.balance = entry.balance;
        }
        states.push(state);
    }
    states
}

/// Checks that each bank's credits are exactly the debits that name it as their payee.
pub(super) fn check_conservation(accounts: &[Account], violations: &Violations) {
    let hasher = RandomState::new();
    let mut differences = foldhash::HashMap::<BankId, u64>::default();
    for (bank, account) in (1..).map(BankId).zip(accounts) {
        for entry in account
            .entries
            .iter()
            .filter(|entry| entry.kind.is_booked())
        {
            let hash = |payer| hasher.hash_one((payer, entry.id, entry.amount, entry.height));
            let (payee, change) = match entry.direction {
                Direction::Debit => (entry.counterparty, hash(bank)),
                Direction::Credit => (bank, hash(entry.counterparty).wrapping_neg()),
            };
            let difference = differences.entry(payee).or_default();
            *difference = difference.wrapping_add(change);
        }
    }
    for (payee, _) in differences
        .into_iter()
        .filter(|(_, difference)| *difference != 0)
    {
        let description = format!("the credits of bank {payee} differ from the payers' debits");
        violations.add(ViolationKind::WrongBalance, description);
    }
}
