//! Submits one signed request until it has a receipt or a final error.

use std::sync::Arc;
use std::time::Duration;

use dimora_client::ClientError;
use dimora_types::{BankId, Receipt, Refusal, SignedRequest};

use super::{Bank, BankSet};
use crate::history::Purpose;
use crate::load::recorder::Calls;

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl BankSet {
    /// Sends `request` again after every error that leaves its outcome unknown.
    pub(super) async fn submit_request(
        &self,
        bank: BankId,
        request: Arc<SignedRequest>,
        calls: Calls,
        scheduled_us: u64,
    ) -> Option<Receipt> {
        let may_be_invalid =
            matches!(&calls, Calls::Transfers(it) if it[0].purpose == Purpose::BadSignature);
        let retries_overloaded =
            self.settings.retry_overloaded && matches!(calls, Calls::Transfers(_));
        let is_old_id = matches!(&calls, Calls::Transfers(it) if it[0].purpose == Purpose::OldId);
        let is_measured = !self.expect.is_ignored(bank.0)
            && matches!(&calls, Calls::Transfers(it) if it[0].purpose.is_regular());
        let mut record = self.recorder.open_request(calls, scheduled_us);
        let _permit = if retries_overloaded {
            self.get_bank(bank).in_flight.acquire().await.ok()
        } else {
            None
        };
        let Bank {
            client,
            retry_queue,
            ..
        } = self.get_bank(bank);
        let mut is_overloaded = false;
        loop {
            let mut queue_guard = None;
            if is_overloaded {
                queue_guard = Some(retry_queue.lock().await);
                while client.check_capacity(request.transfer_count()).is_err() {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
            let started_us = self.recorder.clock.get_elapsed_us();
            let answer = client.submit(request.clone());
            drop(queue_guard);
            let answer = answer.await;
            if is_measured {
                self.recorder.record_attempt(started_us);
            }
            let error = match answer {
                Ok(receipt) => return Some(record.receipt.insert(receipt).clone()),
                Err(error) => error,
            };
            if matches!(error, ClientError::NoQuorum { .. }) {
                self.recorder.record_no_quorum();
            }
            // A request that is resent stays unanswered until it has a receipt.
            let is_over_limit = matches!(error, ClientError::Refused(Refusal::TooManyOldIds));
            record.is_refused = may_be_invalid
                || is_old_id && is_over_limit
                || error.reason() == "overloaded" && !retries_overloaded;
            if !error.is_retryable() && !may_be_invalid {
                eprintln!("bank {bank}: {error}");
            }
            if !error.is_retryable() || record.is_refused {
                return None;
            }
            is_overloaded = matches!(error, ClientError::Overloaded);
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
