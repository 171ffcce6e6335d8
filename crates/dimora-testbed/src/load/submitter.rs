//! Submits signed requests, and resends each until it has a receipt or a final error.
//!
//! A request takes a task only while it waits to be sent. Otherwise the client library's callback
//! ends it, which takes a tenth less processor time than a task per request.

use std::sync::Arc;
use std::time::Duration;

use dimora_client::{Client, ClientError};
use dimora_types::{BankId, Receipt, SignedRequest};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::recorder::{Calls, Recorder, RequestEnd, RequestKey};
use crate::history::Purpose;
use crate::scenario::{Expect, Scenario};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A bank that retries keeps at most this many requests in its client. The rest of a backlog waits
/// in order, and counts that time as latency. Without the limit, each would poll a full client.
const MAX_IN_FLIGHT_COUNT: usize = 32_768;

pub struct Submitter {
    pub recorder: Arc<Recorder>,
    retry_overloaded: bool,
    expect: Expect,
    /// Both are by the bank's rank minus 1.
    clients: Vec<Client>,
    in_flight_limits: Vec<Arc<Semaphore>>,
}

struct Submission<OnReceipt> {
    submitter: Arc<Submitter>,
    bank: BankId,
    request: Arc<SignedRequest>,
    key: RequestKey,
    /// `None` for a read.
    purpose: Option<Purpose>,
    permit: Option<OwnedSemaphorePermit>,
    on_receipt: OnReceipt,
}

impl Submitter {
    pub fn new(scenario: &Scenario, clients: Vec<Client>, recorder: Arc<Recorder>) -> Arc<Self> {
        let create_limit = |_| Arc::new(Semaphore::new(MAX_IN_FLIGHT_COUNT));
        Arc::new(Self {
            recorder,
            retry_overloaded: scenario.banks.retry_overloaded,
            expect: scenario.expect.clone(),
            in_flight_limits: clients.iter().map(create_limit).collect(),
            clients,
        })
    }

    /// Records `calls` in the history, and then passes the request and its receipt, if it gets one,
    /// to `on_receipt`. That is dropped when the request ends.
    pub fn submit_request(
        self: &Arc<Self>,
        bank: BankId,
        request: Arc<SignedRequest>,
        calls: Calls,
        scheduled_us: u64,
        on_receipt: impl FnOnce(&SignedRequest, &Receipt) + Send + 'static,
    ) {
        let purpose = match &calls {
            Calls::Transfers(calls) => Some(calls[0].purpose),
            Calls::Read(_) => None,
        };
        let mut submission = Submission {
            submitter: self.clone(),
            bank,
            request,
            key: self.recorder.open_request(calls, scheduled_us),
            purpose,
            permit: None,
            on_receipt,
        };
        if !submission.retries_overloaded() {
            return submission.start_attempt();
        }
        let limit = &self.in_flight_limits[bank.0 as usize - 1];
        submission.permit = limit.clone().try_acquire_owned().ok();
        if submission.permit.is_some() {
            return submission.start_attempt();
        }
        let permit = limit.clone().acquire_owned();
        tokio::spawn(async move {
            submission.permit = permit.await.ok();
            submission.start_attempt();
        });
    }
}

impl<OnReceipt: FnOnce(&SignedRequest, &Receipt) + Send + 'static> Submission<OnReceipt> {
    fn retries_overloaded(&self) -> bool {
        self.submitter.retry_overloaded && self.purpose.is_some_and(|it| it != Purpose::OldId)
    }

    fn start_attempt(self) {
        let submitter = self.submitter.clone();
        let started_us = submitter.recorder.clock.get_elapsed_us();
        let client = &submitter.clients[self.bank.0 as usize - 1];
        client.submit_with_callback(self.request.clone(), move |result| {
            self.end_attempt(started_us, result);
        });
    }

    fn end_attempt(self, started_us: u64, result: Result<Receipt, ClientError>) {
        let recorder = &self.submitter.recorder;
        let is_ignored = self.submitter.expect.is_ignored(self.bank);
        if self.purpose.is_some_and(Purpose::is_regular) && !is_ignored {
            recorder.record_attempt(started_us);
        }
        let error = match result {
            Ok(receipt) => {
                recorder.close_request(self.key, RequestEnd::Receipt(&receipt));
                return (self.on_receipt)(&self.request, &receipt);
            }
            Err(error) => error,
        };
        if matches!(error, ClientError::NoQuorum { .. }) {
            recorder.record_no_quorum();
        }
        let is_invalid = self.purpose == Some(Purpose::BadSignature);
        if is_invalid || error.reason() == "overloaded" && !self.retries_overloaded() {
            recorder.close_request(self.key, RequestEnd::Refused);
        } else if error.is_retryable() {
            // The outcome is unknown, so the request stays open until it has a receipt.
            let delay = match error {
                ClientError::Overloaded { retry_after } => retry_after,
                _ => RETRY_DELAY,
            };
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                self.start_attempt();
            });
        } else {
            eprintln!("bank {}: {error}", self.bank);
            recorder.close_request(self.key, RequestEnd::Unanswered);
        }
    }
}
