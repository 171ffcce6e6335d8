//! The books as bytes: each bank's accounts with their histories and its quota, and then the
//! pending transfers. The details keys are not included.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{AccountState, BankId, MAX_CURRENCY_COUNT, decode_list};

use super::{Books, History, PendingTransfer};
use crate::snapshot::build_format_error;

impl Books {
    pub fn write_books(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        for (bank, book) in self.list_books() {
            let accounts: Vec<_> = book.accounts.iter().zip(&book.histories).collect();
            (accounts, self.get_quota(bank)).serialize(bytes)?;
        }
        (self.pending.len() as u64).serialize(bytes)?;
        (self.pending.iter()).try_for_each(|element| element.serialize(bytes))
    }

    /// There must be no book yet.
    pub fn read_books(&mut self, reader: &mut &[u8], bank_count: usize) -> io::Result<()> {
        for _ in 0..bank_count {
            let bank = self.add_bank();
            for (account, history) in
                decode_list::<MAX_CURRENCY_COUNT, (AccountState, History)>(reader)?
            {
                *self.set_account(bank, account) = history;
            }
            if let Some(quota) = BorshDeserialize::deserialize(reader)? {
                *self.get_quota_mut(bank) = quota;
            }
        }
        for _ in 0..u64::deserialize(reader)? {
            let (payer, pending) = <(BankId, PendingTransfer)>::deserialize(reader)?;
            if !(1..=bank_count).contains(&(payer.0 as usize)) {
                return Err(build_format_error(format!(
                    "payer {payer} is not registered"
                )));
            }
            self.pending.insert(payer, pending);
        }
        Ok(())
    }
}
