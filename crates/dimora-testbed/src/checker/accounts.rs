//! Recomputes each account from its entries, and compares reads and rejections with the result.

use std::hash::{BuildHasher, RandomState};

use dimora_types::{
    BankId, Direction, EntryKind, Height, RejectReason, Timestamp, TransferId, TransferStatus,
};
use foldhash::HashMap;

use super::{Account, ViolationKind, Violations};
use crate::history::{AccountSnapshot, ReadCall, TransferCall};

/// The ledger time of each block that releases an expired reservation of any bank.
type BlockTimes = HashMap<Height, Timestamp>;

/// The opening state, and then the state after each expiry and each entry.
struct States {
    snapshots: Vec<AccountSnapshot>,
    /// Each later state's height, and false for an expiry, which precedes its block's entries.
    positions: Vec<(Height, bool)>,
}

impl States {
    fn push_state(&mut self, position: (Height, bool), state: AccountSnapshot) {
        self.positions.push(position);
        self.snapshots.push(state);
    }

    /// Returns the states that the account passes through during a block, after its expiries.
    fn get_block_states(&self, height: Height) -> &[AccountSnapshot] {
        let first = self.positions.partition_point(|it| *it <= (height, false));
        let count = self.positions[first..].partition_point(|it| it.0 == height);
        &self.snapshots[first..=first + count]
    }
}

pub(super) fn check_account(
    bank: BankId,
    account: &Account,
    block_times: &BlockTimes,
    calls: &[&TransferCall],
    reads: &[&ReadCall],
    violations: &Violations,
) {
    let states = compute_states(bank, account, block_times, violations);
    for read in reads {
        let Some(height) = read.exchange.height() else {
            continue;
        };
        let candidates = states.get_block_states(height);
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
        let candidates = states.get_block_states(result.height);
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

/// Returns the block in which each expired reservation stopped holding cover, in ascending order.
/// Each block from that one until the `release` entry releases some reservation, so its time is known.
fn list_expiry_heights(account: &Account, block_times: &BlockTimes) -> Vec<(Height, TransferId)> {
    let mut heights = Vec::new();
    for expiry in &account.expiries {
        let is_expired = |height: &Height| block_times.get(height) >= Some(&expiry.expires_at);
        let expired_heights = (1..=expiry.release_height).rev().take_while(is_expired);
        heights.extend(expired_heights.last().map(|height| (height, expiry.id)));
    }
    heights.sort_unstable();
    heights
}

fn compute_states(
    bank: BankId,
    account: &Account,
    block_times: &BlockTimes,
    violations: &Violations,
) -> States {
    let mut state = account.opening;
    let mut states = States {
        snapshots: vec![state],
        positions: Vec::new(),
    };
    let mut expiries = list_expiry_heights(account, block_times)
        .into_iter()
        .peekable();
    let mut reserved_amounts = HashMap::default();
    for entry in &account.entries {
        while let Some((height, id)) = expiries.next_if(|it| it.0 <= entry.height) {
            let amount = reserved_amounts.remove(&id).unwrap_or(0);
            state.reserved = state.reserved.saturating_sub(amount);
            states.push_state((height, false), state);
        }
        let is_debit = entry.direction == Direction::Debit;
        state.entry_count += 1;
        if is_debit && entry.kind == EntryKind::Reservation {
            reserved_amounts.insert(entry.id, entry.amount);
            state.reserved = state.reserved.saturating_add(entry.amount);
        } else if is_debit && reserved_amounts.remove(&entry.id).is_some() {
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
        states.push_state((entry.height, true), state);
    }
    states
}

/// Checks that each bank's credits are exactly the debits that name it as their payee.
pub(super) fn check_conservation(accounts: &[Account], violations: &Violations) {
    let hasher = RandomState::new();
    let mut differences = HashMap::<BankId, u64>::default();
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
