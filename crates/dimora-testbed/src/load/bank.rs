//! What a bank does with one arrival: send it until it has a receipt, and follow it up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dimora_client::{ClientError, read_wall_clock};
use dimora_types::{
    Amount, BankId, Decision, MAX_REQUEST_TRANSFER_COUNT, Operation, Outcome, Query, Receipt,
    Resolution, SignedRequest, Transfer, TransferId, TransferKey, TransferStatus,
};
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::arrivals::Arrival;
use super::recorder::{Calls, Recorder};
use super::requests::{PreparedArrival, RequestBuilder};
use crate::history::{Exchange, Purpose, ReadCall, TransferCall};
use crate::scenario::{Action, BankFaultMode, Expect, Interval, Occurrence, Scenario};

const ACCEPT_PROBABILITY: f64 = 0.9;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A bank that retries keeps at most this many requests in its client. The rest of a backlog waits
/// in order, and counts that time as latency. Without the limit, each would poll a full client.
const MAX_IN_FLIGHT_COUNT: usize = 32_768;

struct BankFault {
    payers: Interval,
    mode: BankFaultMode,
    window: Range<Duration>,
}

struct Bank {
    in_flight: Semaphore,
    /// What the bank sent last, if it replays.
    last_transfers: Mutex<Vec<Transfer>>,
}

/// The banks of one generator.
pub struct BankSet {
    pub builder: RequestBuilder,
    expect: Expect,
    faults: Vec<BankFault>,
    /// By rank minus 1.
    banks: Vec<Bank>,
    recorder: Arc<Recorder>,
}

impl BankSet {
    pub fn new(scenario: &Scenario, builder: RequestBuilder, recorder: Arc<Recorder>) -> Arc<Self> {
        let convert_fault = |occurrence: Occurrence| {
            let Action::BankFault { payers, mode } = occurrence.event.action else {
                return None;
            };
            Some(BankFault {
                payers: payers.unwrap_or(scenario.banks.all_ranks()),
                mode,
                window: occurrence.start..occurrence.end.unwrap_or(scenario.load_duration()),
            })
        };
        let occurrences = scenario.list_occurrences().into_iter();
        let banks = builder.clients.iter().map(|_| Bank {
            in_flight: Semaphore::new(MAX_IN_FLIGHT_COUNT),
            last_transfers: Mutex::default(),
        });
        Arc::new(Self {
            banks: banks.collect(),
            builder,
            expect: scenario.expect.clone(),
            faults: occurrences.filter_map(convert_fault).collect(),
            recorder,
        })
    }

    fn get_bank(&self, bank: BankId) -> &Bank {
        &self.banks[bank.0 as usize - 1]
    }

    fn find_fault(&self, arrival: &Arrival, mode: BankFaultMode) -> Option<&BankFault> {
        self.faults.iter().find(|fault| {
            fault.mode == mode
                && fault.payers.contains(arrival.bank.0)
                && fault.window.contains(&arrival.time)
        })
    }

    /// Each arrival is a task. Rare steps are boxed, so that they do not enlarge every task.
    pub async fn serve_arrival(&self, prepared: PreparedArrival) -> Result<()> {
        let PreparedArrival { arrival, request } = prepared;
        let mut scheduled_time = arrival.time;
        // An offline bank's backlog is scheduled for the moment of its return.
        if let Some(fault) = self.find_fault(&arrival, BankFaultMode::Offline) {
            scheduled_time = fault.window.end;
            tokio::time::sleep(self.recorder.clock.get_remaining(scheduled_time)).await;
        }
        let scheduled_us = scheduled_time.as_micros() as u64;
        let Some(request) = request else {
            return self.read_account(arrival.bank, scheduled_us).await;
        };
        let extras = self.sign_extra_requests(&arrival, &request)?;
        if extras.is_empty() {
            return self.send_payment(&arrival, request, scheduled_us).await;
        }
        let send_extra = async |(request, purpose)| {
            self.submit_transfers(arrival.bank, request, purpose, scheduled_us)
                .await;
            Ok(())
        };
        Box::pin(try_join(
            self.send_payment(&arrival, request, scheduled_us),
            try_join_all(extras.into_iter().map(send_extra)),
        ))
        .await?;
        Ok(())
    }

    async fn send_payment(
        &self,
        arrival: &Arrival,
        request: Arc<SignedRequest>,
        scheduled_us: u64,
    ) -> Result<()> {
        let payer = arrival.bank;
        let receipt = self
            .submit_transfers(payer, request.clone(), Purpose::Payment, scheduled_us)
            .await;
        let Some(Outcome::Transfers(results)) = receipt.as_ref().map(Receipt::outcome) else {
            return Ok(());
        };
        if results
            .iter()
            .any(|it| it.status == TransferStatus::Pending)
        {
            let resolutions: Vec<_> = (self.builder.decode_transfers(&request).zip(results))
                .filter(|(_, result)| result.status == TransferStatus::Pending)
                .map(|(transfer, _)| self.resolve_transfer(payer, transfer))
                .collect();
            Box::pin(try_join_all(resolutions)).await?;
        }
        if (self.find_fault(arrival, BankFaultMode::ConflictingIds)).is_some() {
            let alter = |transfer: Transfer| Transfer {
                amount: Amount(transfer.amount.0 + 1),
                is_linked: false,
                ..transfer
            };
            let conflicts = self.builder.decode_transfers(&request).map(alter).collect();
            let request = self.builder.sign_transfers(payer, conflicts)?;
            self.submit_transfers(payer, request, Purpose::Conflict, scheduled_us)
                .await;
        }
        Ok(())
    }

    /// Returns what a faulty bank sends beside the payment `request`.
    fn sign_extra_requests(
        &self,
        arrival: &Arrival,
        request: &SignedRequest,
    ) -> Result<Vec<(Arc<SignedRequest>, Purpose)>> {
        let builder = &self.builder;
        let mut extras = Vec::new();
        if self.find_fault(arrival, BankFaultMode::Replay).is_some() {
            let transfers: Vec<_> = builder.decode_transfers(request).collect();
            if !transfers[0].is_linked {
                let replayed = self.regroup_transfers(arrival.bank, &transfers);
                extras.push((
                    builder.sign_transfers(arrival.bank, replayed)?,
                    Purpose::Replay,
                ));
            }
        }
        if (self.find_fault(arrival, BankFaultMode::BadSignatures)).is_some() {
            let transfers = builder.build_transfers(arrival, !arrival.seed, read_wall_clock())?;
            let valid = builder.sign_transfers(arrival.bank, transfers)?;
            let invalid = builder.corrupt_signature(arrival.bank, &valid)?;
            extras.push((invalid, Purpose::BadSignature));
        }
        Ok(extras)
    }

    /// Returns `transfers` and those of the bank's previous request, in reverse order.
    fn regroup_transfers(&self, bank: BankId, transfers: &[Transfer]) -> Vec<Transfer> {
        let previous = std::mem::replace(
            &mut *self.get_bank(bank).last_transfers.lock(),
            transfers.to_vec(),
        );
        previous
            .iter()
            .chain(transfers)
            .rev()
            .take(MAX_REQUEST_TRANSFER_COUNT)
            .cloned()
            .collect()
    }

    async fn read_account(&self, bank: BankId, scheduled_us: u64) -> Result<()> {
        let nonce = TransferId::generate();
        let request = self.builder.get_client(bank).sign(&Operation::Query {
            nonce: nonce.0,
            query: Query::Accounts,
        })?;
        let call = ReadCall {
            exchange: Exchange::default(),
            bank,
            nonce,
            result: None,
        };
        self.submit_request(bank, request, Calls::Read(call), scheduled_us)
            .await;
        Ok(())
    }

    fn submit_transfers(
        &self,
        payer: BankId,
        request: Arc<SignedRequest>,
        purpose: Purpose,
        scheduled_us: u64,
    ) -> impl Future<Output = Option<Receipt>> {
        let calls = (self.builder.decode_transfers(&request))
            .map(|transfer| TransferCall::new(payer, &transfer, purpose))
            .collect();
        self.submit_request(payer, request, Calls::Transfers(calls), scheduled_us)
    }

    async fn resolve_transfer(&self, payer: BankId, transfer: Transfer) -> Result<()> {
        let (decision, purpose) = match rand::random_bool(ACCEPT_PROBABILITY) {
            true => (Decision::Accept, Purpose::Accept),
            false => (Decision::Reject, Purpose::Reject),
        };
        let scheduled_us = self.recorder.clock.get_elapsed_us();
        let key = TransferKey {
            payer: self.builder.offset.convert_to_id(payer),
            id: transfer.id,
        };
        let resolution = Resolution {
            key,
            decision,
            created_at: read_wall_clock(),
        };
        let client = self.builder.get_client(transfer.payee);
        let request = client.sign(&Operation::Resolve(vec![resolution]))?;
        let call = TransferCall {
            is_linked: false,
            ..TransferCall::new(payer, &transfer, purpose)
        };
        let calls = Calls::Transfers(vec![call]);
        self.submit_request(transfer.payee, request, calls, scheduled_us)
            .await;
        Ok(())
    }

    /// Sends `request` again after every error that leaves its outcome unknown.
    async fn submit_request(
        &self,
        bank: BankId,
        request: Arc<SignedRequest>,
        calls: Calls,
        scheduled_us: u64,
    ) -> Option<Receipt> {
        let purpose = match &calls {
            Calls::Transfers(calls) => Some(calls[0].purpose),
            Calls::Read(_) => None,
        };
        let may_be_invalid = purpose == Some(Purpose::BadSignature);
        let retries_overloaded = self.builder.settings.retry_overloaded && purpose.is_some();
        let is_measured = purpose.is_some_and(Purpose::is_regular) && !self.expect.is_ignored(bank);
        let mut record = self.recorder.open_request(calls, scheduled_us);
        let _permit = if retries_overloaded {
            self.get_bank(bank).in_flight.acquire().await.ok()
        } else {
            None
        };
        loop {
            let started_us = self.recorder.clock.get_elapsed_us();
            let result = self.builder.get_client(bank).submit(request.clone()).await;
            if is_measured {
                self.recorder.record_attempt(started_us);
            }
            let error = match result {
                Ok(receipt) => return Some(record.receipt.insert(receipt).clone()),
                Err(error) => error,
            };
            if matches!(error, ClientError::NoQuorum { .. }) {
                self.recorder.record_no_quorum();
            }
            // A request that is resent stays unanswered until it has a receipt.
            record.is_refused =
                may_be_invalid || error.reason() == "overloaded" && !retries_overloaded;
            if !error.is_retryable() && !may_be_invalid {
                eprintln!("bank {bank}: {error}");
            }
            if !error.is_retryable() || record.is_refused {
                return None;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
