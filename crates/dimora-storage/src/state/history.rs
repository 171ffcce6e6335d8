//! Account history: complete chunks in an index, and each account's last chunk in memory.

use borsh::BorshSerialize;
use dimora_types::{BankId, Currency, Height};

use super::history_chunk::{AccountTail, CHUNK_ENTRY_COUNT};
use super::history_queue::{HistoryQueue, QueuedEntry};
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
    pub(super) queue: HistoryQueue,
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
            queue: HistoryQueue::default(),
        })
    }

    /// Must precede every read of the tails or the index.
    pub fn apply_queue(&mut self) {
        let blocks = std::mem::take(&mut *self.queue.lock());
        for entry in blocks.iter().flatten() {
            match entry {
                QueuedEntry::Whole(bank, entry) => {
                    let append = |tail: &mut AccountTail| tail.append_whole_entry(entry);
                    self.update_tail(*bank, entry.currency, entry.height, append);
                }
                QueuedEntry::Pointer {
                    bank,
                    currency,
                    sequence,
                    content,
                    source,
                } => {
                    let append =
                        |tail: &mut AccountTail| tail.append_pointer(*sequence, content, *source);
                    self.update_tail(*bank, *currency, content.height, append);
                }
            }
        }
    }

    /// Calls `append_entry` on the account's tail, and moves a complete chunk to the index.
    #[inline]
    fn update_tail(
        &mut self,
        bank: BankId,
        currency: Currency,
        height: Height,
        append_entry: impl FnOnce(&mut AccountTail),
    ) {
        let bank_index = bank.0 as usize;
        if bank_index >= self.tails.len() {
            self.tails.resize(bank_index + 1, Vec::new());
        }
        let tails = &mut self.tails[bank_index];
        let tail = match tails.iter().position(|tail| tail.currency == currency) {
            Some(index) => &mut tails[index],
            None => tails.push_mut(AccountTail::new(currency)),
        };
        append_entry(tail);
        if tail.entry_count.is_multiple_of(CHUNK_ENTRY_COUNT) {
            let key = encode_key(bank, currency, tail.entry_count / CHUNK_ENTRY_COUNT - 1);
            self.index.insert(&key, &tail.bytes, height);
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
