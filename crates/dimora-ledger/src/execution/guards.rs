//! Guards: a key that a transfer has written stops every new id that has another value for it.
//!
//! A guard is stored like a transfer, under a key that no transfer can have. Its fingerprint is the
//! value, and its status and height are those of the transfer that wrote it. While that status is
//! pending, its amount counts the reservations that have written it. A guard whose status is no
//! outcome is void.
//!
//! From rule version 5 on, the pending transfers are counted in place of that amount, so a pending record
//! that rule version 4 has left behind is void too. And a guard that ends before the record which it
//! replaces takes that record's `retain_until`, with its own end in `extension.returned`.

use std::collections::BTreeMap;

use dimora_types::{
    Amount, BankId, ConflictReason, Fingerprint, Guard, GuardMode, Height, RejectReason, Timestamp,
    Transfer, TransferKey, TransferRecord, TransferStatus, UnknownReason,
};

use super::Execution;
use super::conflicts::GuardConflict;
use super::repeat_checks::rank_status;
use crate::books::HolderCounts;
use crate::ledger::Ledger;
use crate::permanent::FOR_EVER;
use crate::store::{LedgerStore, build_internal_record};

/// The status of a guard that only reservations have written on success, once all are released.
const VOID: TransferStatus = TransferStatus::Unknown(UnknownReason::NotFound);

#[derive(Default)]
struct StoredGuard {
    /// With its own end as `retain_until`. It is `None` if the record is void or has ended.
    guard: Option<TransferRecord>,
    /// That of the record, or time 0 if there is none.
    retain_until: Timestamp,
}

impl Ledger {
    /// Counts the reservations of `payer` that hold the key of `guard` with the value of `stored`.
    pub(crate) fn count_guard_holders(
        &self,
        payer: BankId,
        guard: &Guard,
        stored: &TransferRecord,
    ) -> HolderCounts {
        let Fingerprint::Short(value) = stored.details.fingerprint else {
            return HolderCounts::default();
        };
        (self.books.pending.guard_holders()).get_counts(payer, &Guard { value, ..*guard })
    }
}

impl<S: LedgerStore> Execution<'_, S> {
    /// Returns the conflict of the first guard of `transfer` whose key holds another value.
    #[inline]
    pub(super) fn check_guards(
        &mut self,
        payer: BankId,
        transfer: &Transfer,
    ) -> Result<Option<GuardConflict>, S::Error> {
        for guard in transfer.repeat_checks.list_guards() {
            let key = self.cursor.get_guard_key(payer, guard);
            let is_other = |stored: &TransferRecord| !has_value(stored, guard);
            let stored = self.read_guard(&key, transfer)?;
            let mut other = self
                .apply_holders(payer, guard, stored.guard, 0)
                .filter(is_other);
            if other.is_none()
                && transfer.repeat_checks.is_undated
                && guard.mode != GuardMode::OnSuccess
            {
                other = self.read_permanent_record(&key)?.filter(is_other);
            }
            if let Some(other) = other
                && let Some(first_status) = other.status.as_outcome()
            {
                return Ok(Some(GuardConflict {
                    status: TransferStatus::CheckConflict(ConflictReason::SimilarId, first_status),
                    height: other.height,
                    guard_key: guard.key,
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
            let stored = self.read_guard(&key, transfer)?;
            // A new reservation is among the holders already.
            let own_count = u32::from(record.status == TransferStatus::Pending);
            let current = self.apply_holders(payer, guard, stored.guard, own_count);
            if let Some(merged) = merge_guard(guard, record, current) {
                self.put_guard(key, merged, stored.retain_until);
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
            let stored = self.read_guard(&key, transfer)?;
            if let Some(mut released) = stored.guard
                && released.status == TransferStatus::Pending
                && has_value(&released, guard)
            {
                released.details.amount.0 = match self.ledger.rules().counts_guard_holders {
                    true => (self.ledger.books.pending.guard_holders())
                        .get_counts(payer, guard)
                        .reserved_count
                        .into(),
                    false => released.details.amount.0.saturating_sub(1),
                };
                if released.details.amount == Amount::ZERO {
                    released.height = record.height;
                    released.status = match guard.mode {
                        GuardMode::OnSuccess => {
                            self.record_release(payer, guard, record)?;
                            VOID
                        }
                        _ => record.status,
                    };
                }
                self.put_guard(key, released, stored.retain_until);
            }
        }
        Ok(())
    }

    fn read_guard(
        &mut self,
        key: &TransferKey,
        transfer: &Transfer,
    ) -> Result<StoredGuard, S::Error> {
        let Some(mut record) = self.read_record(key)? else {
            return Ok(StoredGuard::default());
        };
        let retain_until = record.retain_until;
        if let Some(Amount(end_ms)) = record.extension.returned.take() {
            record.retain_until = Timestamp(end_ms);
        }
        let is_valid =
            record.status.as_outcome().is_some() && self.is_retained_for(&record, transfer);
        Ok(StoredGuard {
            guard: is_valid.then_some(record),
            retain_until,
        })
    }

    /// Returns `stored`, which has the key of `guard`. If it is pending and no reservation holds it, it has
    /// expired or is void. `own_count` reservations that hold `guard` do not count.
    fn apply_holders(
        &self,
        payer: BankId,
        guard: &Guard,
        stored: Option<TransferRecord>,
        own_count: u32,
    ) -> Option<TransferRecord> {
        let mut stored = stored?;
        if stored.status == TransferStatus::Pending && self.ledger.rules().counts_guard_holders {
            let counts = self.ledger.count_guard_holders(payer, guard, &stored);
            if counts.reserved_count <= own_count * u32::from(has_value(&stored, guard)) {
                stored.status = TransferStatus::Rejected(RejectReason::Expired);
                return (counts.expired_count > 0).then_some(stored);
            }
        }
        Some(stored)
    }

    /// `stored_until` is the `retain_until` of the record that `guard` replaces.
    fn put_guard(&mut self, key: TransferKey, mut guard: TransferRecord, stored_until: Timestamp) {
        if guard.retain_until < stored_until && self.ledger.rules().keeps_guard_retention {
            guard.extension.returned = Some(Amount(guard.retain_until.0));
            guard.retain_until = stored_until;
        }
        self.put_record(key, guard);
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
