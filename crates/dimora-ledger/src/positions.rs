//! Every account at the end of one block, with its turnover in that business day.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::{decode_zigzag, encode_zigzag, push_varints, read_varint};
use dimora_types::{AccountState, Amount, Balance, Bank, BankId, Currency, Height, Timestamp};

use crate::books::{Book, Books, TransferTotal, Turnover};
use crate::registry::{DebitSuspensions, Registry};

/// The payments that a bank is barred from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Suspension {
    None,
    Debits,
    All,
}

impl Suspension {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Debits => "debits",
            Self::All => "all",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub bank: BankId,
    pub account: AccountState,
    /// `None` before rule version 4, which has no business days.
    pub turnover: Option<Turnover>,
    /// The bank's transfers in this currency that were rejected for lack of cover.
    pub uncovered: TransferTotal,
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
        debit_suspensions: &DebitSuspensions,
        books: &Books,
    ) -> Self {
        let accounts = (books.list_books()).flat_map(|(bank, book)| list_positions(bank, book));
        let get_suspension = |bank: &Bank| match bank.is_suspended {
            true => Suspension::All,
            false if debit_suspensions.contains(&bank.id) => Suspension::Debits,
            false => Suspension::None,
        };
        let banks = registry.directory.banks().iter();
        Self {
            height,
            time,
            supply: registry.supply.clone(),
            suspensions: banks.map(get_suspension).collect(),
            accounts: accounts.collect(),
        }
    }
}

/// A currency in which the bank has only rejections gets an empty account.
fn list_positions(bank: BankId, book: &Book) -> impl Iterator<Item = Position> {
    let create_position = |account, turnover| Position {
        bank,
        account,
        turnover: Some(turnover),
        uncovered: TransferTotal::default(),
    };
    let accounts = book.accounts.iter().zip(&book.turnovers);
    let mut positions: BTreeMap<_, _> = accounts
        .map(|(account, turnover)| (account.currency, create_position(*account, *turnover)))
        .collect();
    for shortfall in &book.shortfalls {
        let empty = create_position(AccountState::new(shortfall.currency), Turnover::default());
        positions
            .entry(shortfall.currency)
            .or_insert(empty)
            .uncovered = shortfall.total;
    }
    positions.into_values()
}

/// It uses varints, because every close is kept for good.
impl BorshSerialize for Position {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let account = &self.account;
        let numbers = [
            self.bank.0.into(),
            encode_zigzag(account.balance.0.cast_unsigned(), 0),
            account.reserved.0,
            account.credit_limit.0,
            account.entry_count,
        ];
        let mut bytes = Vec::new();
        push_varints(numbers, &mut bytes);
        writer.write_all(&bytes)?;
        let uncovered = Some(self.uncovered).filter(|total| total.count > 0);
        (account.currency, self.turnover, uncovered).serialize(writer)
    }
}

impl BorshDeserialize for Position {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            bank: BankId(read_varint(reader)?),
            account: AccountState {
                balance: Balance(decode_zigzag(read_varint(reader)?, 0).cast_signed()),
                reserved: Amount(read_varint(reader)?),
                credit_limit: Amount(read_varint(reader)?),
                entry_count: read_varint(reader)?,
                currency: Currency::deserialize_reader(reader)?,
            },
            turnover: BorshDeserialize::deserialize_reader(reader)?,
            uncovered: Option::deserialize_reader(reader)?.unwrap_or_default(),
        })
    }
}
