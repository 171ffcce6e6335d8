//! Instant payments, and the wait for a payee's decision.

use std::time::Duration;

use dimora_client::{Client, ClientError, OutcomeSubscription, OutcomeWatch, TransferOutcome};
use dimora_types::{Height, ReasonCode, RejectReason, Timestamp, Transfer, TransferKey};
use tokio::time::{Instant, timeout_at};

/// Makes `transfer` a two-phase transfer that expires at `deadline`, unless it expires earlier.
pub fn make_instant(transfer: &mut Transfer, deadline: Timestamp) {
    transfer.is_two_phase = true;
    transfer.expires_at = Some(transfer.expires_at.map_or(deadline, |it| it.min(deadline)));
}

/// Create it before the transfer is sent or read.
pub struct OutcomeWait {
    subscription: OutcomeSubscription,
    deadline: Instant,
}

impl OutcomeWait {
    pub fn new(watch: &OutcomeWatch, key: TransferKey, timeout: Duration) -> Self {
        Self {
            subscription: watch.subscribe(key),
            deadline: Instant::now() + timeout,
        }
    }

    /// Returns `None` if the transfer, which was reserved at `height`, is still pending at the timeout.
    pub async fn wait_for_outcome(self, height: Height) -> Option<TransferOutcome> {
        let outcome = self.subscription.wait_for_outcome(height);
        timeout_at(self.deadline, outcome).await.ok()
    }
}

/// Returns the payee's reason for a transfer whose result code is `reason`, since a result lacks it.
pub async fn read_payee_reason(
    client: &Client,
    key: TransferKey,
    reason: Option<&str>,
) -> Result<Option<ReasonCode>, ClientError> {
    if reason != Some(RejectReason::RejectedByPayee.as_str()) {
        return Ok(None);
    }
    let record = client.get_transfer(key).await?.value;
    Ok(record.and_then(|it| it.extension.payee_reason))
}
