//! Exactly-once execution by (payer, id).
//!
//! Invariant: for every submission that has been ordered under a key, the key's record is retained
//! for as long as that submission's creation time is inside the id window. So a replay either finds
//! the record or is too old to execute. That is why a duplicate, a conflict and a submission from
//! the future all extend the retention.

use dimora_types::{
    PaymentDetails, RejectReason, Timestamp, Transfer, TransferKey, TransferRecord, TransferResult,
    TransferStatus, UnknownReason,
};

use super::Execution;
use crate::limits::{MAX_CLOCK_SKEW, MAX_COMPACTED_PAGE_COUNT, MAX_COMPACTION_LOOKUP_COUNT};
use crate::store::{LedgerStore, TransferSource};

pub(super) enum Lookup {
    /// The transfer must not execute, and this is its result.
    Answered(TransferResult),
    /// The key has no outcome yet. Its record must be retained at least until this time.
    New { retain_until: Timestamp },
}

impl<S: LedgerStore> Execution<'_, S> {
    /// Decides whether a submission may execute. Calling it twice has the effect of calling it once.
    pub(super) fn look_up_transfer(
        &mut self,
        key: TransferKey,
        source: TransferSource,
        transfer: &Transfer,
    ) -> Result<Lookup, S::Error> {
        let existing = self.get_retained_record(&key, Some(source))?;
        let executable_until = self.add_id_window(transfer.created_at);
        let retain_until = existing.map_or(executable_until, |record| {
            record.retain_until.max(executable_until)
        });

        if let Some(record) = existing.filter(|record| has_outcome(record.status)) {
            if retain_until > record.retain_until {
                self.put_record(
                    key,
                    TransferRecord {
                        retain_until,
                        ..record
                    },
                );
            }
            return Ok(Lookup::Answered(if record.details.matches(transfer) {
                repeat_result(&record)
            } else {
                self.build_result(TransferStatus::Rejected(RejectReason::IdConflict))
            }));
        }
        if executable_until < self.ledger.time {
            let status = TransferStatus::Unknown(UnknownReason::CreatedTooLongAgo);
            return Ok(Lookup::Answered(self.build_result(status)));
        }
        if transfer.created_at > self.ledger.time.saturating_add(MAX_CLOCK_SKEW) {
            let status = TransferStatus::Unknown(UnknownReason::CreatedInFuture);
            return Ok(Lookup::Answered(self.record_status(
                key,
                transfer,
                status,
                retain_until,
            )));
        }
        Ok(Lookup::New { retain_until })
    }

    /// Records the status that a transfer reaches in this block.
    pub(super) fn record_status(
        &mut self,
        key: TransferKey,
        transfer: &Transfer,
        status: TransferStatus,
        retain_until: Timestamp,
    ) -> TransferResult {
        let record = TransferRecord {
            status,
            details: PaymentDetails::new(transfer, dimora_types::RuleVersion::V1),
            height: self.ledger.height,
            retain_until: retain_until.max(self.add_id_window(self.ledger.time)),
        };
        self.put_record(key, record);
        self.build_result(status)
    }

    /// Moves retained records out of the overdue generations. It changes no lookup's result.
    pub(super) fn compact_id_log(&mut self) -> Result<(), S::Error> {
        let (time, id_window) = (self.ledger.time, self.ledger.cluster.id_window());
        let (mut page_count, mut lookup_count) = (0, 0);
        while page_count < MAX_COMPACTED_PAGE_COUNT
            && lookup_count < MAX_COMPACTION_LOOKUP_COUNT
            && let Some(page_number) = self.ledger.id_log.take_overdue_page(time, id_window)
        {
            let mut records = self.store.read_id_page(page_number)?;
            records.retain(|(_, record)| record.retain_until >= time);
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

    fn put_record(&mut self, key: TransferKey, record: TransferRecord) {
        let time = self.ledger.time;
        let location = self.ledger.id_log.append_record(&key, &record, time);
        self.store.put_record(key, record, location);
    }

    pub(super) fn get_retained_record(
        &mut self,
        key: &TransferKey,
        source: Option<TransferSource>,
    ) -> Result<Option<TransferRecord>, S::Error> {
        Ok(self
            .store
            .get_record(key, source)?
            .filter(|record| record.retain_until >= self.ledger.time))
    }

    pub(super) fn add_id_window(&self, time: Timestamp) -> Timestamp {
        time.saturating_add(self.ledger.cluster.id_window())
    }

    pub(super) fn build_result(&self, status: TransferStatus) -> TransferResult {
        TransferResult {
            status,
            height: self.ledger.height,
            is_duplicate: false,
        }
    }
}

/// A record with an unknown status only carries a retention time.
fn has_outcome(status: TransferStatus) -> bool {
    !matches!(status, TransferStatus::Unknown(_))
}

pub(super) fn repeat_result(record: &TransferRecord) -> TransferResult {
    TransferResult {
        status: record.status,
        height: record.height,
        is_duplicate: true,
    }
}
