//! A long poll for the new entries of a bank's accounts.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::account::AccountEntry;
use crate::currency::Currency;
use crate::encoding::decode_list;
use crate::ids::BankId;
use crate::limits::MAX_CURRENCY_COUNT;

/// The longest time for which a node holds a poll.
pub const MAX_POLL_WAIT: Duration = Duration::from_secs(2);
/// The limit on the entries in one answer, over all accounts.
pub const MAX_POLL_ENTRY_COUNT: usize = 256;

/// A node answers once an account has more entries than `known_counts` say, or after `max_wait_ms`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryPoll {
    pub bank: BankId,
    #[borsh(deserialize_with = "decode_list::<MAX_CURRENCY_COUNT, _>")]
    pub known_counts: Vec<(Currency, u64)>,
    pub max_wait_ms: u32,
}

impl EntryPoll {
    /// Returns 0 for a currency that the poll does not list.
    pub fn get_known_count(&self, currency: Currency) -> u64 {
        let found = self.known_counts.iter().find(|it| it.0 == currency);
        found.map_or(0, |(_, count)| *count)
    }
}

/// The end of one account's history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountTail {
    pub currency: Currency,
    pub entry_count: u64,
    /// The last known entry, which shows that the history is the same, and the new ones. It is empty
    /// if they exceed the limit or are not all stored.
    #[borsh(deserialize_with = "decode_list::<MAX_POLL_ENTRY_COUNT, _>")]
    pub entries: Vec<AccountEntry>,
}
