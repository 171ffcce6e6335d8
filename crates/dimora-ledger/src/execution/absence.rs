//! Keeps a `not_found` final when ledger time falls.
//!
//! A payer that reads `not_found` after the expiry of every attempt may pay under a new id. So the
//! ledger records the time of that read, and an attempt that had expired by then stays expired.

use dimora_types::{
    Amount, Currency, Fingerprint, PaymentDetails, Timestamp, Transfer, TransferId, TransferKey,
    TransferRecord, TransferStatus, UnknownReason, hash_value,
};

use super::Execution;
use crate::store::{LedgerStore, NO_BANK};

impl<S: LedgerStore> Execution<'_, S> {
    /// Records that the payer has read `not_found` for `key` at the current time.
    pub(super) fn record_absence(&mut self, key: &TransferKey) -> Result<(), S::Error> {
        if !self.ledger.has_version_3_rules() {
            return Ok(());
        }
        let time = self.ledger.time();
        // A suspended bank must not fill the id index, so all its reads share one time.
        if (self.ledger.directory().get_bank(key.payer)).is_some_and(|bank| bank.is_suspended) {
            let read_times = self.ledger.suspended_read_times.get_mut();
            let read_time = read_times.entry(key.payer).or_default();
            *read_time = time.max(*read_time);
        } else if self.get_absence_time(key)? < time {
            // Ledger time never falls below the id horizon, which drops the record after `time`.
            let record = TransferRecord {
                status: TransferStatus::Unknown(UnknownReason::NotFound),
                details: PaymentDetails {
                    payee: NO_BANK,
                    amount: Amount::ZERO,
                    currency: Currency::EUR,
                    fingerprint: Fingerprint::Short([0; 8]),
                },
                height: self.ledger.height,
                retain_until: time,
            };
            self.put_record(derive_absence_key(key), record);
        }
        Ok(())
    }

    /// Returns true if `transfer` has expired now, or had when its payer read `not_found` for it.
    #[inline]
    pub(super) fn has_expired(
        &mut self,
        key: &TransferKey,
        transfer: &Transfer,
    ) -> Result<bool, S::Error> {
        let Some(expires_at) = transfer.expires_at else {
            return Ok(false);
        };
        Ok(expires_at <= self.ledger.time()
            || (expires_at <= self.ledger.timeline.peak_time()
                && (Some(&expires_at) <= self.ledger.suspended_read_times.get(&key.payer)
                    || expires_at <= self.get_absence_time(key)?)))
    }

    /// Returns the latest time of a recorded read of `key`, or time 0.
    fn get_absence_time(&mut self, key: &TransferKey) -> Result<Timestamp, S::Error> {
        let record = self.get_retained_record(&derive_absence_key(key), None)?;
        Ok(record.map_or(Timestamp(0), |record| record.retain_until))
    }
}

/// The record has a key that no transfer can have, so it never replaces a transfer's record.
fn derive_absence_key(key: &TransferKey) -> TransferKey {
    let digest = hash_value("dimora/absence/1", key);
    TransferKey {
        payer: NO_BANK,
        id: TransferId(std::array::from_fn(|index| digest.0[index])),
    }
}
