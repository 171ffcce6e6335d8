//! Pays a transfer whose own creation time the ledger cannot execute now.
//!
//! Every attempt is first sent with the creation time that its input determines. A receipt with
//! `record_limit` or `created_in_future` proves that the id has no outcome, and that this time is
//! not before the id window. The transfer is then sent again, dated by that receipt. Its record
//! outlasts the id window of the first time: after `record_limit` because it executes later, and
//! after `created_in_future` because the ledger has retained the id for that time.

use std::time::Duration;

use dimora_client::{Client, ClientError, Verified};
use dimora_types::{Timestamp, Transfer, TransferResult, TransferStatus, UnknownReason};

/// The ledger retains the id of any number of transfers that are dated this far ahead.
pub const MAX_RETAINED_LEAD: Duration = Duration::from_hours(24);

/// Returns true if `transfer`, which got `status` at `ledger_time`, is to be dated at that time.
/// `is_due` says that its creation time is only an upper bound, and no order to wait.
fn needs_redating(
    transfer: &Transfer,
    status: TransferStatus,
    ledger_time: Timestamp,
    is_due: bool,
) -> bool {
    match status {
        TransferStatus::Unknown(UnknownReason::RecordLimit) => transfer.created_at < ledger_time,
        TransferStatus::Unknown(UnknownReason::CreatedInFuture) => {
            is_due && transfer.created_at <= ledger_time.saturating_add(MAX_RETAINED_LEAD)
        }
        _ => false,
    }
}

/// Sends one transfer, and once more after `record_limit`.
pub async fn send_transfer_with_redating(
    client: &Client,
    transfer: Transfer,
) -> Result<Verified<TransferResult>, ClientError> {
    let answer = client.send_transfer(transfer.clone()).await?;
    let created_at = answer.receipt.time();
    if !needs_redating(&transfer, answer.value.status, created_at, false) {
        return Ok(answer);
    }
    client
        .send_transfer(Transfer {
            created_at,
            ..transfer
        })
        .await
}

/// Sends `transfers` as one request, and all of them once more if one needs another creation time,
/// so that one receipt has every status. `is_due` is as in [`needs_redating`].
pub(crate) async fn send_transfers_with_redating(
    client: &Client,
    mut transfers: Vec<Transfer>,
    is_due: impl Fn(&Transfer) -> bool,
) -> Result<Verified<Vec<TransferResult>>, ClientError> {
    let first_answer = client.send_transfers(transfers.clone()).await?;
    let (ledger_time, mut is_changed) = (first_answer.receipt.time(), false);
    for (transfer, result) in transfers.iter_mut().zip(&first_answer.value) {
        if needs_redating(transfer, result.status, ledger_time, is_due(transfer)) {
            (transfer.created_at, is_changed) = (ledger_time, true);
        }
    }
    if !is_changed {
        return Ok(first_answer);
    }
    let mut answer = client.send_transfers(transfers).await?;
    for (result, first_result) in answer.value.iter_mut().zip(first_answer.value) {
        // What the first request decided is no duplicate of this call.
        if first_result.status.as_outcome().is_some() {
            result.is_duplicate = first_result.is_duplicate;
        }
    }
    Ok(answer)
}
