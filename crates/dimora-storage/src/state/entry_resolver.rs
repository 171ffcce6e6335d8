//! Turns stored history entries into whole ones.

use dimora_ledger::TransferSource;
use dimora_types::{
    AccountEntry, BankId, Direction, EntryExtras, Height, RuleVersion, StoredTransfers, Transfer,
};

use super::history_chunk::{ChunkEntry, EntryContent};
use crate::error::{Result, StorageError};
use crate::log::{LogReader, StoredBlock};
use crate::record::RecordFile;

/// Reads the transfers that history entries point at. Neighbouring entries often share one request.
pub(crate) struct EntryResolver<'a> {
    log: &'a LogReader,
    sparse_file: Option<RecordFile>,
    block: Option<StoredBlock>,
    /// The last request that was read, with its height and index.
    request: Option<((Height, u32), StoredTransfers)>,
}

impl<'a> EntryResolver<'a> {
    pub fn new(log: &'a LogReader) -> Self {
        Self {
            log,
            sparse_file: None,
            block: None,
            request: None,
        }
    }

    /// Returns `None` if an entry is missing, or if its block is pruned or damaged.
    pub fn resolve_entries<'e>(
        &mut self,
        first_sequence: u64,
        stored_entries: impl Iterator<Item = &'e ChunkEntry>,
    ) -> Result<Option<Vec<AccountEntry>>> {
        (first_sequence..=u64::MAX)
            .zip(stored_entries)
            .map(|(sequence, stored)| self.resolve_entry(sequence, stored))
            .collect()
    }

    /// Like [`Self::resolve_entries`], for one entry.
    pub fn resolve_entry(
        &mut self,
        sequence: u64,
        stored: &ChunkEntry,
    ) -> Result<Option<AccountEntry>> {
        match stored {
            ChunkEntry::Missing => Ok(None),
            ChunkEntry::Whole(entry) => Ok(Some((**entry).clone())),
            ChunkEntry::Pointer(content, source) => {
                match self.build_entry(sequence, *content, *source) {
                    Err(error) if error.is_damage() => Ok(None),
                    result => result.map(Some),
                }
            }
        }
    }

    /// Returns true if `stored` points at another request than the last one that was read.
    pub fn needs_log_read(&self, stored: &ChunkEntry) -> bool {
        let last_position = self.request.as_ref().map(|it| it.0);
        matches!(stored, ChunkEntry::Pointer(content, source)
            if last_position != Some((content.height, source.request_index)))
    }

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
        let found = (self.read_transfer(height, source))
            .inspect_err(|error| self.log.report_read_error(height, error))?;
        let (payer, transfer) = found.ok_or(StorageError::MissingBlock(height))?;
        let counterparty = Some(if direction == Direction::Debit {
            transfer.payee
        } else {
            payer
        });
        let version = self
            .block
            .as_ref()
            .map(|it| it.record.proposal.rule_version);
        let extras = match version >= Some(RuleVersion::V4) {
            true => EntryExtras::new(kind, &transfer, Some(source.to_position(height))),
            false => EntryExtras::NONE,
        };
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
            extras,
        })
    }

    pub fn read_transfer(
        &mut self,
        height: Height,
        source: TransferSource,
    ) -> Result<Option<(BankId, Transfer)>> {
        let position = (height, source.request_index);
        let index = usize::from(source.transfer_index);
        if let Some((_, transfers)) = self.request.as_mut().filter(|it| it.0 == position) {
            return Ok(transfers.get_transfer(index));
        }
        let block = match &mut self.block {
            Some(block) if block.record.proposal.height() == height => block,
            slot => slot.insert(
                self.log
                    .find_block_sparsely(height, &mut self.sparse_file)?,
            ),
        };
        let transfers = block.read_transfers(source.request_index)?;
        let (_, transfers) = self.request.insert((position, transfers));
        Ok(transfers.get_transfer(index))
    }
}
