//! Positions in a bank's accounts, which identify the history that they count.
//!
//! A position's text is `SEQUENCE-CHECKS`. The checks are up to three hashes of 4 bytes, in hexadecimal:
//!
//! | check | covers | detects |
//! |---|---|---|
//! | account | the cluster id, bank, currency and sequence number | another cluster or bank |
//! | balance | the balance after the entry | most rollbacks, even if the entry is pruned |
//! | entry | the entry, with its block's height and time | every rollback to before the entry |
//!
//! Banks store these texts, so the hashes never change.
//!
//! A position counts the entries of the era that its suffix `@ERA` names, by default 0. That decides where
//! the entry check cannot: if the entry is pruned, or if an earlier release or a user has written a bare
//! number. Such a position is refused if a later resumption may have given its number to another entry.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use dimora_types::{
    AccountEntry, Balance, BankId, Committee, Currency, Digest, EraRecord, hash_value,
};

use crate::error::ClientError;
use crate::selection_error::SelectionError;

const CHECK_BYTES: usize = 4;
const MAX_CHECK_COUNT: usize = 3;

/// The last entry consumed of each account. Store its text unchanged.
///
/// That text is `start` for the default, which precedes every entry. Otherwise it has up to 50
/// characters per currency, as in `EUR:12-31c14cf4cb9046e2c33acf6c`, where the digits after the sequence
/// number identify the account's history. `EUR:12,USD:3` is valid too, unless a resumption
/// may have replaced those entries. After a resumption a suffix names the era: `EUR:12@1` is entry 12 of era 1.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor(pub(crate) BTreeMap<Currency, Position>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a cursor such as `start`, `EUR:12,USD:3` or one that Dimora has printed")]
pub struct InvalidCursor(String);

#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountId {
    pub cluster_id: Digest,
    pub bank: BankId,
    pub currency: Currency,
    /// The era whose history of the account is meant.
    pub era: u32,
}

/// The point after entry `sequence` of one account.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Position {
    pub sequence: u64,
    /// The first 0 to 3 checks.
    checks: Vec<u8>,
    /// The era whose entries `sequence` counts. It is 0 before the first entry.
    pub era: u32,
}

impl Position {
    pub fn from_sequence(sequence: u64, era: u32) -> Self {
        Self {
            sequence,
            checks: Vec::new(),
            era: if sequence > 0 { era } else { 0 },
        }
    }

    pub fn from_account(account: &AccountId, sequence: u64) -> Self {
        let input = (account.cluster_id, account.bank, account.currency, sequence);
        Self::from_sequence(sequence, account.era)
            .add_check(hash_value("dimora/cursor-account/1", &input))
    }

    pub fn from_balance(account: &AccountId, sequence: u64, balance: Balance) -> Self {
        let check = hash_value("dimora/cursor-balance/1", &balance);
        Self::from_account(account, sequence).add_check(check)
    }

    pub fn from_entry(account: &AccountId, entry: &AccountEntry) -> Self {
        // These fields are listed, so that a new field of an entry changes no stored cursor.
        let input = (
            entry.height,
            entry.time,
            entry.counterparty,
            entry.id,
            entry.amount,
        );
        Self::from_balance(account, entry.sequence, entry.balance)
            .add_check(hash_value("dimora/cursor-entry/1", &input))
    }

    /// The position before the first entry skips nothing in any history, so it gets no check.
    fn add_check(mut self, check: Digest) -> Self {
        if self.sequence > 0 {
            self.checks.extend(&check.0[..CHECK_BYTES]);
        }
        self
    }

    pub fn has_checks(&self) -> bool {
        !self.checks.is_empty()
    }

    /// Returns the record with the lowest base among the resumptions that may have lost entries since the
    /// position's era. An entry up to that base has the same sequence number in all those eras.
    pub fn find_rollback<'a>(&self, committee: &'a Committee) -> Option<&'a EraRecord> {
        let has_lost_entries = |record: &&EraRecord| match record.era.cmp(&self.era) {
            Ordering::Less => false,
            Ordering::Equal => committee.is_superseded(record),
            Ordering::Greater => !record.is_complete(),
        };
        (committee.eras().iter().map(|it| &it.record))
            .filter(|record| self.sequence > 0 && has_lost_entries(record))
            .min_by_key(|record| record.base_height())
    }

    /// Notes that the position is valid in the current era of `committee`.
    pub fn confirm_era(&mut self, committee: &Committee) {
        if self.sequence > 0 {
            self.era = committee.era().record.era;
        }
    }

    pub fn has_entry_check(&self) -> bool {
        self.checks.len() == MAX_CHECK_COUNT * CHECK_BYTES
    }

    /// Compares the checks with those of `actual`, the same sequence number in the ledger's history,
    /// and adopts the ones that this position lacks.
    pub fn verify(&mut self, actual: Self, currency: Currency) -> Result<(), ClientError> {
        let mut pairs = self.checks.iter().zip(&actual.checks);
        match pairs.position(|(own, other)| own != other) {
            Some(..CHECK_BYTES) => Err(SelectionError::ForeignCursor { currency }.into()),
            Some(_) => Err(ClientError::RolledBack {
                currency,
                sequence: self.sequence,
            }),
            None => {
                if actual.checks.len() > self.checks.len() {
                    self.checks = actual.checks;
                }
                Ok(())
            }
        }
    }

    fn parse(text: &str) -> Option<Self> {
        let (text, era) = text.split_once('@').unwrap_or((text, "0"));
        let Some((sequence, checks)) = text.split_once('-') else {
            return Some(Self::from_sequence(text.parse().ok()?, era.parse().ok()?));
        };
        let mut position = Self::from_sequence(sequence.parse().ok()?, era.parse().ok()?);
        position.checks = hex::decode(checks).ok()?;
        let is_whole =
            (1..=MAX_CHECK_COUNT).any(|count| position.checks.len() == count * CHECK_BYTES);
        (is_whole && position.sequence > 0).then_some(position)
    }
}

impl Cursor {
    /// Returns the cursor after entry `sequence` of `account`, without checks.
    pub(crate) fn from_sequence(account: &AccountId, sequence: u64) -> Self {
        let position = Position::from_sequence(sequence, account.era);
        Self([(account.currency, position)].into())
    }

    /// Returns true if a position counts the entries of an era after the first.
    pub(crate) fn has_later_era(&self) -> bool {
        self.0.values().any(|position| position.era > 0)
    }

    /// Returns the sequence number of the last entry consumed in `currency`, or 0.
    pub fn get_sequence(&self, currency: Currency) -> u64 {
        self.0
            .get(&currency)
            .map_or(0, |position| position.sequence)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return formatter.write_str("start");
        }
        for (index, (currency, position)) in self.0.iter().enumerate() {
            let separator = if index == 0 { "" } else { "," };
            write!(formatter, "{separator}{currency}:{}", position.sequence)?;
            if position.has_checks() {
                write!(formatter, "-{}", hex::encode(&position.checks))?;
            }
            if position.era > 0 {
                write!(formatter, "@{}", position.era)?;
            }
        }
        Ok(())
    }
}

impl FromStr for Cursor {
    type Err = InvalidCursor;

    fn from_str(text: &str) -> Result<Self, InvalidCursor> {
        let mut cursor = Self::default();
        let mut add_part = |part: &str| {
            let (currency, position) = part.split_once(':')?;
            let previous = cursor
                .0
                .insert(currency.parse().ok()?, Position::parse(position)?);
            previous.is_none().then_some(())
        };
        if text != "start" {
            text.split(',')
                .try_for_each(&mut add_part)
                .ok_or(InvalidCursor(text.to_owned()))?;
        }
        Ok(cursor)
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{Amount, Direction, EntryKind, Reference, Timestamp};

    use super::*;

    #[test]
    fn stored_cursor_keeps_its_checks() {
        let account = AccountId {
            cluster_id: Digest([1; 32]),
            bank: BankId(2),
            currency: Currency::EUR,
            era: 0,
        };
        let entry = AccountEntry {
            sequence: 12,
            height: 40,
            time: Timestamp(1_800_000_000_000),
            kind: EntryKind::Transfer,
            direction: Direction::Credit,
            counterparty: Some(BankId(1)),
            id: 7.into(),
            amount: Amount(1250),
            currency: Currency::EUR,
            balance: Balance(5000),
            reference: Reference::EMPTY,
            extras: Default::default(),
        };
        let cursor = Cursor([(Currency::EUR, Position::from_entry(&account, &entry))].into());
        assert_eq!(cursor.to_string(), "EUR:12-31c14cf4cb9046e2c33acf6c");
        assert_eq!(cursor.to_string().parse(), Ok(cursor));
        let position = Position::from_entry(&AccountId { era: 2, ..account }, &entry);
        let cursor = Cursor([(Currency::EUR, position)].into());
        assert_eq!(cursor.to_string(), "EUR:12-31c14cf4cb9046e2c33acf6c@2");
        assert_eq!(cursor.to_string().parse(), Ok(cursor));
    }
}
