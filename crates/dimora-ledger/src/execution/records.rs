//! Reads and writes the records of the id log. A key's record is its newest in the listed pages.
//!
//! Invariant, from rule version 5 on: no record has a lower `retain_until` than the one that it replaces.
//! So a superseded record has expired by the time that its successor's generation is dropped.

use dimora_types::{
    PaymentDetails, RecordExtension, Timestamp, Transfer, TransferKey, TransferRecord,
    TransferStatus,
};

use super::Execution;
use crate::id_log::Compaction;
use crate::store::{LedgerStore, TransferSource};

impl<S: LedgerStore> Execution<'_, S> {
    /// Returns the record under `key` if it counts for `transfer`.
    #[inline(always)]
    pub(super) fn find_record(
        &mut self,
        key: &TransferKey,
        transfer: &Transfer,
    ) -> Result<Option<TransferRecord>, S::Error> {
        Ok((self.read_record(key)?).filter(|record| self.is_retained_for(record, transfer)))
    }

    #[inline(always)]
    pub(super) fn is_retained_for(&self, record: &TransferRecord, transfer: &Transfer) -> bool {
        let id_horizon = self.ledger.id_horizon();
        record.retain_until >= id_horizon
            || (self.add_id_window(transfer.created_at) >= id_horizon
                && record.retain_until >= transfer.created_at
                && record.retain_until >= self.ledger.compute_record_horizon())
    }

    /// Records the outcome that `transfer` reaches in this block.
    #[inline(always)]
    pub(super) fn record_outcome(
        &mut self,
        key: TransferKey,
        transfer: &Transfer,
        mut record: TransferRecord,
    ) -> Result<(), S::Error> {
        record.retain_until = (record.retain_until).max(self.add_id_window(self.ledger.time()));
        self.put_record(key, record);
        if !transfer.repeat_checks.is_empty() {
            self.record_checks(key, transfer, &record)?;
        }
        Ok(())
    }

    /// Returns the record of the transfer at `source`, which has `status` in this block.
    #[inline(always)]
    pub(super) fn build_record(
        &self,
        source: TransferSource,
        transfer: &Transfer,
        status: TransferStatus,
        retain_until: Timestamp,
    ) -> TransferRecord {
        let fingerprint = self.cursor.get_fingerprint(source.transfer_index);
        TransferRecord {
            status,
            details: PaymentDetails::with_fingerprint(transfer, fingerprint),
            height: self.ledger.height,
            retain_until,
            extension: RecordExtension {
                customer_digest: transfer.repeat_checks.customer_digest,
                ..RecordExtension::default()
            },
        }
    }

    /// Moves retained records out of the overdue generations. It changes no lookup's result.
    pub(super) fn compact_id_log(
        &mut self,
        written_page_count: Option<u64>,
    ) -> Result<(), S::Error> {
        let horizon = self.ledger.compute_record_horizon();
        let mut compaction =
            Compaction::new(horizon, self.ledger.cluster.id_window(), written_page_count);
        while let Some((page_number, records)) =
            compaction.read_next_page(&self.ledger.id_log, self.store)?
        {
            for (key, record) in records {
                // A copy of a superseded record would hide the key's outcome.
                if (self.ledger.id_log).find_listed_record(self.store, &key, None)? == Some(record)
                {
                    self.put_record(key, record);
                }
            }
            self.ledger.id_log.finish_compacted_page(page_number);
        }
        Ok(())
    }

    #[inline(always)]
    pub(super) fn put_record(&mut self, key: TransferKey, record: TransferRecord) {
        let time = self.ledger.time();
        let location = self
            .ledger
            .id_log
            .append_record(&key, &record, time, self.regular_limit);
        self.store.put_record(key, record, location);
    }

    pub(super) fn get_retained_record(
        &mut self,
        key: &TransferKey,
    ) -> Result<Option<TransferRecord>, S::Error> {
        Ok(self
            .read_record(key)?
            .filter(|record| record.retain_until >= self.ledger.id_horizon()))
    }
}
