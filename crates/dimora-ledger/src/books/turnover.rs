//! What has moved through an account since the last cut-off, and what it could not pay.
//!
//! Invariant from rule version 4 on: the opening balance plus the turnover is the account's balance.
//! Sums are in minor units. They have 128 bits because the same money can move many times, and they
//! saturate because a forged snapshot can hold any value.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::{decode_zigzag, encode_zigzag, push_varints, read_varint};
use dimora_types::{AccountState, Amount, Balance, Currency, Direction, EntryKind};

/// A number of transfers, and the sum of their amounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransferTotal {
    pub count: u64,
    pub amount: u128,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turnover {
    pub opening_balance: Balance,
    /// The account's entries before the period.
    pub opening_entry_count: u64,
    /// The settled transfers that the account has paid.
    pub debits: TransferTotal,
    /// The settled transfers that the account has received.
    pub credits: TransferTotal,
    pub fundings: u128,
    pub withdrawals: u128,
}

/// A bank's transfers in one currency that were rejected for lack of cover. It needs no account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shortfall {
    pub currency: Currency,
    pub total: TransferTotal,
}

impl TransferTotal {
    #[inline]
    pub(crate) fn add_transfer(&mut self, amount: Amount) {
        self.count = self.count.saturating_add(1);
        add_amount(&mut self.amount, amount);
    }
}

#[inline]
fn add_amount(sum: &mut u128, amount: Amount) {
    *sum = sum.saturating_add(amount.0.into());
}

impl Turnover {
    /// Returns the empty turnover of a period that starts with `account`.
    pub fn new(account: &AccountState) -> Self {
        Self {
            opening_balance: account.balance,
            opening_entry_count: account.entry_count,
            ..Self::default()
        }
    }

    /// Returns `None` on an overflow, which only a forged value can cause.
    pub fn compute_closing_balance(&self) -> Option<Balance> {
        let inflow = i128::try_from(self.credits.amount.checked_add(self.fundings)?).ok()?;
        let outflow = i128::try_from(self.debits.amount.checked_add(self.withdrawals)?).ok()?;
        let balance = i128::from(self.opening_balance.0).checked_add(inflow - outflow)?;
        balance.try_into().ok().map(Balance)
    }

    #[inline(always)]
    pub(crate) fn add_entry(&mut self, kind: EntryKind, direction: Direction, amount: Amount) {
        match (kind, direction) {
            (EntryKind::Transfer, Direction::Debit) => self.debits.add_transfer(amount),
            (EntryKind::Transfer, Direction::Credit) => self.credits.add_transfer(amount),
            (EntryKind::Funding, _) => add_amount(&mut self.fundings, amount),
            (EntryKind::Withdrawal, _) => add_amount(&mut self.withdrawals, amount),
            (EntryKind::Reservation | EntryKind::Release | EntryKind::Notice, _) => {}
        }
    }

    /// Appends varints: the opening values, the counts, the low halves of the sums, and a flag that
    /// says whether their high halves follow.
    #[inline]
    pub(crate) fn append_encoding(&self, buffer: &mut Vec<u8>) {
        let sums = [
            self.debits.amount,
            self.credits.amount,
            self.fundings,
            self.withdrawals,
        ];
        let opening_values = [
            encode_zigzag(self.opening_balance.0.cast_unsigned(), 0),
            self.opening_entry_count,
            self.debits.count,
            self.credits.count,
        ];
        push_varints(opening_values, buffer);
        push_varints(sums.map(|sum| sum as u64), buffer);
        let high_halves = sums.map(|sum| (sum >> 64) as u64);
        buffer.push(u8::from(high_halves != [0; 4]));
        if high_halves != [0; 4] {
            push_varints(high_halves, buffer);
        }
    }
}

impl BorshSerialize for Turnover {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut buffer = Vec::new();
        self.append_encoding(&mut buffer);
        writer.write_all(&buffer)
    }
}

impl BorshDeserialize for Turnover {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let [balance, opening_entry_count, debit_count, credit_count] = read_varints(reader)?;
        let low_halves = read_varints(reader)?;
        let high_halves = match bool::deserialize_reader(reader)? {
            true => read_varints(reader)?,
            false => [0; 4],
        };
        let [debits, credits, fundings, withdrawals] = std::array::from_fn(|index| {
            u128::from(low_halves[index]) | u128::from(high_halves[index]) << 64
        });
        Ok(Self {
            opening_balance: Balance(decode_zigzag(balance, 0).cast_signed()),
            opening_entry_count,
            debits: TransferTotal {
                count: debit_count,
                amount: debits,
            },
            credits: TransferTotal {
                count: credit_count,
                amount: credits,
            },
            fundings,
            withdrawals,
        })
    }
}

fn read_varints(reader: &mut impl io::Read) -> io::Result<[u64; 4]> {
    let mut values = [0; 4];
    for value in &mut values {
        *value = read_varint(reader)?;
    }
    Ok(values)
}
