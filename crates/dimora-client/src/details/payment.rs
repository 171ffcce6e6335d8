//! Sends transfers with customer details, and seals them again after a change of keys.

use std::sync::Arc;

use dimora_types::{
    DetailsKey, MAX_DETAILS_BYTES, Reference, Transfer, TransferKey, TransferResult,
    TransferStatus, UnknownReason,
};
use futures::StreamExt as _;

use super::cipher::{PaymentContext, seal_details};
use super::{DetailsContent, DetailsError, DetailsKeyring};
use crate::client::Verified;
use dimora_dispatch::ClientError;

const STALE_KEY: TransferStatus = TransferStatus::Unknown(UnknownReason::StaleDetailsKey);
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 16;

/// A transfer that is ready to be signed, with the plaintext of its details if it has some.
#[derive(Clone, Debug)]
pub struct Payment {
    transfer: Transfer,
    /// The plaintext, and the payer's key that it is sealed to.
    content: Option<(Arc<DetailsContent>, DetailsKey)>,
}

impl From<Transfer> for Payment {
    fn from(transfer: Transfer) -> Self {
        Self {
            transfer,
            content: None,
        }
    }
}

impl Payment {
    pub fn transfer(&self) -> &Transfer {
        &self.transfer
    }

    fn has_undelivered_details(&self) -> bool {
        has_undelivered_details(&self.transfer)
    }
}

/// Returns true if the payee had no key, so that it gets only the reference, in clear.
pub fn has_undelivered_details(transfer: &Transfer) -> bool {
    (transfer.details.as_ref()).is_some_and(|details| details.payee_key_number == 0)
}

impl DetailsKeyring {
    /// Encrypts `details` and the transfer's reference. It sets up the bank's key if necessary.
    ///
    /// Send it only with [`Self::send_payments`], which checks a cached absence of the payee's key.
    ///
    /// A resend must have the same bytes in `details`. Call [`Self::require_key`] first, unless the
    /// payment is to settle even if the payee cannot read them.
    pub async fn seal_payment(
        &self,
        transfer: Transfer,
        details: Vec<u8>,
    ) -> Result<Payment, DetailsError> {
        if details.len() > MAX_DETAILS_BYTES {
            return Err(DetailsError::TooLarge(details.len()));
        }
        let reference = transfer.reference.clone();
        self.seal_content(transfer, DetailsContent { reference, details }.into())
            .await
    }

    /// Like [`crate::Client::send_transfers`]. If a key has changed, it sends the request once more
    /// with new seals. The receipt is that of the last request.
    ///
    /// A reference is sent in clear only if the ledger says during this call that its payee has no key.
    pub async fn send_payments(
        &self,
        mut payments: Vec<Payment>,
    ) -> Result<Verified<Vec<TransferResult>>, ClientError> {
        if payments.iter().all(|payment| payment.content.is_none()) {
            let transfers = payments.into_iter().map(|payment| payment.transfer);
            return self.client.send_transfers(transfers.collect()).await;
        }
        self.seal_to_first_keys(&mut payments).await?;
        let transfers = payments.iter().map(|payment| payment.transfer.clone());
        let mut answer = self.client.send_transfers(transfers.collect()).await?;
        if answer.value.iter().any(|result| result.status == STALE_KEY) {
            match self.resend_payments(&payments, &answer.value).await {
                Ok(new_answer) => answer = new_answer,
                // The first answer has the outcomes of the others, and says to send these again.
                Err(error) => tracing::warn!(%error, "cannot seal details to the current keys"),
            }
        }
        let results = std::mem::take(&mut answer.value);
        let checks: Vec<_> = (payments.iter().zip(results))
            .map(|(payment, result)| self.check_conflict(payment, result))
            .collect();
        let checks = futures::stream::iter(checks).buffered(MAX_CONCURRENT_LOOKUP_COUNT);
        answer.value = checks.collect().await;
        Ok(answer)
    }

    /// Seals each payment again whose payee has registered its first key since the last seal. The
    /// ledger's `stale_details_key` would come too late, since the nodes have then seen the reference.
    async fn seal_to_first_keys(&self, payments: &mut [Payment]) -> Result<(), ClientError> {
        let exposed = payments.iter().filter(|it| it.has_undelivered_details());
        let payees: Vec<_> = exposed.map(|payment| payment.transfer.payee).collect();
        self.read_missing_keys(&payees).await?;
        for payment in payments {
            if payment.has_undelivered_details()
                && let Some(Some(_)) = self.get_cached_key(payment.transfer.payee)
                && let Some((content, payer_key)) = payment.content.clone()
            {
                let transfer = payment.transfer.clone();
                *payment = self.seal_with_key(transfer, content, payer_key).await?;
            }
        }
        Ok(())
    }

    async fn seal_content(
        &self,
        transfer: Transfer,
        content: Arc<DetailsContent>,
    ) -> Result<Payment, DetailsError> {
        let payer_key = self.set_up_key().await?;
        Ok(self.seal_with_key(transfer, content, payer_key).await?)
    }

    async fn seal_with_key(
        &self,
        transfer: Transfer,
        content: Arc<DetailsContent>,
        payer_key: DetailsKey,
    ) -> Result<Payment, ClientError> {
        if self.get_cached_key(transfer.payee).is_none() {
            self.refresh_keys(&[transfer.payee]).await?;
        }
        let payee_key = self.get_cached_key(transfer.payee).flatten();
        let context = PaymentContext {
            cluster_id: *self.client.cluster().cluster_id(),
            payer: self.client.bank()?,
            payee: transfer.payee,
            id: transfer.id,
            amount: transfer.amount,
            currency: transfer.currency,
        };
        let (secret, plaintext) = (self.get_secret(), content.clone());
        // Two seals cost four scalar multiplications, which would delay the client's other tasks.
        let task = tokio::task::spawn_blocking(move || {
            let content_secret = secret.get_content_secret().expect("the key is set up");
            seal_details(content_secret, &context, &plaintext, payee_key, payer_key)
        });
        let details = task.await.map_err(|_| ClientError::Closed)?;
        let transfer = Transfer {
            details: Some(details.into()),
            reference: payee_key.map_or(content.reference.clone(), |_| Reference::EMPTY),
            ..transfer
        };
        Ok(Payment {
            transfer,
            content: Some((content, payer_key)),
        })
    }

    /// Sends the whole request, because a stale transfer may be a part of a chain.
    async fn resend_payments(
        &self,
        payments: &[Payment],
        results: &[TransferResult],
    ) -> Result<Verified<Vec<TransferResult>>, DetailsError> {
        let sealed = payments.iter().filter(|payment| payment.content.is_some());
        let mut payees: Vec<_> = sealed.map(|payment| payment.transfer.payee).collect();
        payees.sort_unstable();
        payees.dedup();
        self.forget_own_key();
        futures::try_join!(self.set_up_key(), async {
            Ok(self.refresh_keys(&payees).await?)
        })?;
        let mut transfers = Vec::new();
        for Payment { transfer, content } in payments.iter().cloned() {
            transfers.push(match content {
                Some((content, _)) => self.seal_content(transfer, content).await?.transfer,
                None => transfer,
            });
        }
        let mut answer = self.client.send_transfers(transfers).await?;
        for (result, first_result) in answer.value.iter_mut().zip(results) {
            if first_result.status.as_outcome().is_some() {
                result.is_duplicate = first_result.is_duplicate;
            }
        }
        Ok(answer)
    }

    /// A payment that was first sent with its reference in clear, before the payee had a key, is no
    /// conflict with itself. Nor is one from rule version 1, under which no transfer could carry its
    /// details. Comparing it here discloses nothing to the nodes.
    async fn check_conflict(&self, payment: &Payment, result: TransferResult) -> TransferResult {
        let (TransferStatus::Conflict(_), Some((content, _)), Ok(payer)) =
            (result.status, &payment.content, self.client.bank())
        else {
            return result;
        };
        let key = TransferKey {
            payer,
            id: payment.transfer.id,
        };
        let Ok(Verified {
            value: Some(record),
            ..
        }) = self.client.get_transfer(key).await
        else {
            return result;
        };
        let could_carry_details = record.details.fingerprint.is_long();
        let is_same = record.details.matches(&Transfer {
            reference: content.reference.clone(),
            details: (payment.transfer.details.clone()).filter(|_| could_carry_details),
            ..payment.transfer.clone()
        });
        if !is_same {
            return result;
        }
        record.to_result(true)
    }
}
