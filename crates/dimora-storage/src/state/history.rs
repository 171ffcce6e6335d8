//! Account history: complete chunks in an index, and each account's last chunk in memory.
//!
//! Entries carry their sequence numbers. One that the history has is ignored, and those that it has
//! never seen are marked as missing. So it may be ahead of the ledger or behind it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::BorshSerialize;
use dimora_ledger::prefetch::prefetch_lines;
use dimora_ledger::{BlockPostings, Ledger};
use dimora_types::{BankId, Currency, Height};
use parking_lot::Mutex;

use super::history_checkpoint::HistoryCheckpoint;
use super::history_chunk::{AccountTail, CHUNK_ENTRY_COUNT, EntryContent};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError};
use crate::index::{Index, IndexContext, IndexFlush, IndexPolicy, Key, KeyHasher, Lookup, Run};

/// Execution never reads history, so its filters stay on disk and its loss stops no payment.
const POLICY: IndexPolicy = IndexPolicy {
    filter_bytes: 0,
    max_merged_span: u64::MAX,
    tolerates_loss: true,
};

/// The postings that execution has produced and the history has not yet taken in, oldest first.
///
/// They are applied in groups and on another thread. A small block would touch each account once,
/// with a cold cache.
pub(super) type HistoryQueue = Arc<Mutex<Vec<BlockPostings>>>;

pub(crate) struct History {
    /// An entry's `retain_until` is the height of the chunk's last block.
    pub(super) index: Index,
    /// By bank, then in the order of first use.
    pub(super) tails: Vec<Vec<AccountTail>>,
    pub(super) queue: HistoryQueue,
    context: IndexContext,
    hash_secret: u128,
    /// Entries or evidence of blocks up to this height are missing or pruned, which an execution from block 1
    /// would restore. 0 if nothing is.
    pub(super) lost_height: Height,
    /// The entries up to this height may have a hole that format 2 has left, because a read error has
    /// interrupted [`Self::check_absent_entries`]. 0 otherwise.
    pub(super) unchecked_height: Height,
    /// The losses since the start, including those that have not raised `lost_height`.
    loss_count: u64,
}

/// It changes with every loss and every pruning.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LossMark {
    pub max_lost_height: Height,
    loss_count: u64,
}

impl History {
    pub(super) fn open(
        run_directory: DataDirectory,
        checkpoint: HistoryCheckpoint,
        uses_threads: bool,
    ) -> Result<Self> {
        let context = IndexContext {
            directory: run_directory,
            next_run_number: Arc::new(AtomicU64::new(checkpoint.next_run_number)),
            uses_threads,
        };
        Self::open_in_context(context, checkpoint)
    }

    fn open_in_context(context: IndexContext, checkpoint: HistoryCheckpoint) -> Result<Self> {
        let hasher = KeyHasher::new(checkpoint.hash_secret);
        Ok(Self {
            index: Index::open(context.clone(), hasher, POLICY, &checkpoint.runs)?,
            tails: checkpoint.tails,
            queue: HistoryQueue::default(),
            context,
            hash_secret: checkpoint.hash_secret,
            lost_height: checkpoint.lost_height,
            unchecked_height: 0,
            loss_count: 0,
        })
    }

    /// Returns an empty history whose runs can take the place of this one's.
    pub(super) fn create_replacement(&self) -> Result<Self> {
        let checkpoint = HistoryCheckpoint {
            hash_secret: self.hash_secret,
            ..HistoryCheckpoint::default()
        };
        Self::open_in_context(self.context.clone(), checkpoint)
    }

    /// `replacement` must have every entry that this history has taken from its queue.
    pub(super) fn replace_content(&mut self, replacement: &mut Self) {
        replacement.apply_queue();
        std::mem::swap(&mut self.index, &mut replacement.index);
        std::mem::swap(&mut self.tails, &mut replacement.tails);
        self.index.run_set.supersede(&mut replacement.index.run_set);
        self.lost_height = replacement.lost_height;
        self.unchecked_height = 0;
    }

    /// Freezes the complete chunks, and drops the runs before `pruned_below`. Returns the checkpoint without
    /// its runs, which the flush lists.
    pub(super) fn start_flush(
        &mut self,
        pruned_below: Height,
        evidence_count: u64,
    ) -> (IndexFlush, HistoryCheckpoint) {
        self.apply_queue();
        self.lost_height = self.lost_height.max(pruned_below.saturating_sub(1));
        let flush = self.index.start_flush(pruned_below);
        let checkpoint = HistoryCheckpoint {
            hash_secret: self.hash_secret,
            next_run_number: self.context.next_run_number.load(Ordering::Relaxed),
            runs: Vec::new(),
            tails: self.tails.clone(),
            evidence_count,
            lost_height: self.lost_height,
        };
        (flush, checkpoint)
    }

    pub(super) fn finish_flush(&mut self, run: Option<Run>) {
        self.index.finish_flush(run);
    }

    /// Returns true while a read error keeps [`Self::check_absent_entries`] from its result.
    pub fn is_unchecked(&self) -> bool {
        self.unchecked_height > 0
    }

    /// The loss covers the unchecked entries too, since no start checks a history that has one.
    pub fn record_loss(&mut self, height: Height) {
        if height > 0 {
            self.lost_height = self.get_max_lost_height().max(height);
            self.loss_count += 1;
        }
    }

    pub fn get_loss_mark(&self) -> LossMark {
        LossMark {
            max_lost_height: self.get_max_lost_height(),
            loss_count: self.loss_count,
        }
    }

    /// Returns the height up to which an absent entry may be lost.
    pub fn get_max_lost_height(&self) -> Height {
        self.lost_height.max(self.unchecked_height)
    }

    /// Returns the oldest block from which no entry is known to be lost, damaged or unreadable.
    pub fn get_first_intact_height(&self) -> Height {
        let faulty_height = self.index.find_max_faulty_retention();
        (self.get_max_lost_height().max(faulty_height)).saturating_add(1)
    }

    /// Records the damage that a read has met, and returns true if it is a new read error. That may pass,
    /// so it only marks its run until [`Self::clear_read_error`]. Other damage is a loss up to the end of its
    /// run, which hides the older runs too, or up to `height` if it is in no run.
    pub fn record_damage(&mut self, error: &StorageError, height: Height) -> bool {
        if let StorageError::Unreadable { file, .. } = error {
            return self.index.set_unreadable(file, true);
        }
        let is_damaged = |run: &Run| matches!(error, StorageError::Damaged { file, .. } if *file == run.file.name);
        let runs = self.list_runs();
        let hidden_runs = runs.iter().rev().skip_while(|run| !is_damaged(run));
        let run_height = hidden_runs.map(|run| run.descriptor.retain_until).max();
        self.record_loss(run_height.unwrap_or(height));
        if let StorageError::Damaged { file, .. } | StorageError::Io { file, .. } = error {
            self.index.mark_damaged(file);
        }
        false
    }

    /// The device must have read all of `run` since the error.
    pub fn clear_read_error(&mut self, run: &Run) {
        self.index.set_unreadable(&run.file.name, false);
    }

    pub fn has_read_error(&self) -> bool {
        self.index.has_unreadable_run()
    }

    /// Returns true until a merge has replaced each run with known damage.
    pub fn has_damaged_run(&self) -> bool {
        self.index.has_damaged_run()
    }

    /// A merge's loss is recorded before any checkpoint lists its output.
    pub fn advance_merges(&mut self) -> Result<()> {
        let result = self.index.advance_merges();
        self.record_loss(self.index.take_lost_until());
        result
    }

    pub fn list_runs(&self) -> Arc<Vec<Run>> {
        self.index.run_set.runs().clone()
    }

    /// Returns true if the index has fewer chunks than the accounts have completed.
    pub(super) fn lacks_chunks(&self) -> bool {
        let tails = self.tails.iter().flatten();
        self.index.count_entries() < tails.map(|tail| tail.entry_count / CHUNK_ENTRY_COUNT).sum()
    }

    /// For a replacement that is abandoned. Its runs are among those of the history that it was to replace.
    pub fn remove_runs(&mut self) -> Result<()> {
        self.index.run_set.remove_files()
    }

    pub fn stop_merges(&mut self) {
        self.index.run_set.stop_merges();
    }

    /// Marks the entries of `ledger` that the history has not seen as missing.
    pub(super) fn skip_to_ledger(&mut self, ledger: &Ledger) {
        self.apply_queue();
        for bank in (1..ledger.directory().next_bank_id().0).map(BankId) {
            for account in ledger.get_accounts(bank) {
                if account.entry_count > self.get_entry_count(bank, account.currency) {
                    self.skip_entries(bank, account.currency, account.entry_count, ledger.height());
                }
            }
        }
    }

    /// Marks the queued entries, which lead to `ledger`, as missing.
    pub fn discard_queue(&mut self, ledger: &Ledger) {
        self.queue.lock().clear();
        self.skip_to_ledger(ledger);
    }

    /// Must precede every read of the tails or the index.
    pub fn apply_queue(&mut self) {
        let blocks = std::mem::take(&mut *self.queue.lock());
        blocks.iter().for_each(|it| self.apply_postings(it));
    }

    fn apply_postings(&mut self, postings: &BlockPostings) {
        let (height, time) = (postings.height, postings.time);
        let mut start_hashes = postings.start_hashes.iter();
        // These loads are independent, so their cache misses overlap.
        for account in postings.list_accounts() {
            let bytes = &ensure_tail(&mut self.tails, account.bank, account.currency).bytes;
            prefetch_lines::<1, _>(&bytes[bytes.len()..]);
        }
        for account in postings.list_accounts() {
            let (bank, currency) = (account.bank, account.currency);
            // The sequence numbers of an account's sides are consecutive.
            let previous_count = account.get_first_sequence() - 1;
            if previous_count > self.get_entry_count(bank, currency) {
                self.skip_entries(bank, currency, previous_count, height);
            }
            let tail = ensure_tail(&mut self.tails, bank, currency);
            account.visit_sides::<false>(|posting, direction, side| {
                let starts_chunk = (side.sequence - 1).is_multiple_of(CHUNK_ENTRY_COUNT);
                let start_hash = starts_chunk.then(|| start_hashes.next()).flatten();
                if side.sequence <= tail.entry_count {
                    return;
                }
                if let Some(hash) = start_hash {
                    tail.append_start_hash(hash);
                }
                if let Some(source) = posting.source {
                    let content = EntryContent {
                        kind: posting.kind,
                        direction,
                        height,
                        time,
                        balance: side.balance,
                    };
                    tail.append_pointer(side.sequence, &content, source);
                } else if let Some((_, entry)) = postings.build_entry(posting, direction) {
                    tail.append_whole_entry(&entry);
                }
                if tail.entry_count.is_multiple_of(CHUNK_ENTRY_COUNT) {
                    let key = encode_key(bank, currency, tail.entry_count / CHUNK_ENTRY_COUNT - 1);
                    self.index.insert(&key, &tail.bytes, height);
                    tail.start_chunk();
                }
            });
        }
    }

    #[cold]
    fn skip_entries(&mut self, bank: BankId, currency: Currency, count: u64, height: Height) {
        self.record_loss(height);
        let tail = ensure_tail(&mut self.tails, bank, currency);
        if let Some((chunk_number, bytes)) = tail.skip_entries(count) {
            let key = encode_key(bank, currency, chunk_number);
            self.index.insert(&key, &bytes, height);
        }
    }

    /// Stores a chunk of an account. It replaces a tail that has no more entries.
    pub(super) fn insert_chunk(&mut self, bank: BankId, mut chunk: AccountTail, height: Height) {
        if chunk.entry_count.is_multiple_of(CHUNK_ENTRY_COUNT) {
            let key = encode_key(
                bank,
                chunk.currency,
                chunk.entry_count / CHUNK_ENTRY_COUNT - 1,
            );
            self.index.insert(&key, &chunk.bytes, height);
            chunk.start_chunk();
        }
        let tail = ensure_tail(&mut self.tails, bank, chunk.currency);
        if tail.entry_count <= chunk.entry_count {
            *tail = chunk;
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

#[inline]
fn ensure_tail(
    tails: &mut Vec<Vec<AccountTail>>,
    bank: BankId,
    currency: Currency,
) -> &mut AccountTail {
    let bank_index = bank.0 as usize;
    if bank_index >= tails.len() {
        tails.resize(bank_index + 1, Vec::new());
    }
    let tails = &mut tails[bank_index];
    match tails.iter().position(|tail| tail.currency == currency) {
        Some(index) => &mut tails[index],
        None => tails.push_mut(AccountTail::new(currency)),
    }
}

pub(super) fn encode_key(bank: BankId, currency: Currency, chunk_number: u64) -> Key {
    let mut key = Key::default();
    (bank, currency, chunk_number)
        .serialize(&mut &mut key[..])
        .expect("15 bytes fit in a key");
    key
}
