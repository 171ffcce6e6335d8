//! Sends transfers with customer details, and seals them again after a change of keys.
//!
//! Invariant: a payment with details is never sent without them, nor with its reference in clear. If
//! its payee has no key it is still sent, so that a known id gets its first outcome.

use std::collections::HashSet;
use std::sync::Arc;

use dimora_types::{
    BankId, ConflictReason, MAX_DETAILS_BYTES, Operation, Reference, SignedRequest, Transfer,
    TransferKey, TransferResult, TransferStatus, UnknownReason,
};
use futures::StreamExt as _;

use super::cipher::{DetailsContent, PaymentContext, seal_details};
use super::keyring::DetailsKeyring;
use crate::client::Verified;
use crate::error::ClientError;
use crate::parallel::map_in_parallel;

const STALE_KEY: TransferStatus = TransferStatus::Unknown(UnknownReason::StaleDetailsKey);
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 128;
/// Each resend after the first omits the payees whose keys have changed since the previous one.
const MAX_RESEND_COUNT: usize = 8;

type Results = Verified<Vec<TransferResult>>;

/// A transfer, and the plaintext of its details. A repeat must have the same bytes in `details`.
#[derive(Clone, Debug)]
pub struct Payment {
    pub transfer: Transfer,
    pub details: Option<Arc<[u8]>>,
}

impl DetailsKeyring {
    /// Like [`crate::Client::send_transfers`], with each payment's details and reference encrypted. It
    /// sets up the bank's key if necessary. If a key has changed, the ledger executes nothing, and the
    /// request is sent again with new seals. The receipt is that of the last request.
    ///
    /// A payee that changes its key once more during the call must not hold up the others. Its payments
    /// and their chains keep `stale_details_key`, and the last request lacks them.
    pub async fn send_payments(
        &self,
        payments: Vec<Payment>,
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        if payments.iter().all(|payment| payment.details.is_none()) {
            let transfers = payments.into_iter().map(|payment| payment.transfer);
            return self.client.send_transfers(transfers.collect()).await;
        }
        let mut answer = self.seal_and_send(&payments).await?;
        if answer.value.iter().any(|result| result.status == STALE_KEY)
            && let Err(error) = self.resend_payments(&payments, &mut answer).await
        {
            // The last answer has the outcomes of the others, and says to send these again.
            tracing::warn!(%error, "cannot seal details to the current keys");
        }
        let results = std::mem::take(&mut answer.value);
        let checks: Vec<_> = (payments.iter().zip(results))
            .map(|(payment, result)| self.refine_conflict(payment, result))
            .collect();
        let checks = futures::stream::iter(checks).buffered(MAX_CONCURRENT_LOOKUP_COUNT);
        answer.value = checks.collect().await;
        Ok(answer)
    }

    /// Seals the payments again whenever a resumption has made their request invalid.
    async fn seal_and_send(&self, payments: &[Payment]) -> Result<Results, ClientError> {
        let mut unknown_outcome = None;
        loop {
            let era_id = self.client.get_era_id();
            let request = match self.seal_and_sign(payments).await {
                Ok(request) => request,
                // An earlier request may have executed, so the error must not say that nothing was sent.
                Err(error) => return Err(unknown_outcome.unwrap_or(error)),
            };
            // The signature binds the seals to an era only if both are from the same one.
            if self.client.get_era_id() != era_id {
                continue;
            }
            match self.client.submit_for_results(request).await {
                Err(error) if self.client.get_era_id() != era_id => unknown_outcome = Some(error),
                result => return result,
            }
        }
    }

    async fn seal_and_sign(&self, payments: &[Payment]) -> Result<Arc<SignedRequest>, ClientError> {
        let lengths = payments
            .iter()
            .flat_map(|it| &it.details)
            .map(|it| it.len());
        if let Some(byte_count) = lengths.max().filter(|it| *it > MAX_DETAILS_BYTES) {
            return Err(ClientError::DetailsTooLarge { byte_count });
        }
        let payees = list_payees(payments);
        let (payer_key, payee_keys) =
            futures::try_join!(self.set_up_key(), self.get_keys(&payees))?;
        let payer = self.client.bank()?;
        let cluster_id = *self.client.cluster().cluster_id();
        let secret = self.get_secret();
        let content_secret = *secret.get_content_secret().expect("the key is set up");
        let exchanges = self.exchanges.clone();
        let inputs = payments.iter().cloned().zip(payee_keys).collect();
        let transfers = map_in_parallel(inputs, move |(payment, payee_key): (Payment, _)| {
            let mut transfer = payment.transfer;
            if let Some(details) = payment.details {
                let context = PaymentContext {
                    cluster_id,
                    payer,
                    payee: transfer.payee,
                    id: transfer.id,
                    amount: transfer.amount,
                    currency: transfer.currency,
                };
                let content = DetailsContent {
                    reference: std::mem::replace(&mut transfer.reference, Reference::EMPTY),
                    details: details.to_vec(),
                };
                let sealed = seal_details(
                    &exchanges,
                    &content_secret,
                    &context,
                    &content,
                    payee_key,
                    payer_key,
                );
                transfer.details = Some(sealed.into());
            }
            transfer
        });
        self.client.sign(&Operation::Transfers(transfers.await?))
    }

    /// Updates `answer`, which has one result per payment. It sends decided payments too, so that one
    /// receipt has every outcome.
    async fn resend_payments(
        &self,
        payments: &[Payment],
        answer: &mut Results,
    ) -> Result<(), ClientError> {
        let payees = list_payees(payments);
        let mut indexes: Vec<_> = (0..payments.len()).collect();
        let mut previous_keys = None;
        for _ in 0..MAX_RESEND_COUNT {
            futures::try_join!(self.refresh_own_key(), self.refresh_keys(payees.clone()))?;
            let keys = self.get_keys(&payees).await?;
            if let Some(previous_keys) = previous_keys.replace(keys.clone()) {
                let changed_indexes: HashSet<_> = (0..payments.len())
                    .filter(|&it| payments[it].details.is_some() && keys[it] != previous_keys[it])
                    .collect();
                let chains = indexes.split_inclusive(|&it| !payments[it].transfer.is_linked);
                let is_stable = |chain: &&[_]| !chain.iter().any(|it| changed_indexes.contains(it));
                indexes = chains.filter(is_stable).flatten().copied().collect();
            }
            let has_stale_result = |results: &[TransferResult]| {
                indexes.iter().any(|&it| results[it].status == STALE_KEY)
            };
            if !has_stale_result(&answer.value) {
                break;
            }
            let selected: Vec<_> = indexes.iter().map(|&it| payments[it].clone()).collect();
            *answer = self
                .seal_and_send(&selected)
                .await?
                .map_value(|new_results| {
                    let mut results = std::mem::take(&mut answer.value);
                    for (&index, mut result) in indexes.iter().zip(new_results) {
                        if !matches!(results[index].status, TransferStatus::Unknown(_)) {
                            result.is_duplicate = results[index].is_duplicate;
                        }
                        results[index] = result;
                    }
                    results
                });
            if !has_stale_result(&answer.value) {
                break;
            }
        }
        Ok(())
    }

    /// If the first transfer differs only in having no details, as one from before rule version 4
    /// does, the conflict is `customers_unknown`. Comparing it here discloses no reference to the nodes.
    async fn refine_conflict(&self, payment: &Payment, result: TransferResult) -> TransferResult {
        let (TransferStatus::Conflict(first_status), Some(_), Ok(payer)) =
            (result.status, &payment.details, self.client.bank())
        else {
            return result;
        };
        let transfer = &payment.transfer;
        let id = transfer.id;
        let answer = self.client.get_transfer(TransferKey { payer, id }).await;
        let first = answer.ok().and_then(|it| it.value).map(|it| it.details);
        if !first.is_some_and(|it| it.matches(transfer) || it.matches_padded(transfer)) {
            return result;
        }
        TransferResult {
            status: TransferStatus::CheckConflict(ConflictReason::CustomersUnknown, first_status),
            ..result
        }
    }
}

fn list_payees(payments: &[Payment]) -> Vec<BankId> {
    payments.iter().map(|it| it.transfer.payee).collect()
}
