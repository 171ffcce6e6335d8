//! Holds back the answer about a pending transfer until its payee has decided, for a limited time.

use std::time::Duration;

use dimora_client::OutcomeSubscription;
use dimora_types::{Transfer, TransferKey, TransferResult};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::report::TransferReport;
use crate::session::BankSession;

/// Create it before the transfer is sent or read.
pub struct OutcomeWait {
    subscription: OutcomeSubscription,
    deadline: Instant,
    shutdown: CancellationToken,
}

impl OutcomeWait {
    pub fn new(session: &BankSession, key: TransferKey, timeout: Duration) -> Self {
        Self {
            subscription: session.outcomes.subscribe(key),
            deadline: Instant::now() + timeout,
            shutdown: session.shutdown.clone(),
        }
    }

    /// Returns `None` without a `timeout`, or if `transfer` cannot be pending.
    pub fn for_transfer(
        session: &BankSession,
        transfer: &Transfer,
        timeout: Option<Duration>,
    ) -> Option<Self> {
        let timeout = timeout.filter(|_| transfer.is_two_phase)?;
        let key = TransferKey {
            payer: session.client().bank().ok()?,
            id: transfer.id,
        };
        Some(Self::new(session, key, timeout))
    }

    /// Returns the outcome, or `result` if there is none by the deadline.
    pub async fn update_result(self, result: TransferResult) -> TransferResult {
        let wait = timeout_at(self.deadline, self.subscription.wait_for_outcome(result));
        match self.shutdown.run_until_cancelled(wait).await {
            Some(Ok(outcome)) => outcome,
            _ => result,
        }
    }

    /// Returns true if `report` has changed.
    pub async fn update_report(self, report: &mut TransferReport) -> bool {
        let Some(result) = report.result else {
            return false;
        };
        let outcome = self.update_result(result).await;
        if outcome != result {
            *report = TransferReport::from_result(report.id, &outcome);
        }
        outcome != result
    }
}
