//! Requests from programs that predate rule version 4. A bank upgrades them after the nodes, and may
//! run both releases under one key.
//!
//! Invariant: such a request gets only outcomes that its program decodes, and the ledger knows for how
//! long its transfers, which have no guards, stay in the id window.

use dimora_types::{
    BankId, FirstStatus, Outcome, RecordExtension, RejectReason, SignedRequest, Timestamp,
    Transfer, TransferStatus, UnknownReason, convert_to_ms,
};

use super::Execution;
use crate::limits::MAX_PENDING_TIMEOUT;
use crate::store::LedgerStore;

/// A bank's time of unguarded ids changes at most this often per id window.
const UNGUARDED_STEP_COUNT: u64 = 8;

impl<S: LedgerStore> Execution<'_, S> {
    /// Returns true if `request` executes under rule version 4, and may come from such a program.
    #[inline]
    pub(super) fn is_from_earlier_program(&self, request: &SignedRequest) -> bool {
        !request.reads_replays()
            && !request.has_version_4_fields()
            && self.ledger.has_version_4_rules()
    }

    /// `window_start` is the greatest [`estimate_window_start`] of a request of `payer`.
    pub(super) fn record_unguarded_ids(&mut self, payer: BankId, window_start: Timestamp) {
        let time = self.ledger.time();
        // No reservation lasts longer, and a transfer that is dated further ahead has not executed.
        let window_start = window_start.clamp(time, time.saturating_add(MAX_PENDING_TIMEOUT));
        let step_ms = convert_to_ms(self.ledger.cluster.id_window()).div_ceil(UNGUARDED_STEP_COUNT);
        let until_ms = (self.add_id_window(window_start).0).checked_next_multiple_of(step_ms);
        let until = Timestamp(until_ms.unwrap_or(u64::MAX));
        let banks = &mut self.ledger.version_4.unguarded_banks;
        if banks.get(&payer) < Some(&until) {
            banks.get_mut().insert(payer, until);
        }
    }
}

/// Returns a time that is at least the start of the id window of `transfer`, or is in the past.
#[inline]
pub(super) fn estimate_window_start(transfer: &Transfer) -> Timestamp {
    match transfer.is_two_phase {
        true => Timestamp(u64::MAX),
        false => transfer.created_at,
    }
}

pub(super) fn convert_outcome(mut outcome: Outcome) -> Outcome {
    match &mut outcome {
        Outcome::Transfers(results) => {
            (results.iter_mut()).for_each(|result| result.status = convert_status(result.status));
        }
        Outcome::Transfer(Some(record)) => {
            record.status = convert_status(record.status);
            record.extension = RecordExtension::default();
        }
        _ => {}
    }
    outcome
}

/// Returns the status of rule version 3 that calls for the same action.
fn convert_status(status: TransferStatus) -> TransferStatus {
    match status {
        TransferStatus::Rejected(reason) => TransferStatus::Rejected(convert_reason(reason)),
        TransferStatus::Unknown(UnknownReason::StaleDetailsKey | UnknownReason::DateRequired) => {
            TransferStatus::Unknown(UnknownReason::RecordLimit)
        }
        TransferStatus::Conflict(first) | TransferStatus::CheckConflict(_, first) => {
            TransferStatus::Conflict(match first {
                FirstStatus::Rejected(reason) => FirstStatus::Rejected(convert_reason(reason)),
                FirstStatus::Settled | FirstStatus::Pending => first,
            })
        }
        TransferStatus::Settled | TransferStatus::Pending | TransferStatus::Unknown(_) => status,
    }
}

/// Only a transfer with payment details that the program cannot send gets one of the later reasons.
fn convert_reason(reason: RejectReason) -> RejectReason {
    match reason > RejectReason::TooManyExpired {
        true => RejectReason::IdConflict,
        false => reason,
    }
}
