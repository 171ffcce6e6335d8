//! Customer details. Invariant: a transfer with details executes only if they are sealed to the
//! current keys of its payer and its payee, and the payee has one.

use dimora_types::{BankId, DetailsKey, Outcome, RejectReason, SignedRequest, Transfer};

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
        transfer.details.as_ref().is_some_and(|details| {
            [details.payee_key_number, details.payer_key_number]
                != self.get_key_numbers(payer, transfer.payee)
        })
    }

    /// Returns true if no new transfer of `request` may execute. The payer then seals all of them
    /// again, so that they execute in their order and under one receipt.
    #[inline]
    pub(super) fn has_stale_transfer(&self, payer: BankId, request: &SignedRequest) -> bool {
        request.has_version_4_fields()
            && request.transfer_count() > 1
            && self.ledger.rules().defers_stale_requests
            && (request.list_key_numbers())
                .any(|(payee, numbers)| numbers != self.get_key_numbers(payer, payee))
    }

    #[inline]
    fn get_key_numbers(&self, payer: BankId, payee: BankId) -> [u32; 2] {
        [payee, payer].map(|bank| self.ledger.version_4.details_keys.get_number(bank))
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
