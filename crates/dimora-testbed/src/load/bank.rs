//! What a bank does with one arrival: sign it, send it until it has a receipt, and follow it up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dimora_client::{Client, ClientError, read_wall_clock};
use dimora_types::{
    Amount, BankId, Currency, Decision, MAX_REQUEST_TRANSFER_COUNT, Operation, Outcome, Query,
    Receipt, Reference, Resolution, Signature, SignedRequest, Submitter, Transfer, TransferId,
    TransferKey, TransferStatus, UnsignedRequest,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::Semaphore;
use uuid::Uuid;

use super::arrivals::Arrival;
use super::recorder::{Calls, Recorder};
use crate::deployment::BankOffset;
use crate::history::{Exchange, Purpose, ReadCall, TransferCall};
use crate::scenario::{Action, BankFaultMode, Banks, IdOrder, Interval, Scenario};

/// Amounts are log-uniform from 1 to this many minor units.
const MAX_AMOUNT: f64 = 1e6;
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

/// An arrival whose request is signed, unless it is a read.
pub struct PreparedArrival {
    pub arrival: Arrival,
    transfers: Vec<Transfer>,
    request: Option<Arc<SignedRequest>>,
}

struct Bank {
    client: Client,
    in_flight: Semaphore,
    /// What the bank sent last, if it replays.
    last_transfers: Mutex<Vec<Transfer>>,
}

/// The banks of one generator.
pub struct BankSet {
    settings: Banks,
    offset: BankOffset,
    faults: Vec<BankFault>,
    /// All banks, by id minus 1, since any may be the payee of a two-phase transfer.
    banks: Vec<Bank>,
    recorder: Arc<Recorder>,
}

impl BankSet {
    pub fn new(
        scenario: &Scenario,
        offset: BankOffset,
        clients: Vec<Client>,
        recorder: Arc<Recorder>,
    ) -> Arc<Self> {
        let settings = scenario.banks.clone();
        let faults = scenario
            .list_occurrences()
            .into_iter()
            .filter_map(|occurrence| {
                let Action::BankFault { payers, mode } = occurrence.event.action else {
                    return None;
                };
                let window = occurrence.start..occurrence.end.unwrap_or(scenario.load_duration());
                Some(BankFault {
                    payers: payers.unwrap_or(settings.all_ranks()),
                    mode,
                    window,
                })
            });
        let faults = faults.collect();
        let banks = clients.into_iter().map(|client| Bank {
            client,
            in_flight: Semaphore::new(MAX_IN_FLIGHT_COUNT),
            last_transfers: Mutex::default(),
        });
        Arc::new(Self {
            settings,
            offset,
            faults,
            banks: banks.collect(),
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

    pub fn prepare_arrival(&self, arrival: Arrival) -> Result<PreparedArrival> {
        let transfers =
            self.build_transfers(&arrival, &mut SmallRng::seed_from_u64(arrival.seed))?;
        let request = (!transfers.is_empty())
            .then(|| self.sign_transfers(arrival.bank, &transfers, Purpose::Payment))
            .transpose()?;
        Ok(PreparedArrival {
            arrival,
            transfers,
            request,
        })
    }

    pub async fn serve_arrival(&self, prepared: PreparedArrival) -> Result<()> {
        let PreparedArrival {
            arrival,
            transfers,
            request,
        } = prepared;
        // An offline bank's backlog is scheduled for the moment of its return.
        let return_time = self
            .find_fault(&arrival, BankFaultMode::Offline)
            .map(|it| it.window.end);
        if let Some(return_time) = return_time {
            tokio::time::sleep(self.recorder.clock.get_remaining(return_time)).await;
        }
        let (bank, scheduled_us) = (
            arrival.bank,
            return_time.unwrap_or(arrival.time).as_micros() as u64,
        );
        let Some(request) = request else {
            return self.read_account(bank, scheduled_us).await;
        };
        let payment = async {
            let receipt = self
                .submit_transfers(bank, request, &transfers, Purpose::Payment, scheduled_us)
                .await;
            let Some(Outcome::Transfers(results)) = receipt.as_ref().map(Receipt::outcome) else {
                return Ok(());
            };
            let pending = transfers
                .iter()
                .zip(results)
                .filter(|(_, it)| it.status == TransferStatus::Pending);
            let resolutions: Vec<_> = pending
                .map(|(transfer, _)| self.resolve_transfer(bank, transfer))
                .collect();
            futures::future::try_join_all(resolutions).await?;
            if self
                .find_fault(&arrival, BankFaultMode::ConflictingIds)
                .is_some()
            {
                let alter = |it: &Transfer| Transfer {
                    amount: Amount(it.amount.0 + 1),
                    is_linked: false,
                    ..it.clone()
                };
                let conflicts: Vec<_> = transfers.iter().map(alter).collect();
                Box::pin(self.send_transfers(bank, &conflicts, Purpose::Conflict, scheduled_us))
                    .await?;
            }
            anyhow::Ok(())
        };
        let mut extras = Vec::new();
        if self.find_fault(&arrival, BankFaultMode::Replay).is_some() && !transfers[0].is_linked {
            extras.push((self.regroup_transfers(bank, &transfers), Purpose::Replay));
        }
        if self
            .find_fault(&arrival, BankFaultMode::BadSignatures)
            .is_some()
        {
            extras.push((
                self.build_transfers(&arrival, &mut SmallRng::seed_from_u64(!arrival.seed))?,
                Purpose::BadSignature,
            ));
        }
        let extras = extras
            .iter()
            .map(|(it, purpose)| self.send_transfers(bank, it, *purpose, scheduled_us));
        futures::future::try_join(payment, futures::future::try_join_all(extras))
            .await
            .map(drop)
    }

    /// Ids do not depend on the seed, so that a scenario can run twice on one ledger.
    fn build_transfers(&self, arrival: &Arrival, rng: &mut SmallRng) -> Result<Vec<Transfer>> {
        let settings = &self.settings;
        let (created_at, is_chain) = (read_wall_clock(), rng.random_bool(settings.linked_ratio.0));
        let mut text = String::new();
        let build_transfer = |number: u32| {
            let id = match settings.ids {
                IdOrder::Random => TransferId::generate(),
                IdOrder::TimeOrdered => Uuid::now_v7().into(),
            };
            let payee = arrival.payees.draw_payee(arrival.bank, rng);
            let amount = Amount(MAX_AMOUNT.powf(rng.random()) as u64);
            text.clear();
            text.extend(
                (0..settings.reference_bytes)
                    .map(|_| char::from(rng.sample(rand::distr::Alphanumeric))),
            );
            Ok(Transfer {
                reference: Reference::new(&text)?,
                is_two_phase: rng.random_bool(settings.two_phase_ratio.0),
                is_linked: is_chain && number < arrival.transfer_count,
                ..Transfer::new(id, payee, amount, Currency::EUR, created_at)
            })
        };
        (1..=arrival.transfer_count).map(build_transfer).collect()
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
        let request = self.get_bank(bank).client.sign(&Operation::Query {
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

    async fn send_transfers(
        &self,
        payer: BankId,
        transfers: &[Transfer],
        purpose: Purpose,
        scheduled_us: u64,
    ) -> Result<Option<Receipt>> {
        let request = self.sign_transfers(payer, transfers, purpose)?;
        Ok(self
            .submit_transfers(payer, request, transfers, purpose, scheduled_us)
            .await)
    }

    fn sign_transfers(
        &self,
        payer: BankId,
        transfers: &[Transfer],
        purpose: Purpose,
    ) -> Result<Arc<SignedRequest>> {
        let mut transfers = transfers.to_vec();
        for transfer in &mut transfers {
            transfer.payee = self.offset.convert_to_id(transfer.payee);
        }
        let operation = Operation::Transfers(transfers);
        let mut request = self.get_bank(payer).client.sign(&operation)?;
        if purpose == Purpose::BadSignature {
            let Signature(mut signature) = request.signature();
            signature[32] ^= 1;
            let submitter = Submitter::Bank(self.offset.convert_to_id(payer));
            let unsigned = UnsignedRequest::new(submitter, request.public_key(), &operation)?;
            request = Arc::new(unsigned.with_signature(Signature(signature)));
        }
        Ok(request)
    }

    async fn submit_transfers(
        &self,
        payer: BankId,
        request: Arc<SignedRequest>,
        transfers: &[Transfer],
        purpose: Purpose,
        scheduled_us: u64,
    ) -> Option<Receipt> {
        let calls = transfers
            .iter()
            .map(|transfer| TransferCall::new(payer, transfer, purpose));
        self.submit_request(
            payer,
            request,
            Calls::Transfers(calls.collect()),
            scheduled_us,
        )
        .await
    }

    async fn resolve_transfer(&self, payer: BankId, transfer: &Transfer) -> Result<()> {
        let (decision, purpose) = match rand::random_bool(ACCEPT_PROBABILITY) {
            true => (Decision::Accept, Purpose::Accept),
            false => (Decision::Reject, Purpose::Reject),
        };
        let scheduled_us = self.recorder.clock.get_elapsed_us();
        let key = TransferKey {
            payer: self.offset.convert_to_id(payer),
            id: transfer.id,
        };
        let resolution = Resolution {
            key,
            decision,
            created_at: read_wall_clock(),
        };
        let request = self
            .get_bank(transfer.payee)
            .client
            .sign(&Operation::Resolve(vec![resolution]))?;
        let call = TransferCall {
            is_linked: false,
            ..TransferCall::new(payer, transfer, purpose)
        };
        self.submit_request(
            transfer.payee,
            request,
            Calls::Transfers(vec![call]),
            scheduled_us,
        )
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
        let may_be_invalid =
            matches!(&calls, Calls::Transfers(it) if it[0].purpose == Purpose::BadSignature);
        let retries_overloaded =
            self.settings.retry_overloaded && matches!(calls, Calls::Transfers(_));
        let mut record = self.recorder.open_request(calls, scheduled_us);
        let _permit = if retries_overloaded {
            self.get_bank(bank).in_flight.acquire().await.ok()
        } else {
            None
        };
        loop {
            let error = match self.get_bank(bank).client.submit(request.clone()).await {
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
