//! Reads for peers and banks, from any thread. Nothing that it returns can change later.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use dimora_types::{
    AccountEntry, BankId, Block, BlockCertificate, BlockHeader, ClusterFile, Currency, Digest,
    Direction, Evidence, Height, HistoryRange, MAX_PAGE_ENTRY_COUNT, PageRange, RuleVersion,
    SignedCommand, SignedProposal, Timestamp, View,
};
use parking_lot::Mutex;

use crate::disk::TimeoutDisk;
use crate::error::{Result, StorageError, catch_damage, tolerate_damage};
use crate::headers::HeaderStore;
use crate::log::LogReader;
use crate::options::StoreOptions;
use crate::state::{
    CHUNK_ENTRY_COUNT, ChunkEntry, EntryResolver, SharedState, bound_dropped_entries, decode_chunk,
    find_stored_height,
};

#[derive(Clone)]
pub struct Reader {
    pub(crate) log: Arc<LogReader>,
    pub(crate) state: Arc<SharedState>,
    pub(crate) headers: Arc<HeaderStore>,
    pub(crate) settings: Arc<StoreSettings>,
    pub(crate) last_backup_time: Arc<Mutex<Option<Timestamp>>>,
}

/// What the store was opened with.
pub(crate) struct StoreSettings {
    pub cluster: ClusterFile,
    pub options: StoreOptions,
    /// The archive of `options`, if its calls run on other threads.
    pub archive_disk: Option<Arc<TimeoutDisk>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HistoryPage {
    Entries(Vec<AccountEntry>),
    /// Some of the entries do not exist, are not executed yet, or have a read error that may pass.
    NotReady,
    /// Some of the entries are pruned or damaged on this node.
    Unavailable,
}

impl Reader {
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
        self.state.damage.get_awaited_height()
    }

    /// A block from [`Self::get_first_height`] on that the scrub has found damaged or missing, and that
    /// no repair has supplied yet.
    pub fn get_damaged_height(&self) -> Option<Height> {
        self.state.damage.find_block(self.get_first_height())
    }

    /// Returns true once a scrub pass has visited every file. Until then damage may be unreported.
    pub fn has_scrubbed_all(&self) -> bool {
        self.state.damage.has_scrubbed_all()
    }

    /// Returns true while entries or evidence are lost, or entries are unreadable. Pruning is no loss.
    pub fn is_history_incomplete(&self) -> bool {
        self.has_lost_history() || self.has_history_read_error()
    }

    /// Returns true from a read error in the history until the scrub has read that run, or it is replaced.
    pub fn has_history_read_error(&self) -> bool {
        self.state.history.lock_entries().has_read_error()
    }

    /// Returns true if an absent entry may be lost instead of pruned. An unreadable one is not absent.
    fn has_lost_history(&self) -> bool {
        let first_height = self.get_first_height();
        self.state.history.lock_entries().get_max_lost_height() >= first_height
    }

    /// Like [`Self::is_history_incomplete`], and true as well while evidence of a pruned block is missing,
    /// or while a node that does not prune lacks its oldest blocks, unless it and all peers have pruned them.
    pub fn lacks_history(&self) -> bool {
        let retention = &self.state.retention;
        let lacks_blocks = retention.keeps_history()
            && self.get_first_height() > 1
            && !(retention.has_pruned() && self.have_peers_pruned());
        self.is_history_incomplete()
            || self.state.history.evidence().is_incomplete()
            || lacks_blocks
    }

    /// Returns true from the scrub's finding until the rebuild has replaced the damaged pages, or until
    /// they expire. It covers the permanent log too.
    pub fn is_id_log_damaged(&self) -> bool {
        let files = self.state.checkpoint.list_page_files();
        (files.iter()).any(|file| self.state.damage.contains_page_file(file.id()))
    }

    /// How often the start and the scrub have found damage, a query a read error, or a check a deleted file.
    /// A torn last commit is none, and neither are the blocks that a restored node lacks.
    pub fn get_damage_count(&self) -> u64 {
        let disk = self.log.directory.restoring_disk.as_ref();
        self.state.damage.get_finding_count() + disk.map_or(0, |it| it.get_loss_count())
    }

    /// Returns true while a file that another process has deleted or replaced cannot be written again.
    pub fn has_missing_file(&self) -> bool {
        let disk = self.log.directory.restoring_disk.as_ref();
        disk.is_some_and(|it| it.has_missing_file())
    }

    /// Returns true while a call to the archive has lasted over [`StoreOptions::archive_timeout`].
    pub fn is_archive_stalled(&self) -> bool {
        (self.settings.archive_disk.as_ref()).is_some_and(|disk| disk.is_stalled())
    }

    /// Takes the oldest block that any peer claims to hold, or `None` if too few have said.
    pub fn set_oldest_peer_height(&self, height: Option<Height>) {
        self.state.retention.set_oldest_peer_height(height);
    }

    /// Returns true if this node or all of its peers have pruned the blocks before
    /// [`Self::get_first_height`]. Otherwise it lacks them only until a peer or its archive supplies them.
    pub fn has_pruned(&self) -> bool {
        let first_height = self.get_first_height();
        let is_archived = !self.log.list_unchecked_segments(0..first_height).is_empty();
        let has_marker = self.state.retention.has_pruned();
        first_height > 1 && (has_marker || !is_archived && self.have_peers_pruned())
    }

    /// Returns true if no peer could supply a block before [`Self::get_first_height`].
    fn have_peers_pruned(&self) -> bool {
        let first_height = self.get_first_height();
        let is_gone = |height: Height| height > 1 && height.saturating_add(1) >= first_height;
        self.state
            .retention
            .get_oldest_peer_height()
            .is_some_and(is_gone)
    }

    /// Returns true if the unavailable page that starts at `sequence` needs pruned blocks: its own, or
    /// those from which its lost entries could be rebuilt, if every peer has pruned them too.
    pub fn is_page_pruned(&self, bank: BankId, currency: Currency, sequence: u64) -> Result<bool> {
        // Pruning takes the oldest entries first.
        Ok(self.precedes_history(bank, currency, sequence)?
            || self.has_lost_history() && self.is_rebuild_impossible())
    }

    /// The same for a header that [`Self::read_header`] lacks.
    pub fn is_header_pruned(&self, height: Height) -> bool {
        height < self.get_first_height() && self.has_pruned() || self.is_rebuild_impossible()
    }

    fn is_rebuild_impossible(&self) -> bool {
        let oldest_peer_height = self.state.retention.get_oldest_peer_height();
        self.has_pruned() && oldest_peer_height.is_some_and(|height| height > 1)
    }

    /// If the account's entry `sequence`, which exists, counts as pruned, returns a block of the log that is
    /// not older. That is the first one unless format 2 may have lost the entry. An entry that
    /// damage has made unreadable does not count.
    pub fn bound_pruned_entry(
        &self,
        bank: BankId,
        currency: Currency,
        sequence: u64,
    ) -> Result<Option<Height>> {
        if !self.precedes_history(bank, currency, sequence)? {
            return Ok(None);
        }
        let mut low = self.get_first_height();
        if self.is_after_upgrade(low)? {
            return Ok(Some(low));
        }
        let bound = bound_dropped_entries(&self.state.history, bank, currency);
        let Some(mut high) = self.record_damage(bound)? else {
            return Ok(None);
        };
        while low < high {
            let height = low.midpoint(high);
            match self.is_after_upgrade(height)? {
                true => high = height,
                false => low = height + 1,
            }
        }
        Ok(Some(low))
    }

    /// Returns a block that is not older than the account's entry `sequence`, which
    /// [`Self::read_history`] has found unavailable: that of a later entry, or else the last one of the loss.
    pub fn bound_lost_entry(
        &self,
        bank: BankId,
        currency: Currency,
        sequence: u64,
    ) -> Result<Option<Height>> {
        let result = find_stored_height(
            &self.state.history,
            bank,
            currency,
            sequence.saturating_sub(1),
        );
        let first_height = self.get_first_height();
        let height = match self.record_damage(result)? {
            Some(None) if self.has_lost_history() && self.is_after_upgrade(first_height)? => {
                Some(self.state.history.lock_entries().get_max_lost_height())
            }
            height => height.flatten(),
        };
        Ok(height.map(|height| height.max(first_height)))
    }

    /// Returns the time by which a search orders block `height`, whose header has `time`.
    pub fn correct_time(&self, height: Height, time: Timestamp) -> Timestamp {
        self.state.history.correct_time(height, time)
    }

    /// Format 2 has recorded no loss, and has executed no block of rule version 3.
    fn is_after_upgrade(&self, height: Height) -> Result<bool> {
        let block = tolerate_damage(self.log.find_block(height))?;
        Ok(block.is_some_and(|it| it.record.proposal.rule_version >= RuleVersion::V3))
    }

    /// Returns true if the entry belongs to a pruned block, or is absent without a recorded loss.
    fn precedes_history(&self, bank: BankId, currency: Currency, sequence: u64) -> Result<bool> {
        if !self.has_pruned() {
            return Ok(false);
        }
        let index = sequence.saturating_sub(1);
        let lookup = {
            let history = &mut self.state.history.lock_entries();
            history.apply_queue();
            if index >= history.get_entry_count(bank, currency) {
                return Ok(false);
            }
            history.start_chunk_lookup(bank, currency, index / CHUNK_ENTRY_COUNT)
        };
        let Some(bytes) = self.record_damage(lookup.read_value())? else {
            return Ok(false);
        };
        let chunk = bytes.and_then(|bytes| decode_chunk(&bytes).ok());
        let entries = chunk.unwrap_or_default().entries;
        let entry = entries.get((index % CHUNK_ENTRY_COUNT) as usize);
        Ok(match entry.and_then(ChunkEntry::get_height) {
            Some(height) => height < self.get_first_height(),
            None => !self.has_lost_history(),
        })
    }

    /// When the last complete backup began, as of [`crate::Maintenance::read_backup_time`].
    pub fn get_last_backup_time(&self) -> Option<Timestamp> {
        *self.last_backup_time.lock()
    }

    /// Converts damage to `None`, and has the history and the evidence rebuilt.
    fn record_damage<T>(&self, result: Result<T>) -> Result<Option<T>> {
        let result = catch_damage(result)?;
        if let Err(error) = &result {
            let last_height = self.get_last_height();
            let is_new_read_error = self
                .state
                .history
                .lock_entries()
                .record_damage(error, last_height);
            // The count starts a scrub pass, which finds out when a read error has passed.
            if is_new_read_error {
                self.state.damage.count_finding();
            }
        }
        Ok(result.ok())
    }

    /// Returns `None` if the block is not durable yet, pruned or damaged.
    pub fn read_block(&self, height: Height) -> Result<Option<Block>> {
        match self.log.read_block(height) {
            Err(StorageError::MissingBlock(_)) => Ok(None),
            result => {
                tolerate_damage(result.inspect_err(|it| self.log.report_read_error(height, it)))
            }
        }
    }

    /// Returns the copy of the command with `digest` in block `height` that has the most signatures.
    pub fn read_command(&self, height: Height, digest: &Digest) -> Result<Option<SignedCommand>> {
        let block = self.read_block(height)?;
        let commands = block.iter().flat_map(Block::list_commands);
        let copies = commands.filter(|command| command.compute_digest() == *digest);
        Ok(copies.max_by_key(|command| command.signatures.len()))
    }

    /// Like [`Self::read_block`], without reading the block's batches.
    pub fn read_proposal(&self, height: Height) -> Result<Option<Arc<SignedProposal>>> {
        match self.log.find_block(height) {
            Err(StorageError::MissingBlock(_)) => Ok(None),
            result => Ok(tolerate_damage(result)?.map(|block| block.record.proposal)),
        }
    }

    /// Returns the pages of `range` for a peer's repair, or `None` unless the last checkpoint has them all intact.
    pub fn read_pages(&self, range: &PageRange) -> Result<Option<Vec<u8>>> {
        let numbers = range.list_numbers();
        let files = self.state.checkpoint.list_page_files();
        let Some(file) = files.iter().find(|file| {
            file.id().log == range.log
                && file.pages.start <= numbers.start
                && numbers.end <= file.pages.end
        }) else {
            return Ok(None);
        };
        let bytes = tolerate_damage(file.read_content(numbers))?;
        if bytes.is_none() {
            self.state.damage.insert_page_file(file.id());
        }
        Ok(bytes)
    }

    /// Has the executor write a checkpoint after its next block, so that [`Self::read_pages`] has the newest pages.
    pub fn request_checkpoint(&self) {
        self.state.checkpoint.request();
    }

    /// A block may have no certificate. A later block's certificate covers it.
    pub fn read_certificate(&self, height: Height) -> Result<Option<Arc<BlockCertificate>>> {
        self.log.read_certificate(height)
    }

    /// Returns the header of a block in the log if this node's execution has given it (T2). Otherwise
    /// it has the header derived, by an execution from block 1.
    pub fn read_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        let read_confirmed = || -> Result<_> {
            // A repair lists a height before it stores the certificate.
            let mut certificate = self.read_certificate(height)?;
            if self.headers.is_unconfirmed(height) {
                certificate = self.log.read_committed_certificate(height)?;
            }
            Ok(certificate.map(|it| it.header))
        };
        if let Some(header) = read_confirmed()? {
            return Ok(Some(header));
        }
        if !(self.get_first_height()..=self.get_last_height()).contains(&height) {
            return Ok(None);
        }
        let is_executed = height <= self.state.checkpoint.get_height();
        let Some(header) = self.headers.read_header(height)? else {
            // A checkpoint drops the header once the certificate has arrived.
            let header = read_confirmed()?;
            let is_lost = header.is_none() && is_executed;
            (self.headers.has_lost_headers).fetch_or(is_lost, Ordering::Relaxed);
            return Ok(header);
        };
        // Recovery may have set aside the block that gave this header.
        let block = tolerate_damage(self.log.find_block(height))?;
        let digest = block.map(|block| block.record.proposal.digest());
        Ok((digest == Some(header.chain_hash)).then_some(header))
    }

    /// Returns the evidence of up to `limit` views from `first_view`, skipping damaged files.
    pub fn read_evidence(&self, first_view: View, limit: usize) -> Result<Vec<Evidence>> {
        let store = self.state.history.evidence();
        let mut items = Vec::new();
        for view in store.list_views(first_view, limit) {
            match self.record_damage(store.load_evidence(view))? {
                Some(evidence) => items.push(evidence),
                None => _ = store.record_missing_view(view),
            }
        }
        Ok(items)
    }

    /// Returns exactly the entries of `range`, limited to the first [`MAX_PAGE_ENTRY_COUNT`].
    pub fn read_history(&self, range: &HistoryRange) -> Result<HistoryPage> {
        self.read_history_prefix(range, |_| false)
    }

    /// Like [`Self::read_history`], but calls `should_stop` with the number of entries so far before it reads
    /// a request, and returns those if that is true. So a prefix never ends within the entries of one request.
    pub fn read_history_prefix(
        &self,
        range: &HistoryRange,
        should_stop: impl Fn(usize) -> bool,
    ) -> Result<HistoryPage> {
        self.read_selected_history(range, None, should_stop)
    }

    /// Like [`Self::read_history_prefix`]. With a `direction` it omits the other entries, and reads no
    /// request for them.
    pub fn read_selected_history(
        &self,
        range: &HistoryRange,
        direction: Option<Direction>,
        should_stop: impl Fn(usize) -> bool,
    ) -> Result<HistoryPage> {
        let entry_count = u64::from(range.entry_count).min(MAX_PAGE_ENTRY_COUNT as u64);
        let Some(start) = range.first_sequence.checked_sub(1) else {
            return Ok(HistoryPage::NotReady);
        };
        let end = start.saturating_add(entry_count);
        let lookups: Vec<_> = {
            let history = &mut self.state.history.lock_entries();
            history.apply_queue();
            if end > history.get_entry_count(range.bank, range.currency) {
                return Ok(HistoryPage::NotReady);
            }
            let numbers = start / CHUNK_ENTRY_COUNT..end.div_ceil(CHUNK_ENTRY_COUNT);
            numbers
                .map(|n| history.start_chunk_lookup(range.bank, range.currency, n))
                .collect()
        };
        let (mut resolver, mut entries) = (EntryResolver::new(&self.log), Vec::new());
        let mut next_index = start;
        for lookup in lookups {
            let result = lookup.read_value();
            let has_read_error = result.as_ref().is_err_and(StorageError::is_unreadable);
            let chunk = self.record_damage(result)?.flatten();
            if has_read_error {
                return Ok(HistoryPage::NotReady);
            }
            let Some(chunk) = chunk.and_then(|chunk| decode_chunk(&chunk).ok()) else {
                return Ok(HistoryPage::Unavailable);
            };
            let selected = (chunk.entries.iter()).skip((next_index % CHUNK_ENTRY_COUNT) as usize);
            for (index, stored) in (next_index..end).zip(selected) {
                next_index = index + 1;
                if (direction.zip(stored.get_direction()))
                    .is_some_and(|(expected, actual)| expected != actual)
                {
                    continue;
                }
                if resolver.needs_log_read(stored) && should_stop(entries.len()) {
                    return Ok(HistoryPage::Entries(entries));
                }
                let Some(entry) = resolver.resolve_entry(index + 1, stored)? else {
                    return Ok(HistoryPage::Unavailable);
                };
                entries.push(entry);
            }
        }
        Ok(HistoryPage::Entries(entries))
    }
}
