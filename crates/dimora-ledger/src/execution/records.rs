//! Reads and writes the records of the id log. A record that the store still has counts only by the
//! rules here, so the moment at which a store drops it changes no outcome.

use dimora_types::{
    PaymentDetails, RecordExtension, Timestamp, Transfer, TransferKey, TransferRecord,
    TransferStatus,
};

use super::Execution;
use crate::limits::{MAX_COMPACTED_PAGE_COUNT, MAX_COMPACTION_LOOKUP_COUNT};
use crate::store::{LedgerStore, TransferSource};

impl<S: LedgerStore> Execution<'_, S> {
    /// Returns the record under `key` if it counts for `transfer`.
    #[inline(always)]
    pub(super) fn find_record(
        &mut self,
        key: &TransferKey,
        transfer: &Transfer,
    ) -> Result<Option<TransferRecord>, S::Error> {
        Ok(self.read_record(key)?.filter(|record| {
            let id_horizon = self.ledger.id_horizon();
            record.retain_until >= id_horizon
                || (self.add_id_window(transfer.created_at) >= id_horizon
                    && record.retain_until >= transfer.created_at
                    && record.retain_until >= self.ledger.compute_record_horizon())
        }))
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
    pub(super) fn compact_id_log(&mut self) -> Result<(), S::Error> {
        let horizon = self.ledger.compute_record_horizon();
        let id_window = self.ledger.cluster.id_window();
        let (mut page_count, mut lookup_count) = (0, 0);
        while page_count < MAX_COMPACTED_PAGE_COUNT
            && lookup_count < MAX_COMPACTION_LOOKUP_COUNT
            && let Some(page_number) = self.ledger.id_log.take_overdue_page(horizon, id_window)
        {
            let mut records = self.store.read_id_page(page_number)?;
            records.retain(|(_, record)| record.retain_until >= horizon);
            page_count += 1;
            lookup_count += records.len();
            for (key, record) in records {
                // A copy of a superseded record would hide the key's outcome.
                if self.store.get_record(&key, None)? == Some(record) {
                    self.put_record(key, record);
                }
            }
        }
        Ok(())
    }

    #[inline(always)]
    pub(super) fn put_record(&mut self, key: TransferKey, record: TransferRecord) {
        let time = self.ledger.time();
        let location = self.ledger.id_log.append_record(&key, &record, time);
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
