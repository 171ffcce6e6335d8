//! The calls about one transfer that the JSON and the ISO 20022 endpoints share.

use std::time::Duration;

use dimora_client::{ClientError, TransferOutcome, Verified, read_wall_clock};
use dimora_types::{
    Decision, RejectReason, Resolution, TransferKey, TransferRecord, TransferResult,
    TransferStatus, UnknownReason,
};
use serde::Deserialize;
use utoipa::ToSchema;

use super::batcher::{SharedPermit, TimedReport};
use super::state::Gateway;
use crate::redating::AmendableTransfer;
use crate::report::{Status, TransferReport};
use crate::two_phase::{OutcomeWait, read_payee_reason};

const MAX_WAIT_S: u32 = 60;

/// The longest wait in seconds.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(try_from = "u32")]
#[schema(value_type = u32)]
pub struct WaitSeconds(u32);

impl TryFrom<u32> for WaitSeconds {
    type Error = String;

    fn try_from(seconds: u32) -> Result<Self, String> {
        let error = || format!("expected 0 to {MAX_WAIT_S}, found {seconds}");
        (seconds <= MAX_WAIT_S)
            .then_some(Self(seconds))
            .ok_or_else(error)
    }
}

impl WaitSeconds {
    pub fn to_duration(self) -> Duration {
        Duration::from_secs(self.0.into())
    }
}

pub fn report_not_found(key: TransferKey) -> TransferReport {
    let result = TransferResult::new(TransferStatus::Unknown(UnknownReason::NotFound), 0);
    TransferReport::from_result(key.id, &result)
}

impl Gateway {
    /// Must precede the request that finds `key` pending.
    pub fn start_wait(&self, key: TransferKey, timeout: Duration) -> Option<OutcomeWait> {
        (!timeout.is_zero()).then(|| OutcomeWait::new(&self.outcomes, key, timeout))
    }

    /// Returns `None` at the timeout of `wait`, or when the gateway shuts down.
    async fn wait_for_outcome(&self, wait: OutcomeWait, height: u64) -> Option<TransferOutcome> {
        let mut shutdown = self.shutdown.clone();
        tokio::select! {
            outcome = wait.wait_for_outcome(height) => outcome,
            _ = shutdown.changed() => None,
        }
    }

    /// Gives `report` its payee's decision, if that has been made or comes during `wait`.
    pub async fn add_decision(
        &self,
        report: &mut TransferReport,
        key: TransferKey,
        wait: Option<OutcomeWait>,
    ) {
        if let (Status::Pending, Some(height), Some(wait)) = (report.status, report.height, wait) {
            if let Some(mut outcome) = self.wait_for_outcome(wait, height).await {
                outcome.result.is_duplicate = report.is_duplicate;
                *report = TransferReport::from_outcome(key.id, &outcome);
            }
        } else {
            match read_payee_reason(self.client(), key, report.reason).await {
                Ok(Some(code)) => report.iso_reason = Some(code.to_string().into()),
                Ok(None) => {}
                // The general code would say that the payee gave no reason.
                Err(_) => report.iso_reason = None,
            }
        }
    }

    /// Queues `item` at once. The future has its status after the wait for a decision.
    pub fn send_transfer(
        &self,
        item: AmendableTransfer,
        permit: SharedPermit,
        wait: WaitSeconds,
    ) -> impl Future<Output = TimedReport> {
        let key = self.get_own_key(item.transfer.id);
        let wait = (item.transfer.is_two_phase).then(|| self.start_wait(key, wait.to_duration()));
        // A failure of the details secret must not fail the transfers that need none.
        let answer = match item.details {
            Some(_) => self.sealed_transfers.send_item(item, permit),
            None => self.plain_transfers.send_item(item, permit),
        };
        async move {
            let (mut report, ledger_time) = answer.await;
            self.metrics.record_transfer(&report);
            self.add_decision(&mut report, key, wait.flatten()).await;
            (report, ledger_time)
        }
    }

    pub async fn resolve_transfer(
        &self,
        key: TransferKey,
        decision: Decision,
        permit: SharedPermit,
    ) -> TimedReport {
        let resolution = Resolution {
            key,
            decision,
            created_at: read_wall_clock(),
        };
        let (mut report, ledger_time) = self.resolutions.send_item(resolution, permit).await;
        self.add_own_reason(&mut report, key, decision).await;
        (report, ledger_time)
    }

    /// Gives `report`, which answers `decision`, the reason of the rejection that has counted.
    pub async fn add_own_reason(
        &self,
        report: &mut TransferReport,
        key: TransferKey,
        decision: Decision,
    ) {
        if report.is_duplicate {
            self.add_decision(report, key, None).await;
        } else if let Decision::RejectFor(code) = decision
            && report.reason == Some(RejectReason::RejectedByPayee.as_str())
        {
            report.iso_reason = Some(code.to_string().into());
        }
    }

    /// Reads the transfer `key`, and again if its payee decides during `wait`.
    pub async fn read_transfer(
        &self,
        key: TransferKey,
        wait: Duration,
    ) -> Result<(TransferReport, Verified<Option<TransferRecord>>), ClientError> {
        let wait = self.start_wait(key, wait);
        let mut answer = self.client().get_transfer(key).await?;
        if let Some(record) = answer
            .value
            .filter(|it| it.status == TransferStatus::Pending)
            && let Some(wait) = wait
            && self.wait_for_outcome(wait, record.height).await.is_some()
        {
            answer = self.client().get_transfer(key).await?;
        }
        let report = match &answer.value {
            Some(record) => TransferReport::from_record(key.id, record),
            None => report_not_found(key),
        };
        Ok((report, answer))
    }
}
