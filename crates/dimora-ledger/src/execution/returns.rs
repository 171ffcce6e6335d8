//! Returns. Invariant: the returns of one transfer never add up to more than its amount.
//!
//! The sum is in the original's record, so a transfer can be returned while it is in the id window.

use dimora_types::{
    Amount, BankId, RejectReason, Transfer, TransferKey, TransferRecord, TransferStatus,
};

use super::Execution;
use crate::store::LedgerStore;

/// The original's key, and its record once the return has settled.
pub(super) type ReturnPlan = Result<(TransferKey, TransferRecord), RejectReason>;

impl<S: LedgerStore> Execution<'_, S> {
    /// Returns `None` unless `transfer` is a return.
    #[inline]
    pub(super) fn plan_return(
        &mut self,
        payer: BankId,
        transfer: &Transfer,
    ) -> Result<Option<ReturnPlan>, S::Error> {
        let Some(key) = transfer.get_original_key() else {
            return Ok(None);
        };
        let original = self.get_retained_record(&key, None)?.filter(|record| {
            record.status == TransferStatus::Settled
                && record.details.payee == payer
                && record.details.currency == transfer.currency
        });
        let Some(original) = original else {
            return Ok(Some(Err(RejectReason::OriginalNotFound)));
        };
        let returned = Amount(original.returned.0.saturating_add(transfer.amount.0));
        if returned > original.details.amount {
            return Ok(Some(Err(RejectReason::ReturnTooLarge)));
        }
        Ok(Some(Ok((
            key,
            TransferRecord {
                returned,
                ..original
            },
        ))))
    }
}
