//! An account's state and the entries of its history.
//!
//! An account's entries are numbered from 1 without a gap, and each carries the balance after it,
//! so a reader detects an omitted or altered entry. A genesis balance has no entry.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::currency::Currency;
use crate::ids::{BankId, Height, Timestamp};
use crate::money::{Amount, Balance};
use crate::reference::Reference;
use crate::transfer::TransferId;

/// A bank's account in one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountState {
    pub currency: Currency,
    /// Includes the reserved amount.
    pub balance: Balance,
    /// The sum of the bank's pending outgoing transfers.
    pub reserved: Amount,
    pub credit_limit: Amount,
    /// The sequence number of the newest entry.
    pub entry_count: u64,
}

impl AccountState {
    pub fn new(currency: Currency) -> Self {
        let (reserved, credit_limit) = (Amount::ZERO, Amount::ZERO);
        Self {
            currency,
            balance: Balance(0),
            reserved,
            credit_limit,
            entry_count: 0,
        }
    }

    /// Returns the largest amount that the bank can pay now.
    #[inline]
    pub fn compute_available(&self) -> Amount {
        let cover = self.credit_limit.0.saturating_add_signed(self.balance.0);
        Amount(cover.saturating_sub(self.reserved.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum EntryKind {
    /// A transfer has settled.
    Transfer,
    /// A two-phase transfer has become pending. No balance changes.
    Reservation,
    /// A pending transfer was rejected or has expired. No balance changes.
    Release,
    /// The operators have credited the account.
    Funding,
    /// The operators have debited the account.
    Withdrawal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Direction {
    /// The account's bank is the payer.
    Debit,
    /// The account's bank is the payee.
    Credit,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountEntry {
    pub sequence: u64,
    pub height: Height,
    pub time: Timestamp,
    pub kind: EntryKind,
    pub direction: Direction,
    /// `None` for a funding or a withdrawal.
    pub counterparty: Option<BankId>,
    /// The transfer's id, or the sequence number of the administration command.
    pub id: TransferId,
    pub amount: Amount,
    pub currency: Currency,
    /// The balance after this entry.
    pub balance: Balance,
    pub reference: Reference,
}

impl EntryKind {
    /// Returns true if an entry of this kind changes the balance.
    pub fn is_booked(self) -> bool {
        !matches!(self, Self::Reservation | Self::Release)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::Reservation => "reservation",
            Self::Release => "release",
            Self::Funding => "funding",
            Self::Withdrawal => "withdrawal",
        }
    }
}

impl AccountEntry {
    /// Returns the balance after this entry minus the balance before it.
    pub fn balance_change(&self) -> i128 {
        match (self.kind.is_booked(), self.direction) {
            (false, _) => 0,
            (true, Direction::Debit) => -i128::from(self.amount.0),
            (true, Direction::Credit) => i128::from(self.amount.0),
        }
    }
}
