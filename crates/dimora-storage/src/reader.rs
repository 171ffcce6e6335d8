//! Reads for peers and banks, from any thread. Nothing that it returns can change later.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use dimora_types::{
    AccountEntry, BankId, Block, BlockCertificate, BlockHeader, ClusterFile, Committee, Currency,
    Digest, Evidence, Height, HistoryRange, MAX_PAGE_ENTRY_COUNT, Operation, SignedCommand,
    SignedProposal, SignedRequest, Submitter, Timestamp, View,
};
use parking_lot::Mutex;

use crate::directory::NamePattern;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::headers::HeaderStore;
use crate::ids::{LookupCounts, SharedIdView};
use crate::log::LogReader;
use crate::options::StoreOptions;
use crate::state::{
    CHUNK_ENTRY_COUNT, ChunkEntry, EntryResolver, ReadableState, decode_chunk, load_evidence,
};
use crate::unconfirmed::UnconfirmedHeights;

#[derive(Clone)]
pub struct Reader {
    pub(crate) log: Arc<LogReader>,
    pub(crate) id_view: SharedIdView,
    pub(crate) state: Arc<Mutex<ReadableState>>,
    pub(crate) headers: Arc<HeaderStore>,
    pub(crate) unconfirmed: Arc<UnconfirmedHeights>,
    /// The blocks that the scrub has reported and no repair has supplied.
    pub(crate) damaged_ranges: Arc<Mutex<Vec<Range<Height>>>>,
    pub(crate) settings: Arc<StoreSettings>,
    pub(crate) last_backup_time: Arc<Mutex<Option<Timestamp>>>,
}

/// What the store was opened with.
pub(crate) struct StoreSettings {
    pub cluster: ClusterFile,
    pub options: StoreOptions,
}

/// An empty file whose number is the time of the last backup in milliseconds. It has no content,
/// so that the node can read it whichever user has made the backup.
pub(crate) const BACKUP_TIME_NAMES: NamePattern = NamePattern {
    prefix: "backup",
    extension: "time",
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HistoryPage {
    Entries(Vec<AccountEntry>),
    /// Some of the entries do not exist, or this node has not executed them yet.
    NotReady,
    /// Some of the entries are pruned or damaged on this node.
    Unavailable,
}

impl Reader {
    /// Estimates from memory what the lookups of `request` will cost its execution.
    pub fn count_lookups(&self, request: &SignedRequest) -> LookupCounts {
        let view = self.id_view.lock().clone();
        view.map_or_else(LookupCounts::default, |view| view.count_lookups(request))
    }

    /// The height of the oldest block that the log is meant to hold.
    pub fn get_first_height(&self) -> Height {
        self.log.get_first_height()
    }

    /// The height of the newest durable block.
    pub fn get_last_height(&self) -> Height {
        self.log.get_last_height()
    }

    /// The damaged or missing block for which execution waits until a peer has supplied it.
    pub fn get_awaited_height(&self) -> Option<Height> {
        self.state.lock().awaited_height
    }

    /// Returns the lowest range after [`Self::get_first_height`] in which the scrub has found blocks
    /// missing or damaged.
    pub fn find_log_gap(&self) -> Option<Range<Height>> {
        let first_height = self.get_first_height();
        let ranges = self.damaged_ranges.lock();
        let kept = ranges.iter().filter(|range| range.end > first_height);
        kept.min_by_key(|range| range.start).cloned()
    }

    pub(crate) fn clear_damaged_ranges(&self, heights: &Range<Height>) {
        let is_disjoint = |it: &Range<Height>| it.end <= heights.start || heights.end <= it.start;
        self.damaged_ranges.lock().retain(is_disjoint);
    }

    /// Returns true while entries or evidence are missing for a reason other than pruning.
    pub fn is_history_incomplete(&self) -> bool {
        let first_height = self.get_first_height();
        self.state.lock().history.lost_height >= first_height
    }

    /// Returns true if the account's entry `sequence`, which exists, is known to belong to a block
    /// before [`Self::get_first_height`]. An entry that damage has made unreadable is not.
    pub fn is_entry_pruned(&self, bank: BankId, currency: Currency, sequence: u64) -> Result<bool> {
        let index = sequence.saturating_sub(1);
        Ok(index < self.get_entry_count(bank, currency)
            && *self.read_entry_heights(bank, currency, index)?.end() < self.get_first_height())
    }

    pub fn get_entry_count(&self, bank: BankId, currency: Currency) -> u64 {
        let history = &mut self.state.lock().history;
        history.apply_queue();
        history.get_entry_count(bank, currency)
    }

    /// Returns how many of the account's first `entry_count` entries, which exist, are at or below
    /// `height`. Returns `None` if that depends on an entry that is pruned or lost.
    pub fn count_entries_through(
        &self,
        bank: BankId,
        currency: Currency,
        entry_count: u64,
        height: Height,
    ) -> Result<Option<u64>> {
        let (mut low, mut high, mut is_certain) = (0, entry_count, true);
        while low < high {
            let index = low + (high - low) / 2;
            let heights = self.read_entry_heights(bank, currency, index)?;
            // Heights ascend, so the last entry that is counted decides for the earlier ones.
            if *heights.start() <= height {
                (low, is_certain) = (index + 1, *heights.end() <= height);
            } else {
                high = index;
            }
        }
        Ok(is_certain.then_some(low))
    }

    /// Returns the heights that the account's entry at `index`, which exists, can have.
    fn read_entry_heights(
        &self,
        bank: BankId,
        currency: Currency,
        index: u64,
    ) -> Result<RangeInclusive<Height>> {
        let chunk_number = index / CHUNK_ENTRY_COUNT;
        let (lookup, lost_height) = {
            let history = &self.state.lock().history;
            (
                history.start_chunk_lookup(bank, currency, chunk_number),
                history.lost_height,
            )
        };
        let chunk = self
            .record_damage(lookup.read_value())?
            .and_then(|bytes| match bytes {
                Some(bytes) => decode_chunk(&bytes).ok(),
                None => Some(Default::default()),
            });
        let Some(chunk) = chunk else {
            return Ok(Height(0)..=Height::MAX);
        };
        Ok(
            match chunk.entries.get((index % CHUNK_ENTRY_COUNT) as usize) {
                Some(ChunkEntry::Whole(entry)) => entry.height..=entry.height,
                Some(ChunkEntry::Pointer(content, _)) => content.height..=content.height,
                Some(ChunkEntry::Missing) | None => {
                    Height(0)..=lost_height.max(self.get_first_height().saturating_sub(1))
                }
            },
        )
    }

    /// When the last complete backup began, as of [`crate::Maintenance::read_backup_time`].
    pub fn get_last_backup_time(&self) -> Option<Timestamp> {
        *self.last_backup_time.lock()
    }

    /// Converts damage to `None`, and has the history and the evidence rebuilt.
    fn record_damage<T>(&self, result: Result<T>) -> Result<Option<T>> {
        let value = tolerate_damage(result)?;
        if value.is_none() {
            let last_height = self.get_last_height();
            self.state.lock().history.record_loss(last_height);
        }
        Ok(value)
    }

    /// Like [`Self::read_block`], without reading the batches.
    pub fn read_proposal(&self, height: Height) -> Result<Option<Arc<SignedProposal>>> {
        match self.log.find_block(height) {
            Err(StorageError::MissingBlock(_)) => Ok(None),
            result => Ok(tolerate_damage(result)?.map(|block| block.record.proposal)),
        }
    }

    /// Returns `None` if the block is not durable yet, pruned or damaged.
    pub fn read_block(&self, height: Height) -> Result<Option<Block>> {
        match self.log.read_block(height) {
            Err(StorageError::MissingBlock(_)) => Ok(None),
            result => tolerate_damage(result),
        }
    }

    /// Returns the submission of the command with `digest` in block `height` that has the most
    /// signatures, or `None` if there is none to read.
    pub fn read_command(&self, height: Height, digest: &Digest) -> Result<Option<SignedCommand>> {
        let block = self.read_block(height)?;
        let commands = (block.iter().flat_map(Block::requests))
            .filter(|request| matches!(request.submitter(), Submitter::Operator(_)))
            .filter_map(|request| match request.decode_operation() {
                Operation::Admin(command) if command.compute_digest() == *digest => Some(command),
                _ => None,
            });
        Ok(commands.max_by_key(|command| command.signatures.len()))
    }

    /// A block may have no certificate. A later block's certificate covers it.
    pub fn read_certificate(&self, height: Height) -> Result<Option<Arc<BlockCertificate>>> {
        self.log.read_certificate(height)
    }

    /// Returns the header of a block in the log if this node may sign it (T2): its own execution has
    /// given it, or the unrevoked keys of `committee` certify it.
    pub fn read_header(
        &self,
        height: Height,
        committee: &Committee,
    ) -> Result<Option<BlockHeader>> {
        if !(self.get_first_height()..=self.get_last_height()).contains(&height) {
            return Ok(None);
        }
        // A checkpoint drops a derived header once an equal certificate is durable, so this comes first.
        if let Some(header) = self.headers.read_header(height)? {
            // Recovery may have set aside the block that gave this header.
            let block = tolerate_damage(self.log.find_block(height))?;
            if block.is_some_and(|block| block.record.proposal.digest() == header.chain_hash) {
                return Ok(Some(header));
            }
        }
        let Some(certificate) = self.read_certificate(height)? else {
            return Ok(None);
        };
        if self.unconfirmed.contains(height)
            && (certificate.verify(&committee.without_revoked_keys())).is_err()
        {
            self.headers.has_lost_headers.store(true, Ordering::Relaxed);
            return Ok(None);
        }
        Ok(Some(certificate.header))
    }

    /// Returns the evidence of up to `limit` views from `first_view`, skipping damaged files.
    pub fn read_evidence(&self, first_view: View, limit: usize) -> Result<Vec<Evidence>> {
        let views = self.state.lock().evidence.list_views(first_view, limit);
        let read =
            |(view, unsaved)| self.record_damage(load_evidence(&self.log.directory, view, unsaved));
        views
            .into_iter()
            .map(read)
            .filter_map(Result::transpose)
            .collect()
    }

    /// Returns exactly the entries of `range`, limited to the first [`MAX_PAGE_ENTRY_COUNT`].
    pub fn read_history(&self, range: &HistoryRange) -> Result<HistoryPage> {
        let entry_count = u64::from(range.entry_count).min(MAX_PAGE_ENTRY_COUNT as u64);
        let Some(start) = range.first_sequence.checked_sub(1) else {
            return Ok(HistoryPage::NotReady);
        };
        let end = start.saturating_add(entry_count);
        let lookups: Vec<_> = {
            let history = &mut self.state.lock().history;
            history.apply_queue();
            if end > history.get_entry_count(range.bank, range.currency) {
                return Ok(HistoryPage::NotReady);
            }
            let numbers = start / CHUNK_ENTRY_COUNT..end.div_ceil(CHUNK_ENTRY_COUNT);
            numbers
                .map(|n| history.start_chunk_lookup(range.bank, range.currency, n))
                .collect()
        };
        let mut stored_entries = Vec::new();
        for lookup in lookups {
            let chunk = self.record_damage(lookup.read_value())?.flatten();
            let Some(chunk) = chunk.and_then(|chunk| decode_chunk(&chunk).ok()) else {
                return Ok(HistoryPage::Unavailable);
            };
            stored_entries.extend(chunk.entries);
        }
        let mut resolver = EntryResolver::new(&self.log);
        let selected = stored_entries
            .iter()
            .skip((start % CHUNK_ENTRY_COUNT) as usize);
        let entries =
            resolver.resolve_entries(range.first_sequence, selected.take(entry_count as usize))?;
        Ok(entries.map_or(HistoryPage::Unavailable, HistoryPage::Entries))
    }
}
