//! Guards: a key that a transfer has written stops every new id that has another value for it.
//!
//! A guard is stored like a transfer, under a key that no transfer can have. Its fingerprint is the
//! value, and its status and height are those of the transfer that wrote it. While that status is
//! pending, its amount counts the reservations that have written it. A guard whose status is no
//! outcome is void.

use std::collections::BTreeMap;

use dimora_types::{
    Amount, BankId, ConflictReason, Fingerprint, Guard, GuardMode, Height, Timestamp, Transfer,
    TransferKey, TransferRecord, TransferResult, TransferStatus, UnknownReason,
};

use super::Execution;
use super::repeat_checks::rank_status;
use crate::permanent::FOR_EVER;
use crate::store::{LedgerStore, build_internal_record};

/// The status of a guard that only reservations have written on success, once all are released.
const VOID: TransferStatus = TransferStatus::Unknown(UnknownReason::NotFound);

impl<S: LedgerStore> Execution<'_, S> {
    /// Returns the conflict of the first guard of `transfer` whose key holds another value.
    #[inline]
    pub(super) fn check_guards(
        &mut self,
        payer: BankId,
        transfer: &Transfer,
    ) -> Result<Option<TransferResult>, S::Error> {
        for guard in transfer.repeat_checks.list_guards() {
            let key = self.cursor.get_guard_key(payer, guard);
            let is_other = |stored: &TransferRecord| !has_value(stored, guard);
            let mut other = self.find_guard(&key, transfer)?.filter(is_other);
            if other.is_none()
                && transfer.repeat_checks.is_undated
                && guard.mode != GuardMode::OnSuccess
            {
                other = self.read_permanent_record(&key)?.filter(is_other);
            }
            if let Some(other) = other
                && let Some(first_status) = other.status.as_outcome()
            {
                return Ok(Some(TransferResult {
                    status: TransferStatus::CheckConflict(ConflictReason::SimilarId, first_status),
                    ..other.to_duplicate()
                }));
            }
        }
        Ok(None)
    }

    /// Retains the guards of `transfer` as long as its `record`.
    pub(super) fn write_guards(
        &mut self,
        payer: BankId,
        transfer: &Transfer,
        record: &TransferRecord,
    ) -> Result<(), S::Error> {
        let guards = list_written_guards(transfer, record);
        for guard in
            guards.filter(|it| it.mode == GuardMode::AnyOutcome || record.status.is_success())
        {
            let key = self.cursor.get_guard_key(payer, guard);
            let stored = self.find_guard(&key, transfer)?;
            if let Some(merged) = merge_guard(guard, record, stored) {
                self.put_record(key, merged);
            }
        }
        Ok(())
    }

    /// Corrects the guards that count `transfer` as pending, since `record` has rejected it.
    pub(super) fn release_guards(
        &mut self,
        payer: BankId,
        transfer: &Transfer,
        record: &TransferRecord,
    ) -> Result<(), S::Error> {
        for guard in list_written_guards(transfer, record) {
            let key = self.cursor.get_guard_key(payer, guard);
            if let Some(stored) = self.find_guard(&key, transfer)?
                && stored.status == TransferStatus::Pending
                && has_value(&stored, guard)
            {
                let mut released = stored;
                released.details.amount.0 = stored.details.amount.0.saturating_sub(1);
                if released.details.amount == Amount::ZERO {
                    released.height = record.height;
                    released.status = match guard.mode {
                        GuardMode::OnSuccess => VOID,
                        _ => record.status,
                    };
                }
                self.put_record(key, released);
            }
        }
        Ok(())
    }

    fn find_guard(
        &mut self,
        key: &TransferKey,
        transfer: &Transfer,
    ) -> Result<Option<TransferRecord>, S::Error> {
        let stored = self.find_record(key, transfer)?;
        Ok(stored.filter(|stored| stored.status != VOID))
    }

    /// `record` has the final status of the undated `transfer`.
    pub(super) fn write_permanent_guards(
        &mut self,
        payer: BankId,
        transfer: &Transfer,
        record: &TransferRecord,
    ) -> Result<(), S::Error> {
        let record = TransferRecord {
            retain_until: FOR_EVER,
            ..*record
        };
        let guards = list_written_guards(transfer, &record);
        for guard in guards.filter(|guard| guard.mode == GuardMode::AnyOutcome) {
            let key = self.cursor.get_guard_key(payer, guard);
            let stored = self.read_permanent_record(&key)?;
            if let Some(merged) = merge_guard(guard, &record, stored) {
                self.put_marker(payer, key, merged);
            }
        }
        Ok(())
    }
}

/// Returns true if a member of `chain` could write a guard for which another has another value. A
/// chain's plan writes no guard, so it would not see that conflict.
pub(super) fn has_contradictory_guards<'a>(
    chain: impl Iterator<Item = &'a Transfer> + Clone,
) -> bool {
    let mut guards = chain.flat_map(|transfer| transfer.repeat_checks.list_guards());
    let written = guards.clone().filter(|it| it.mode != GuardMode::CheckOnly);
    let values: BTreeMap<_, _> = written.map(|guard| (guard.key, guard.value)).collect();
    guards.any(|guard| values.get(&guard.key).is_some_and(|it| *it != guard.value))
}

/// A transfer that is in conflict with a guard writes none.
fn list_written_guards<'a>(
    transfer: &'a Transfer,
    record: &TransferRecord,
) -> impl Iterator<Item = &'a Guard> + use<'a> {
    let has_outcome = record.status.as_outcome().is_some();
    (transfer.repeat_checks.list_guards())
        .filter(move |guard| has_outcome && guard.mode != GuardMode::CheckOnly)
}

/// Returns what replaces `stored` when the transfer of `record` writes `guard`, if that differs.
fn merge_guard(
    guard: &Guard,
    record: &TransferRecord,
    stored: Option<TransferRecord>,
) -> Option<TransferRecord> {
    let writer = match stored {
        Some(stored) if !has_value(&stored, guard) => return None,
        Some(stored) if rank_writer(&stored) >= rank_writer(record) => stored,
        _ => *record,
    };
    let retain_until = stored.map_or(Timestamp(0), |it| it.retain_until);
    let mut merged = TransferRecord {
        status: writer.status,
        retain_until: retain_until.max(record.retain_until),
        ..build_internal_record(guard.value, writer.height)
    };
    if merged.status == TransferStatus::Pending {
        let pending_count = stored.map_or(0, |it| it.details.amount.0);
        let is_reservation = record.status == TransferStatus::Pending;
        merged.details.amount = Amount(pending_count.saturating_add(is_reservation.into()));
    }
    (Some(merged) != stored).then_some(merged)
}

/// Of two writers with an equal status, a conflict names the later one.
fn rank_writer(record: &TransferRecord) -> (u8, Height) {
    (rank_status(record.status), record.height)
}

fn has_value(stored: &TransferRecord, guard: &Guard) -> bool {
    stored.details.fingerprint == Fingerprint::Short(guard.value)
}
