//! Sends transfers with customer details, and seals them again after a change of keys.
//!
//! Invariant: a payment with details is never sent without them, nor with its reference in clear. If
//! its payee has no key it is still sent, so that a known id gets its first outcome.

use std::sync::Arc;

use dimora_types::{
    BankId, ConflictReason, MAX_DETAILS_BYTES, Reference, Transfer, TransferKey, TransferResult,
    TransferStatus, UnknownReason,
};
use futures::StreamExt as _;

use super::cipher::{DetailsContent, PaymentContext, seal_details};
use super::keyring::DetailsKeyring;
use crate::client::Verified;
use crate::error::ClientError;
use crate::parallel::map_in_parallel;

const STALE_KEY: TransferStatus = TransferStatus::Unknown(UnknownReason::StaleDetailsKey);
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 128;

/// A transfer, and the plaintext of its details. A repeat must have the same bytes in `details`.
#[derive(Clone, Debug)]
pub struct Payment {
    pub transfer: Transfer,
    pub details: Option<Arc<[u8]>>,
}

impl DetailsKeyring {
    /// Like [`crate::Client::send_transfers`], with each payment's details and reference encrypted. It
    /// sets up the bank's key if necessary. If a key has changed, it sends the request once more with
    /// new seals. The receipt is that of the last request.
    pub async fn send_payments(
        &self,
        payments: Vec<Payment>,
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        if payments.iter().all(|payment| payment.details.is_none()) {
            let transfers = payments.into_iter().map(|payment| payment.transfer);
            return self.client.send_transfers(transfers.collect()).await;
        }
        let mut answer = self.seal_and_send(&payments).await?;
        if answer.value.iter().any(|result| result.status == STALE_KEY) {
            match self.resend_payments(&payments, &answer.value).await {
                Ok(new_answer) => answer = new_answer,
                // The first answer has the outcomes of the others, and says to send these again.
                Err(error) => tracing::warn!(%error, "cannot seal details to the current keys"),
            }
        }
        let results = std::mem::take(&mut answer.value);
        let checks: Vec<_> = (payments.iter().zip(results))
            .map(|(payment, result)| self.refine_conflict(payment, result))
            .collect();
        let checks = futures::stream::iter(checks).buffered(MAX_CONCURRENT_LOOKUP_COUNT);
        answer.value = checks.collect().await;
        Ok(answer)
    }

    async fn seal_and_send(
        &self,
        payments: &[Payment],
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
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
        self.client.send_transfers(transfers.await?).await
    }

    /// Sends the whole request, because a stale transfer may be a part of a chain.
    async fn resend_payments(
        &self,
        payments: &[Payment],
        first_results: &[TransferResult],
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        futures::try_join!(
            self.refresh_own_key(),
            self.refresh_keys(list_payees(payments))
        )?;
        let mut answer = self.seal_and_send(payments).await?;
        for (result, first_result) in answer.value.iter_mut().zip(first_results) {
            if !matches!(first_result.status, TransferStatus::Unknown(_)) {
                result.is_duplicate = first_result.is_duplicate;
            }
        }
        Ok(answer)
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
