//! Account history: complete chunks in an index, and each account's last chunk in memory.
//!
//! Entries are queued and applied in groups. A small block would touch each account once, with a
//! cold cache, and its reply need not wait for that.

use borsh::BorshSerialize;
use dimora_ledger::{Posting, TransferSource};
use dimora_types::{BankId, Currency, Direction, Height};

use super::history_chunk::{AccountTail, CHUNK_ENTRY_COUNT, EntryContent};
use crate::error::Result;
use crate::index::{Index, IndexContext, IndexPolicy, Key, KeyHasher, Lookup, RunDescriptor};

/// Execution never reads history, so its filters stay on disk and its loss stops no payment.
const POLICY: IndexPolicy = IndexPolicy {
    filter_bytes: 0,
    max_merged_span: u64::MAX,
    tolerates_loss: true,
};

/// The queue is applied after the block that fills it to this length, and before a read.
const DUE_ENTRY_COUNT: usize = 8192;

struct QueuedEntry {
    bank: BankId,
    currency: Currency,
    sequence: u64,
    content: EntryContent,
    source: TransferSource,
}

pub(crate) struct History {
    /// An entry's `retain_until` is the height of the chunk's last block.
    pub(super) index: Index,
    /// By bank, then in the order of first use.
    pub(super) tails: Vec<Vec<AccountTail>>,
    queue: Vec<QueuedEntry>,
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
            queue: Vec::new(),
        })
    }

    #[inline]
    pub(super) fn append_posting(&mut self, posting: &Posting<'_>) {
        let Some(source) = posting.source else {
            return self.append_whole_entries(posting);
        };
        for (direction, side) in [
            (Direction::Debit, posting.debit),
            (Direction::Credit, posting.credit),
        ] {
            let Some(side) = side else { continue };
            self.queue.push(QueuedEntry {
                bank: side.bank,
                currency: posting.currency,
                sequence: side.sequence,
                content: EntryContent {
                    kind: posting.kind,
                    direction,
                    height: posting.height,
                    time: posting.time,
                    balance: side.balance,
                },
                source,
            });
        }
    }

    fn append_whole_entries(&mut self, posting: &Posting<'_>) {
        self.apply_queue();
        let directions = [Direction::Debit, Direction::Credit].into_iter();
        for (bank, entry) in directions.filter_map(|direction| posting.to_entry(direction)) {
            self.update_tail(bank, entry.currency, entry.height, |tail| {
                tail.append_whole_entry(&entry)
            });
        }
    }

    pub(super) fn apply_queue_if_due(&mut self) {
        if self.queue.len() >= DUE_ENTRY_COUNT {
            self.apply_queue();
        }
    }

    /// Must precede every read of the tails or the index.
    pub fn apply_queue(&mut self) {
        let mut queue = std::mem::take(&mut self.queue);
        for entry in &queue {
            self.update_tail(entry.bank, entry.currency, entry.content.height, |tail| {
                tail.append_pointer(entry.sequence, &entry.content, entry.source);
            });
        }
        queue.clear();
        self.queue = queue;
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
