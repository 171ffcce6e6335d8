//! Pays a transfer whose own creation time the ledger cannot execute now.
//!
//! Every attempt is first sent with the creation time that its input determines. A receipt with
//! `record_limit` or `created_in_future` proves that the id has no outcome, and that this time is
//! not before the id window. The transfer is then sent again, dated by that receipt. Its record
//! outlasts the id window of the first time: after `record_limit` because it executes later, and
//! after `created_in_future` because the ledger has retained the id for that time.
//!
//! The programs of commit 96ac404 signed a reference as it was written, so a conflict may be a true
//! repeat. It is sent again in that form, which pays nothing because its id has an outcome.

use std::sync::Arc;
use std::time::Duration;

use dimora_client::{Client, ClientError, Verified};
use dimora_types::{Reference, Timestamp, Transfer, TransferResult, TransferStatus, UnknownReason};

/// The ledger retains the id of any number of transfers that are dated this far ahead.
pub const MAX_RETAINED_LEAD: Duration = Duration::from_hours(24);

/// A transfer, and what a second request may change in it.
#[derive(Clone)]
pub struct AmendableTransfer {
    pub transfer: Transfer,
    /// True if its creation time is only an upper bound, and no order to wait.
    pub is_due: bool,
    /// The reference before normalization.
    pub written_reference: Option<Reference>,
}

impl From<Transfer> for AmendableTransfer {
    fn from(transfer: Transfer) -> Self {
        Self {
            transfer,
            is_due: false,
            written_reference: None,
        }
    }
}

impl AmendableTransfer {
    /// `reference_text` is the input that `transfer` has in normalized form.
    pub fn with_written_reference(transfer: Transfer, reference_text: &str) -> Self {
        let written_reference = Reference::new(reference_text).ok();
        Self {
            written_reference: written_reference.filter(|it| *it != transfer.reference),
            ..transfer.into()
        }
    }

    /// Returns the transfer with its reference as written, if that differs.
    pub(crate) fn restore_reference(&self) -> Option<Transfer> {
        self.written_reference.clone().map(|reference| Transfer {
            reference,
            ..self.transfer.clone()
        })
    }

    /// Returns what to send after the transfer got `status` at `ledger_time`, if anything.
    fn build_amendment(&self, status: TransferStatus, ledger_time: Timestamp) -> Option<Transfer> {
        let created_at = self.transfer.created_at;
        let needs_redating = match status {
            TransferStatus::Conflict(_) => return self.restore_reference(),
            TransferStatus::Unknown(UnknownReason::RecordLimit) => created_at < ledger_time,
            TransferStatus::Unknown(UnknownReason::CreatedInFuture) => {
                self.is_due && created_at <= ledger_time.saturating_add(MAX_RETAINED_LEAD)
            }
            _ => false,
        };
        needs_redating.then(|| Transfer {
            created_at: ledger_time,
            ..self.transfer.clone()
        })
    }
}

/// Sends one transfer, and once more if its answer calls for an amendment.
pub async fn send_transfer_with_redating(
    client: &Client,
    item: AmendableTransfer,
) -> Result<Verified<TransferResult>, ClientError> {
    let answer = client.send_transfer(item.transfer.clone()).await?;
    match item.build_amendment(answer.value.status, answer.receipt.time()) {
        Some(amendment) => client.send_transfer(amendment).await,
        None => Ok(answer),
    }
}

pub(crate) struct CallResults {
    /// One for each transfer. An error is that of the last request that could have decided it.
    pub results: Vec<Result<TransferResult, Arc<ClientError>>>,
    /// The last answer that has arrived.
    pub answer: Option<Verified<Vec<TransferResult>>>,
}

/// Sends `items` as one request, and all of them once more if one needs an amendment, so that one
/// receipt has every status. If that second request fails, the others keep their first results.
pub(crate) async fn send_transfers_with_redating(
    client: &Client,
    items: Vec<AmendableTransfer>,
) -> CallResults {
    let transfers = items.iter().map(|item| item.transfer.clone()).collect();
    let first_answer = match client.send_transfers(transfers).await {
        Ok(answer) => answer,
        Err(error) => {
            return CallResults {
                results: vec![Err(Arc::new(error)); items.len()],
                answer: None,
            };
        }
    };
    let ledger_time = first_answer.receipt.time();
    let amendments: Vec<_> = (items.iter().zip(&first_answer.value))
        .map(|(item, result)| item.build_amendment(result.status, ledger_time))
        .collect();
    let mut results: Vec<_> = first_answer.value.iter().copied().map(Ok).collect();
    if amendments.iter().all(Option::is_none) {
        let answer = Some(first_answer);
        return CallResults { results, answer };
    }
    let transfers = (items.into_iter().zip(&amendments))
        .map(|(item, amendment)| amendment.clone().unwrap_or(item.transfer));
    let answer = match client.send_transfers(transfers.collect()).await {
        Ok(answer) => {
            let pairs = first_answer.value.iter().zip(&answer.value);
            results = pairs.map(|pair| Ok(merge_results(pair))).collect();
            answer
        }
        Err(error) => {
            let error = Arc::new(error);
            for (result, amendment) in results.iter_mut().zip(amendments) {
                if amendment.is_some() {
                    *result = Err(error.clone());
                }
            }
            first_answer
        }
    };
    let answer = Some(answer);
    CallResults { results, answer }
}

/// What the first request decided is no duplicate of the call.
fn merge_results((first, second): (&TransferResult, &TransferResult)) -> TransferResult {
    let is_decided = first.status.as_outcome().is_some() && !first.is_duplicate;
    TransferResult {
        is_duplicate: second.is_duplicate && !is_decided,
        ..*second
    }
}
