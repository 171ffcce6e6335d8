//! The books as bytes, from rule version 2 on, in snapshots and extracts.
//!
//! Each bank has its accounts with their histories, and its quota. From version 4 on, the turnover of
//! each account and the bank's shortfalls follow.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::read_varint;
use dimora_types::{AccountState, MAX_CURRENCY_COUNT, RuleVersion, decode_list};

use super::{History, Sealer};
use crate::books::Books;

impl Sealer {
    /// It does not write the pending transfers.
    pub fn encode_books(&self, version: RuleVersion) -> Vec<u8> {
        let mut bytes = Vec::new();
        for sealed in &self.books {
            let histories = sealed.histories.iter().map(|(_, history)| history);
            let accounts: Vec<_> = sealed.book.accounts.iter().zip(histories).collect();
            ((accounts, &sealed.book.quota).serialize(&mut bytes))
                .expect("writing to a Vec cannot fail");
            if version >= RuleVersion::V4 {
                sealed.book.append_turnover(&mut bytes);
            }
        }
        bytes
    }

    /// Reads the `bank_count` books of [`Self::encode_books`], and returns them with their sealer.
    pub fn read_books(
        version: RuleVersion,
        bank_count: usize,
        reader: &mut &[u8],
    ) -> io::Result<(Books, Self)> {
        let (mut books, mut sealer) = (Books::default(), Self::default());
        for _ in 0..bank_count {
            let bank = books.add_bank();
            let accounts = decode_list::<MAX_CURRENCY_COUNT, (AccountState, History)>(reader)?;
            if !accounts.is_sorted_by(|left, right| left.0.currency < right.0.currency) {
                let message = format!("the accounts of bank {bank} are not sorted by currency");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            for (account, _) in &accounts {
                books.set_account(bank, *account);
            }
            let book = books.get_book_mut(bank);
            book.quota = BorshDeserialize::deserialize(reader)?;
            if version >= RuleVersion::V4 {
                for turnover in &mut book.turnovers {
                    *turnover = BorshDeserialize::deserialize(reader)?;
                }
                for _ in 0..read_varint::<u16>(reader)? {
                    book.shortfalls.push(BorshDeserialize::deserialize(reader)?);
                }
            }
            sealer.set_book(bank, book.clone());
            let histories = (accounts.into_iter()).map(|it| (it.0.currency, it.1));
            sealer.books[bank.0 as usize - 1].histories = histories.collect();
        }
        Ok((books, sealer))
    }
}
