//! Customer details. Invariant: a transfer with details executes only if they are sealed to the
//! current keys of its payer and its payee, and the payee has one.

use dimora_types::{BankId, DetailsKey, Outcome, RejectReason, Transfer};

use super::Execution;
use crate::store::LedgerStore;

impl<S: LedgerStore> Execution<'_, S> {
    pub(super) fn set_details_key(&mut self, bank: BankId, key: DetailsKey) -> Outcome {
        self.ledger.version_4.details_keys.set_key(bank, key);
        self.list_details_keys(&[bank])
    }

    pub(super) fn list_details_keys(&self, banks: &[BankId]) -> Outcome {
        let keys = &self.ledger.version_4.details_keys;
        Outcome::DetailsKeys(banks.iter().map(|bank| keys.get_key(*bank)).collect())
    }

    /// Returns true if the payer must seal the details again. That is no rejection, because a party
    /// can change its key while the transfer is on its way.
    #[inline]
    pub(super) fn has_stale_key(&self, payer: BankId, transfer: &Transfer) -> bool {
        let keys = &self.ledger.version_4.details_keys;
        transfer.details.as_ref().is_some_and(|details| {
            details.payee_key_number != keys.get_number(transfer.payee)
                || details.payer_key_number != keys.get_number(payer)
        })
    }
}

/// `transfer` has no stale key, so its key number is the payee's.
#[inline]
pub(super) fn check_payee_key(transfer: &Transfer) -> Result<(), RejectReason> {
    match &transfer.details {
        Some(details) if details.payee_key_number == 0 => Err(RejectReason::NoDetailsKey),
        _ => Ok(()),
    }
}
