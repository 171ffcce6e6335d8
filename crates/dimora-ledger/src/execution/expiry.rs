//! The expiry of reservations.
//!
//! A release writes entries and records, and may read the disk, so a block makes a bounded number. From
//! rule version 5 on, it marks all other expired reservations, which frees their cover, their share of
//! the limits and their guards at once. Later blocks release them.

use dimora_types::{BankId, RecordExtension, RejectReason, TransferKey};

use super::Execution;
use crate::books::Watermarks;
use crate::limits::{EXPIRY_LOOKUP_WEIGHT, MAX_BLOCK_EXPIRY_COUNT, MAX_UNRELEASED_COUNT};
use crate::store::{LedgerStore, NO_BANK};

impl<S: LedgerStore> Execution<'_, S> {
    /// The payers take turns, so that one payer's backlog does not delay another's releases.
    pub(super) fn expire_pending_transfers(&mut self) -> Result<(), S::Error> {
        if self.ledger.books.pending.unreleased_count() == 0 {
            (self.ledger.books.pending).set_watermarks(Watermarks::new());
        }
        // Without a limit, all of them are released, strictly by time.
        let (mut budget, turn_size) = match self.ledger.rules().limits_expiries {
            true => (MAX_BLOCK_EXPIRY_COUNT, usize::MAX),
            false => (usize::MAX, 1),
        };
        loop {
            let keys = (self.ledger.books.pending).list_next_expired(self.ledger.time());
            if keys.is_empty() || budget == 0 {
                self.has_expiry_backlog = !keys.is_empty();
                break;
            }
            for key in keys.into_iter().take(turn_size) {
                if budget == 0 {
                    break;
                }
                budget = budget.saturating_sub(self.release_expired(key)?);
            }
        }
        if self.has_expiry_backlog && self.ledger.rules().frees_expired_cover {
            self.mark_expired_transfers();
        }
        let mut previous_payer = NO_BANK;
        while budget > 0
            && let Some(key) = self.ledger.books.pending.find_unreleased(previous_payer)
        {
            budget = budget.saturating_sub(self.release_expired(key)?);
            previous_payer = key.payer;
        }
        self.has_expiry_backlog |= self.ledger.books.pending.unreleased_count() > 0;
        Ok(())
    }

    /// It reads no record, and its result does not depend on the order of the transfers.
    fn mark_expired_transfers(&mut self) {
        let time = self.ledger.time();
        for (payer, payee, money) in self.ledger.books.pending.mark_expired(time) {
            let mut account = self.ledger.books.get_account(payer, money.currency);
            account.reserved.0 -= money.amount.0;
            self.ledger.books.set_account(payer, account);
            self.count_expiry(payer, payee);
        }
    }

    /// Must precede each transfer that may reserve, and the planning of its chain.
    #[inline]
    pub(super) fn limit_unreleased_transfers(&mut self) -> Result<(), S::Error> {
        if self.ledger.books.pending.unreleased_count() > MAX_UNRELEASED_COUNT
            && let Some(key) = self.ledger.books.pending.find_unreleased(NO_BANK)
        {
            self.release_expired(key)?;
        }
        Ok(())
    }

    /// Whatever reads or resolves a transfer calls this first, so no answer shows the backlog.
    #[inline]
    pub(super) fn expire_if_overdue(&mut self, key: &TransferKey) -> Result<(), S::Error> {
        let set = &self.ledger.books.pending;
        if self.has_expiry_backlog
            && let Some(pending) = set.get(key)
            && (set.awaits_release(&pending) || set.compute_expiry(&pending) <= self.ledger.time())
        {
            self.release_expired(*key)?;
        }
        Ok(())
    }

    /// Ends the pending transfer under `key`. Returns its weight in [`MAX_BLOCK_EXPIRY_COUNT`].
    fn release_expired(&mut self, key: TransferKey) -> Result<usize, S::Error> {
        let pending = (self.ledger.books.pending.get(&key)).expect("the set has listed it");
        let weight = 1 + EXPIRY_LOOKUP_WEIGHT * pending.transfer.repeat_checks.count_lookups();
        if !self.ledger.books.pending.awaits_release(&pending) {
            self.count_expiry(key.payer, pending.transfer.payee);
        }
        let verdict = Err(RejectReason::Expired);
        self.end_reservation(key, pending, verdict, RecordExtension::default())?;
        Ok(weight)
    }

    fn count_expiry(&mut self, payer: BankId, payee: BankId) {
        if self.ledger.rules().limits_expiries {
            let time = self.ledger.time();
            (self.ledger.books.get_quota_mut(payer)).count_expiry(payee, time);
        }
    }
}
