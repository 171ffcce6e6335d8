//! Account history: complete chunks in an index, and each account's last chunk in memory.

use borsh::BorshSerialize;
use dimora_ledger::{Posting, PostingSide};
use dimora_types::{BankId, Currency, Direction};

use super::history_chunk::{AccountTail, CHUNK_ENTRY_COUNT};
use crate::error::Result;
use crate::index::{Index, IndexContext, IndexPolicy, Key, KeyHasher, Lookup, RunDescriptor};

/// Execution never reads history, so its filters stay on disk and its loss stops no payment.
const POLICY: IndexPolicy = IndexPolicy {
    filter_bytes: 0,
    max_merged_span: u64::MAX,
    tolerates_loss: true,
};

pub(crate) struct History {
    /// An entry's `retain_until` is the height of the chunk's last block.
    pub(super) index: Index,
    /// By bank, then in the order of first use.
    pub(super) tails: Vec<Vec<AccountTail>>,
}

impl History {
    pub(super) fn open(
        context: IndexContext,
        hasher: KeyHasher,
        runs: &[RunDescriptor],
        tails: Vec<Vec<AccountTail>>,
    ) -> Result<Self> {
        Ok(Self {
            index: Index::open(context, hasher, POLICY, runs)?,
            tails,
        })
    }

    pub(super) fn append_posting(&mut self, posting: &Posting<'_>) {
        if let Some(side) = posting.debit {
            self.append_entry(posting, Direction::Debit, side);
        }
        if let Some(side) = posting.credit {
            self.append_entry(posting, Direction::Credit, side);
        }
    }

    fn append_entry(&mut self, posting: &Posting<'_>, direction: Direction, side: PostingSide) {
        let bank_index = side.bank.0 as usize;
        if bank_index >= self.tails.len() {
            self.tails.resize(bank_index + 1, Vec::new());
        }
        let tails = &mut self.tails[bank_index];
        let tail = match tails
            .iter()
            .position(|tail| tail.currency == posting.currency)
        {
            Some(index) => &mut tails[index],
            None => tails.push_mut(AccountTail::new(posting.currency)),
        };
        tail.append_entry(posting, direction, side)
            .expect("writing to a Vec cannot fail");
        if side.sequence.is_multiple_of(CHUNK_ENTRY_COUNT) {
            let key = encode_key(
                side.bank,
                posting.currency,
                side.sequence / CHUNK_ENTRY_COUNT - 1,
            );
            self.index.insert(&key, &tail.bytes, posting.height);
            tail.start_chunk();
        }
    }

    pub fn get_entry_count(&self, bank: BankId, currency: Currency) -> u64 {
        self.get_tail(bank, currency)
            .map_or(0, |tail| tail.entry_count)
    }

    pub fn start_chunk_lookup(
        &self,
        bank: BankId,
        currency: Currency,
        chunk_number: u64,
    ) -> Lookup {
        match self.get_tail(bank, currency) {
            Some(tail) if tail.entry_count / CHUNK_ENTRY_COUNT == chunk_number => {
                Lookup::InMemory(tail.bytes.clone())
            }
            _ => self
                .index
                .start_lookup(encode_key(bank, currency, chunk_number)),
        }
    }

    fn get_tail(&self, bank: BankId, currency: Currency) -> Option<&AccountTail> {
        self.tails
            .get(bank.0 as usize)?
            .iter()
            .find(|tail| tail.currency == currency)
    }
}

fn encode_key(bank: BankId, currency: Currency, chunk_number: u64) -> Key {
    let mut key = Key::default();
    (bank, currency, chunk_number)
        .serialize(&mut &mut key[..])
        .expect("15 bytes fit in a key");
    key
}
