//! The record of a transfer that a guard has stopped. It follows that guard while the guard is pending.
//!
//! Every repeat of such a record is a conflict, so it needs no fingerprint. From rule version 5 on, that
//! field of a pending conflict holds the guard's key (16 bytes), and the ledger time in seconds at which
//! the guard was last seen pending (4). An earlier record has a hash there, which names no guard.
//!
//! Any transfer can write a void guard again. So the rejection that has made a guard void is kept in a
//! release record, under a key of its own, for as long as a conflict may follow that guard.

use dimora_types::{
    BankId, ConflictReason, Fingerprint, FirstStatus, Guard, GuardMode, Height, RejectReason,
    Timestamp, TransferKey, TransferRecord, TransferStatus,
};

use super::Execution;
use crate::store::{LedgerStore, build_internal_record, derive_guard_key, derive_internal_key};

const PENDING_CONFLICT: TransferStatus =
    TransferStatus::CheckConflict(ConflictReason::SimilarId, FirstStatus::Pending);

#[derive(Clone, Copy)]
pub(super) struct GuardConflict {
    pub status: TransferStatus,
    /// The block in which the guard reached its status.
    pub height: Height,
    pub guard_key: [u8; 16],
}

fn encode_guard_link(guard_key: [u8; 16], time: Timestamp) -> Fingerprint {
    let seconds = u32::try_from(time.0 / 1000).unwrap_or(u32::MAX);
    let mut bytes = [0; 20];
    bytes[..16].copy_from_slice(&guard_key);
    bytes[16..].copy_from_slice(&seconds.to_le_bytes());
    Fingerprint::Long(bytes)
}

fn decode_guard_link(fingerprint: &Fingerprint) -> Option<([u8; 16], Timestamp)> {
    let (guard_key, seconds) = fingerprint.as_bytes().split_first_chunk()?;
    let seconds = u32::from_le_bytes(seconds.try_into().ok()?);
    Some((*guard_key, Timestamp(u64::from(seconds) * 1000)))
}

fn derive_release_key(payer: BankId, guard: &Guard) -> TransferKey {
    derive_internal_key("dimora/guard-release/1", &(payer, guard.key))
}

impl<S: LedgerStore> Execution<'_, S> {
    /// `rejection` has ended the last reservation that held `guard`, which is now void.
    pub(super) fn record_release(
        &mut self,
        payer: BankId,
        guard: &Guard,
        rejection: &TransferRecord,
    ) -> Result<(), S::Error> {
        if self.ledger.rules().updates_pending_conflicts {
            let key = derive_release_key(payer, guard);
            let stored_until = self.read_record(&key)?.map(|it| it.retain_until);
            let release = TransferRecord {
                status: rejection.status,
                retain_until: (self.add_id_window(self.ledger.time()))
                    .max(stored_until.unwrap_or_default()),
                ..build_internal_record(guard.value, rejection.height)
            };
            self.put_record(key, release);
        }
        Ok(())
    }

    /// Returns `record` with the status of `conflict`.
    pub(super) fn build_conflict_record(
        &self,
        conflict: GuardConflict,
        mut record: TransferRecord,
    ) -> TransferRecord {
        record.status = conflict.status;
        record.height = conflict.height;
        if record.status == PENDING_CONFLICT && self.ledger.rules().updates_pending_conflicts {
            record.details.fingerprint = encode_guard_link(conflict.guard_key, self.ledger.time());
        }
        record
    }

    /// Must follow each read of the `record` under `key` that its payer may see.
    #[inline(always)]
    pub(super) fn update_conflict(
        &mut self,
        key: TransferKey,
        record: &mut Option<TransferRecord>,
    ) -> Result<(), S::Error> {
        match record {
            Some(record)
                if record.status == PENDING_CONFLICT
                    && self.ledger.rules().updates_pending_conflicts =>
            {
                self.update_pending_conflict(key, record)
            }
            _ => Ok(()),
        }
    }

    /// Stores `record` only if its status changes.
    #[cold]
    fn update_pending_conflict(
        &mut self,
        key: TransferKey,
        record: &mut TransferRecord,
    ) -> Result<(), S::Error> {
        let Some((guard_key, pending_at)) = decode_guard_link(&record.details.fingerprint) else {
            return Ok(());
        };
        // By now the guard may have settled, ended, and been written again by a transfer that has failed.
        if self.add_id_window(pending_at) < self.ledger.id_horizon() {
            return Ok(());
        }
        let guard = Guard {
            key: guard_key,
            value: [0; 8],
            mode: GuardMode::CheckOnly,
        };
        let stored = (self.read_record(&derive_guard_key(key.payer, &guard))?)
            .filter(|it| it.status.as_outcome().is_some());
        let release = self.get_retained_record(&derive_release_key(key.payer, &guard))?;
        let stored = match (release.filter(|it| it.height >= record.height), stored) {
            (None, None) => return Ok(()),
            (None, Some(stored)) => stored,
            (Some(release), None) => release,
            (Some(release), Some(_)) if release.height > record.height => release,
            // Heights do not show whether a release in the guard's own block preceded the conflict.
            (Some(_), Some(stored)) if stored.status == TransferStatus::Pending => stored,
            (Some(_), Some(_)) => return Ok(()),
        };
        let holder_counts = self.ledger.count_guard_holders(key.payer, &guard, &stored);
        let status = match stored.status {
            TransferStatus::Pending if holder_counts.reserved_count == 0 => {
                TransferStatus::Rejected(RejectReason::Expired)
            }
            status => status,
        };
        let Some(first_status) = status.as_outcome() else {
            return Ok(());
        };
        let conflict = GuardConflict {
            status: TransferStatus::CheckConflict(ConflictReason::SimilarId, first_status),
            height: stored.height,
            guard_key,
        };
        if first_status == FirstStatus::Pending {
            record.details.fingerprint = encode_guard_link(guard_key, self.ledger.time());
            return Ok(());
        }
        let has_marker = (self.read_permanent_record(&key)?)
            .is_some_and(|it| (it.status, it.height) == (record.status, record.height));
        *record = self.build_conflict_record(conflict, *record);
        self.put_record(key, *record);
        if has_marker {
            self.write_marker(key, record);
        }
        Ok(())
    }
}
