//! What rule version 4 adds to the lookup of an id: markers, the customers' digest and replays.
//!
//! Invariant: an id that has had an outcome when an undated submission was ordered under it has a
//! marker, or a pending transfer that will write one, unless its payer had no room for markers.

use dimora_types::{
    BankId, ConflictReason, Fingerprint, FirstStatus, ItemTag, PaymentDetails, RecordExtension,
    Transfer, TransferKey, TransferRecord, TransferResult, TransferStatus,
};

use super::Execution;
use crate::permanent::FOR_EVER;
use crate::store::LedgerStore;

impl<S: LedgerStore> Execution<'_, S> {
    /// Returns the tag of the current request's item at `index`, if the request reads replays.
    #[inline]
    pub(super) fn get_item_tag(&self, index: u16) -> Option<ItemTag> {
        (self.tagged_digest.as_ref()).map(|digest| ItemTag::new(digest, index))
    }

    /// Returns the result of the transfer at `index`, whose payment details are those of `record`.
    pub(super) fn compare_repeat(
        &self,
        index: u16,
        transfer: &Transfer,
        record: &TransferRecord,
        first_status: FirstStatus,
    ) -> TransferResult {
        let digests = (
            transfer.repeat_checks.customer_digest,
            record.extension.customer_digest,
        );
        let status = match digests {
            (Some(_), None) => {
                TransferStatus::CheckConflict(ConflictReason::CustomersUnknown, first_status)
            }
            (Some(own), Some(first)) if own != first => TransferStatus::Conflict(first_status),
            _ => record.status,
        };
        let is_own = self.get_item_tag(index) == Some(record.details.fingerprint.get_tag());
        TransferResult {
            status,
            is_replay: is_own && !status.is_conflict(),
            ..record.to_duplicate()
        }
    }

    /// Returns the marker of `key`, with the conflict that it answers as its status.
    pub(super) fn find_marker(
        &mut self,
        key: &TransferKey,
    ) -> Result<Option<TransferRecord>, S::Error> {
        let marker = self.read_permanent_record(key)?;
        Ok(marker.map(convert_to_conflict))
    }

    /// Returns the conflict of an undated transfer with `marker`, or `None` if `record`, which the id
    /// window holds, is that of the marker's own transfer.
    pub(super) fn answer_from_marker(
        &mut self,
        key: TransferKey,
        marker: TransferRecord,
        record: Option<TransferRecord>,
    ) -> Option<TransferResult> {
        let mut conflict = convert_to_conflict(marker);
        if let Some(record) = record {
            if (record.status, record.height) == (marker.status, marker.height) {
                return None;
            }
            // A dated transfer has reused the id, and the undated one may be a repeat of either.
            if Some(rank_status(record.status)) > conflict.status.first_status().map(rank_status) {
                conflict = convert_to_conflict(record);
                if record.status == TransferStatus::Settled {
                    self.write_marker(key, &conflict);
                }
            }
        }
        Some(conflict.to_duplicate())
    }

    /// Keeps the guards and the marker of `transfer`, which has reached the status of `record`.
    pub(super) fn record_checks(
        &mut self,
        key: TransferKey,
        transfer: &Transfer,
        record: &TransferRecord,
    ) -> Result<(), S::Error> {
        self.write_guards(key.payer, transfer, record)?;
        if transfer.repeat_checks.is_undated && record.status != TransferStatus::Pending {
            self.write_marker(key, record);
            self.write_permanent_guards(key.payer, transfer, record)?;
        }
        Ok(())
    }

    /// Makes `record`, whose id has no marker, permanent. The undated `transfer` has met it and got `result`.
    pub(super) fn adopt_record(
        &mut self,
        key: TransferKey,
        transfer: &Transfer,
        record: &TransferRecord,
        result: &TransferResult,
    ) -> Result<(), S::Error> {
        if let Some(mut pending) = self.ledger.books.pending.get(&key) {
            if !pending.transfer.repeat_checks.is_undated {
                pending.transfer.repeat_checks.is_undated = true;
                self.ledger.books.pending.insert(key.payer, &pending);
            }
            return Ok(());
        }
        self.write_marker(key, record);
        if !result.status.is_conflict() {
            self.write_permanent_guards(key.payer, transfer, record)?;
        }
        Ok(())
    }

    /// Every repeat of a marker is a conflict, so it keeps no fingerprint.
    pub(super) fn write_marker(&mut self, key: TransferKey, record: &TransferRecord) {
        let marker = TransferRecord {
            details: PaymentDetails {
                fingerprint: Fingerprint::Short([0; 8]),
                ..record.details
            },
            retain_until: FOR_EVER,
            extension: RecordExtension::default(),
            ..*record
        };
        self.put_marker(key.payer, key, marker);
    }

    /// Puts a marker or a permanent guard, and charges `payer` for it.
    pub(super) fn put_marker(&mut self, payer: BankId, key: TransferKey, record: TransferRecord) {
        let location = (self.ledger.version_4.permanent).append_marker(payer, &key, &record);
        self.store.put_permanent_record(key, record, location);
    }
}

/// Returns `marker` with the status that an undated repeat gets.
fn convert_to_conflict(marker: TransferRecord) -> TransferRecord {
    let status = marker.status.as_outcome().map_or(marker.status, |first| {
        TransferStatus::CheckConflict(ConflictReason::IdReused, first)
    });
    TransferRecord { status, ..marker }
}

/// Of several earlier transfers, a conflict names the one that makes a second payment the most likely.
pub(super) fn rank_status(status: TransferStatus) -> u8 {
    match status {
        TransferStatus::Settled => 2,
        TransferStatus::Pending => 1,
        _ => 0,
    }
}
