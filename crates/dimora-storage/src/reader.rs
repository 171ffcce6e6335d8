//! Reads for peers and banks, from any thread. Nothing that it returns can change later.

use std::sync::Arc;

use dimora_ledger::TransferSource;
use dimora_types::{
    AccountEntry, BankId, Block, BlockCertificate, Direction, Evidence, Height, HistoryRange,
    MAX_PAGE_ENTRY_COUNT, Transfer, View,
};
use parking_lot::Mutex;

use crate::error::{Result, StorageError, tolerate_damage};
use crate::log::{LogReader, StoredBlock};
use crate::record::RecordFile;
use crate::state::{
    CHUNK_ENTRY_COUNT, ChunkEntry, EVIDENCE_NAMES, EntryContent, ReadableState, decode_chunk,
};

#[derive(Clone)]
pub struct Reader {
    pub(crate) log: Arc<LogReader>,
    pub(crate) state: Arc<Mutex<ReadableState>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HistoryPage {
    Entries(Vec<AccountEntry>),
    /// Some of the entries do not exist, or this node has not executed them yet.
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

    /// Returns `None` if the block is not durable yet, pruned or damaged.
    pub fn read_block(&self, height: Height) -> Result<Option<Block>> {
        match self.log.read_block(height) {
            Err(StorageError::MissingBlock(_)) => Ok(None),
            result => tolerate_damage(result),
        }
    }

    /// A block may have no certificate. A later block's certificate covers it.
    pub fn read_certificate(&self, height: Height) -> Result<Option<Arc<BlockCertificate>>> {
        self.log.read_certificate(height)
    }

    /// Returns the evidence of up to `limit` views from `first_view`, skipping damaged files.
    pub fn read_evidence(&self, first_view: View, limit: usize) -> Result<Vec<Evidence>> {
        let views = self.state.lock().evidence.list_views(first_view, limit);
        let read = |(view, unsaved): (View, Option<Box<Evidence>>)| match unsaved {
            Some(evidence) => Ok(Some(*evidence)),
            None => tolerate_damage(
                self.log
                    .directory
                    .read_value(&EVIDENCE_NAMES.format_name(view.0)),
            ),
        };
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
            let chunk = tolerate_damage(lookup.read_value())?.flatten();
            let Some(entries) = chunk.and_then(|chunk| decode_chunk(&chunk).ok()) else {
                return Ok(HistoryPage::Unavailable);
            };
            stored_entries.extend(entries);
        }
        let mut resolver = TransferResolver {
            log: &self.log,
            sparse_file: None,
            block: None,
            request_position: None,
            payer: None,
            transfers: Vec::new(),
        };
        let selected = stored_entries
            .into_iter()
            .skip((start % CHUNK_ENTRY_COUNT) as usize);
        let entries =
            (range.first_sequence..=end)
                .zip(selected)
                .map(|(sequence, entry)| match entry {
                    ChunkEntry::Whole(entry) => Ok(*entry),
                    ChunkEntry::Pointer(content, source) => {
                        resolver.build_entry(sequence, content, source)
                    }
                });
        match entries.collect() {
            Ok(entries) => Ok(HistoryPage::Entries(entries)),
            Err(error) if error.is_damage() => Ok(HistoryPage::Unavailable),
            Err(error) => Err(error),
        }
    }
}

/// Reads the transfers that history entries point at. Neighbouring entries often share one request.
struct TransferResolver<'a> {
    log: &'a LogReader,
    sparse_file: Option<RecordFile>,
    block: Option<StoredBlock>,
    /// The height and the index of the request that holds `payer` and `transfers`.
    request_position: Option<(Height, u32)>,
    payer: Option<BankId>,
    transfers: Vec<Transfer>,
}

impl TransferResolver<'_> {
    fn build_entry(
        &mut self,
        sequence: u64,
        content: EntryContent,
        source: TransferSource,
    ) -> Result<AccountEntry> {
        let EntryContent {
            kind,
            direction,
            height,
            time,
            balance,
        } = content;
        let found = self.read_transfer(height, source)?;
        let (payer, transfer) = found.ok_or(StorageError::MissingBlock(height))?;
        let counterparty = Some(if direction == Direction::Debit {
            transfer.payee
        } else {
            payer
        });
        let Transfer {
            id,
            amount,
            currency,
            reference,
            ..
        } = transfer;
        Ok(AccountEntry {
            sequence,
            height,
            time,
            kind,
            direction,
            counterparty,
            id,
            amount,
            currency,
            balance,
            reference,
        })
    }

    fn read_transfer(
        &mut self,
        height: Height,
        source: TransferSource,
    ) -> Result<Option<(BankId, Transfer)>> {
        let position = (height, source.request_index);
        if self.request_position != Some(position) {
            let block = match &mut self.block {
                Some(block) if block.record.proposal.height() == height => block,
                slot => slot.insert(
                    self.log
                        .find_block_sparsely(height, &mut self.sparse_file)?,
                ),
            };
            let request = block.read_request(source.request_index)?;
            (self.payer, self.transfers) =
                (request.submitter().as_bank(), request.transfers().collect());
            self.request_position = Some(position);
        }
        Ok(self.payer.zip(
            self.transfers
                .get(usize::from(source.transfer_index))
                .cloned(),
        ))
    }
}
