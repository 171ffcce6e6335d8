//! Two-phase transfers: a reservation ends exactly once, by acceptance, rejection or expiry.

use dimora_types::{
    BankId, Decision, EntryKind, RejectReason, Resolution, Timestamp, Transfer, TransferKey,
    TransferResult, TransferStatus, UnknownReason,
};

use super::Execution;
use super::deduplication::repeat_result;
use crate::books::PendingTransfer;
use crate::limits::{
    DEFAULT_PENDING_TIMEOUT, MAX_CLOCK_SKEW, MAX_PENDING_COUNT, MAX_PENDING_TIMEOUT,
};
use crate::store::LedgerStore;

impl<S: LedgerStore> Execution<'_, S> {
    pub(super) fn check_reservation(
        &self,
        transfer: &Transfer,
        pending_count: usize,
    ) -> Result<(), RejectReason> {
        if transfer.expires_at > Some(self.ledger.time.saturating_add(MAX_PENDING_TIMEOUT)) {
            return Err(RejectReason::ExpiryTooLate);
        }
        if pending_count >= MAX_PENDING_COUNT {
            return Err(RejectReason::TooManyPending);
        }
        Ok(())
    }

    /// Returns the time at which the transfer expires.
    pub(super) fn add_pending_transfer(&mut self, payer: BankId, transfer: &Transfer) -> Timestamp {
        let reserved_at = self.ledger.time;
        let expires_at = transfer
            .expires_at
            .unwrap_or(reserved_at.saturating_add(DEFAULT_PENDING_TIMEOUT));
        let pending = PendingTransfer {
            transfer: transfer.clone(),
            reserved_at,
            expires_at,
        };
        self.ledger.books.insert_pending(payer, pending);
        expires_at
    }

    pub(super) fn expire_pending_transfers(&mut self) -> Result<(), S::Error> {
        while let Some(key) = self.ledger.books.find_expired(self.ledger.time) {
            self.end_reservation(key, Err(RejectReason::Expired))?;
        }
        Ok(())
    }

    pub(super) fn execute_resolution(
        &mut self,
        payee: BankId,
        resolution: &Resolution,
    ) -> Result<TransferResult, S::Error> {
        let key = resolution.key;
        let pending = self.ledger.books.get_pending(&key);
        let Some(pending) = pending.filter(|pending| pending.transfer.payee == payee) else {
            return Ok(match self.get_record_as_payee(payee, &key)? {
                Some(record) => repeat_result(&record),
                None => self.build_result(TransferStatus::Unknown(UnknownReason::NotFound)),
            });
        };
        if resolution.created_at.saturating_add(MAX_CLOCK_SKEW) < pending.reserved_at {
            return Ok(self.build_result(TransferStatus::Unknown(UnknownReason::StaleResolution)));
        }
        let verdict = match resolution.decision {
            Decision::Accept => self.check_parties(key.payer, payee),
            Decision::Reject => Err(RejectReason::RejectedByPayee),
        };
        self.end_reservation(key, verdict)
    }

    /// Settles the pending transfer under `key` if `verdict` is `Ok`, and otherwise rejects it.
    fn end_reservation(
        &mut self,
        key: TransferKey,
        verdict: Result<(), RejectReason>,
    ) -> Result<TransferResult, S::Error> {
        let record = self.get_retained_record(&key, None)?;
        let retain_until = record.map_or(self.ledger.time, |record| record.retain_until);
        let PendingTransfer { transfer, .. } = self
            .ledger
            .books
            .remove_pending(&key)
            .expect("the caller has found the transfer");
        let mut released = self.get_account_pair(key.payer, &transfer);
        released.payer.reserved.0 -= transfer.amount.0;
        // The reservation is the cover, even if the credit limit has been lowered since.
        let (kind, accounts, status) = match verdict.and_then(|()| released.settle(transfer.amount))
        {
            Ok(settled) => (EntryKind::Transfer, settled, TransferStatus::Settled),
            Err(reason) => (
                EntryKind::Release,
                released,
                TransferStatus::Rejected(reason),
            ),
        };
        self.post_transfer(kind, key.payer, &transfer, accounts, None);
        Ok(self.record_status(key, &transfer, status, retain_until))
    }
}
