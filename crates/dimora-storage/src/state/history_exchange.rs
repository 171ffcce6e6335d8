//! Reads chunks of the account history for a peer, and fills this node's holes with chunks from peers.
//!
//! Correct nodes encode the same entries as the same bytes, so a node can compare several peers' chunks.

use dimora_types::{BankId, ChunkList, ChunkRange, Currency, Height};

use super::history::{History, LossMark};
use super::history_chunk::{AccountTail, CHUNK_ENTRY_COUNT, Chunk, ChunkEntry, decode_chunk};
use super::history_store::HistoryStore;
use crate::error::{Result, tolerate_damage};

/// The most chunks in one response, and the size from which it takes no more.
const MAX_CHUNK_COUNT: usize = 256;
const MAX_RESPONSE_BYTES: usize = 512 << 10;

/// Returns the number of the chunk that holds the last of `entry_count` entries, which must be positive.
pub(crate) fn get_last_chunk_number(entry_count: u64) -> u64 {
    (entry_count - 1) / CHUNK_ENTRY_COUNT
}

impl HistoryStore {
    /// Returns each account with its number of entries.
    pub fn list_accounts(&self) -> Vec<ChunkRange> {
        let mut history = self.lock_entries();
        history.apply_queue();
        let accounts = (0..).map(BankId).zip(&history.tails);
        let ranges = accounts.flat_map(|(bank, tails)| {
            tails.iter().map(move |tail| ChunkRange {
                bank,
                currency: tail.currency,
                entry_count: tail.entry_count,
            })
        });
        ranges.collect()
    }

    /// Returns a chunk without entries if it is absent, and `None` if it is damaged.
    pub fn read_chunk(
        &self,
        bank: BankId,
        currency: Currency,
        number: u64,
    ) -> Result<Option<Chunk>> {
        let lookup = (self.lock_entries()).start_chunk_lookup(bank, currency, number);
        let bytes = tolerate_damage(lookup.read_value())?;
        Ok(bytes.and_then(|bytes| decode_chunk(&bytes.unwrap_or_default()).ok()))
    }

    /// Returns up to `max_count` last chunks of `range`, newest first, as far as none of their entries is missing.
    pub fn export_chunks(&self, range: &ChunkRange, max_count: usize) -> Result<ChunkList> {
        let mut list = ChunkList {
            chunks: Vec::new(),
            max_omitted_height: Height::MAX,
        };
        let (stored_count, earlier_lost_height) = {
            let mut history = self.lock_entries();
            history.apply_queue();
            let stored_count = history.get_entry_count(range.bank, range.currency);
            (stored_count, history.get_max_lost_height())
        };
        let (mut entry_count, mut size_bytes) = (range.entry_count, 0);
        while (1..=stored_count).contains(&entry_count)
            && list.chunks.len() < max_count.clamp(1, MAX_CHUNK_COUNT)
            && size_bytes < MAX_RESPONSE_BYTES
        {
            let number = get_last_chunk_number(entry_count);
            let Some(mut chunk) = self.read_chunk(range.bank, range.currency, number)? else {
                break;
            };
            let expected_count = (entry_count - number * CHUNK_ENTRY_COUNT) as usize;
            chunk.entries.truncate(expected_count);
            if chunk.entries.len() < expected_count || chunk.entries.contains(&ChunkEntry::Missing)
            {
                let last_entry = chunk.entries.get(expected_count - 1);
                // This node's own fetch may have filled the chunk, and lowered the bound, since the read.
                let lost_height =
                    earlier_lost_height.max(self.lock_entries().get_max_lost_height());
                list.max_omitted_height = (last_entry.and_then(ChunkEntry::get_height))
                    .or((lost_height > 0).then_some(lost_height))
                    .unwrap_or(Height::MAX);
                break;
            }
            let bytes = AccountTail::from_chunk(range.currency, number, &chunk).bytes;
            size_bytes += bytes.len();
            list.chunks.push(bytes);
            entry_count = number * CHUNK_ENTRY_COUNT;
        }
        Ok(list)
    }

    /// Replaces the first entries of a chunk with those of `fetched`. `last_height` is that of the log.
    /// Returns false, and changes nothing, if this node lacks one of the chunk's later entries.
    pub fn import_chunk(
        &self,
        (bank, currency, number): (BankId, Currency, u64),
        mut fetched: Chunk,
        last_height: Height,
    ) -> Result<bool> {
        let is_tail = |history: &History| {
            history.get_entry_count(bank, currency) / CHUNK_ENTRY_COUNT == number
        };
        let mut history = self.lock_entries();
        // A tail is read and replaced under one lock. A complete chunk no longer changes.
        let (own, expected_count) = if is_tail(&history) {
            let bytes = history
                .start_chunk_lookup(bank, currency, number)
                .read_value()?;
            let count = history.get_entry_count(bank, currency) % CHUNK_ENTRY_COUNT;
            (decode_chunk(&bytes.unwrap_or_default()).ok(), count)
        } else {
            drop(history);
            let own = self.read_chunk(bank, currency, number)?;
            history = self.lock_entries();
            (own, CHUNK_ENTRY_COUNT)
        };
        let later_entries =
            (own.unwrap_or_default().entries.into_iter()).skip(fetched.entries.len());
        fetched.entries.extend(later_entries);
        if fetched.entries.len() as u64 != expected_count {
            return Ok(false);
        }
        let chunk = AccountTail::from_chunk(currency, number, &fetched);
        history.insert_chunk(bank, chunk, last_height);
        Ok(true)
    }

    /// Lowers the bound on the absent entries to `height`, unless entries have been lost since `checked_mark`.
    pub fn lower_lost_height(&self, checked_mark: LossMark, height: Height) {
        let mut history = self.lock_entries();
        if history.get_loss_mark() == checked_mark && height < checked_mark.max_lost_height {
            (history.lost_height, history.unchecked_height) = (height, 0);
        }
    }
}
