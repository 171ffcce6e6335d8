//! What has moved through an account since the last cut-off.
//!
//! Invariant: the opening balance plus the turnover is the account's balance.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::{decode_zigzag, encode_zigzag, push_varints, read_varint};
use dimora_types::{Amount, Balance, Direction, EntryKind};

/// The sums are in minor units. They have 128 bits, because the same money can move many times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turnover {
    pub opening_balance: Balance,
    /// The settled transfers that the account has paid.
    pub debits: u128,
    pub debit_count: u64,
    /// The settled transfers that the account has received.
    pub credits: u128,
    pub credit_count: u64,
    pub fundings: u128,
    pub withdrawals: u128,
}

impl Turnover {
    pub fn new(opening_balance: Balance) -> Self {
        Self {
            opening_balance,
            ..Self::default()
        }
    }

    /// Returns `None` on an overflow, which only a forged value can cause.
    pub fn compute_closing_balance(&self) -> Option<Balance> {
        let inflow = i128::try_from(self.credits.checked_add(self.fundings)?).ok()?;
        let outflow = i128::try_from(self.debits.checked_add(self.withdrawals)?).ok()?;
        self.opening_balance.checked_add(inflow - outflow)
    }

    #[inline]
    pub(crate) fn add_entry(&mut self, kind: EntryKind, direction: Direction, amount: Amount) {
        let amount = u128::from(amount.0);
        match (kind, direction) {
            (EntryKind::Transfer, Direction::Debit) => {
                self.debits += amount;
                self.debit_count += 1;
            }
            (EntryKind::Transfer, Direction::Credit) => {
                self.credits += amount;
                self.credit_count += 1;
            }
            (EntryKind::Funding, _) => self.fundings += amount,
            (EntryKind::Withdrawal, _) => self.withdrawals += amount,
            (EntryKind::Reservation | EntryKind::Release, _) => {}
        }
    }

    /// Extends the period by `earlier`, which ends where it starts.
    pub(crate) fn prepend_period(&mut self, earlier: &Self) {
        self.opening_balance = earlier.opening_balance;
        self.debits += earlier.debits;
        self.debit_count += earlier.debit_count;
        self.credits += earlier.credits;
        self.credit_count += earlier.credit_count;
        self.fundings += earlier.fundings;
        self.withdrawals += earlier.withdrawals;
    }

    /// Appends varints: the opening balance, the counts, and the two halves of each sum.
    #[inline]
    pub(crate) fn append_encoding(&self, buffer: &mut Vec<u8>) {
        let balance = encode_zigzag(self.opening_balance.0.cast_unsigned(), 0);
        push_varints([balance, self.debit_count, self.credit_count], buffer);
        for sum in [self.debits, self.credits, self.fundings, self.withdrawals] {
            push_varints([sum as u64, (sum >> 64) as u64], buffer);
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
        Ok(Self {
            opening_balance: Balance(decode_zigzag(read_varint(reader)?, 0).cast_signed()),
            debit_count: read_varint(reader)?,
            credit_count: read_varint(reader)?,
            debits: read_sum(reader)?,
            credits: read_sum(reader)?,
            fundings: read_sum(reader)?,
            withdrawals: read_sum(reader)?,
        })
    }
}

fn read_sum(reader: &mut impl io::Read) -> io::Result<u128> {
    Ok(read_varint::<u128>(reader)? | read_varint::<u128>(reader)? << 64)
}
