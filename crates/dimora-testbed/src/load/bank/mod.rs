//! What a bank does with one arrival: sign it, send it until it has a receipt, and follow it up.

mod coalescing;
mod retries;

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::Result;
use dimora_client::{Client, read_wall_clock};
use dimora_types::{
    Amount, BankId, Currency, Decision, MAX_REQUEST_TRANSFER_COUNT, Operation, Outcome, Query,
    Receipt, Reference, Resolution, SealedDetails, Signature, SignedRequest, Submitter, Transfer,
    TransferId, TransferKey, TransferStatus, UnsignedRequest,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::{Semaphore, mpsc};
use uuid::Uuid;

use self::coalescing::CoalescedTransfer;
use super::arrivals::Arrival;
use super::instant::{InstantBanks, Reservation};
use super::old_ids::{OldIds, PRELOADED_ID_INTERVAL, SAMPLE_INTERVAL};
use super::recorder::{Calls, Recorder};
use super::schedule::exit_on_error;
use crate::deployment::BankOffset;
use crate::history::{Exchange, Purpose, ReadCall, TransferCall};
use crate::scenario::{Action, BankFaultMode, Banks, Expect, IdOrder, Interval, Scenario};

/// Amounts are log-uniform from 1 to this many minor units.
const MAX_AMOUNT: f64 = 1e6;
const ACCEPT_PROBABILITY: f64 = 0.9;
const INSTANT_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_INSTANT_DETAILS_BYTES: usize = 500;

/// A bank that retries keeps at most this many requests in its client. The rest of a backlog waits
/// in order, and counts that time as latency. Without the limit, each would poll a full client.
const MAX_IN_FLIGHT_COUNT: usize = 32_768;

struct BankFault {
    payers: Interval,
    mode: BankFaultMode,
    window: Range<Duration>,
}

pub struct PreparedArrival {
    pub arrival: Arrival,
    transfers: Vec<Transfer>,
    preparation: Preparation,
}

enum Preparation {
    /// A read, or an instant payment, whose details are sealed at its scheduled time.
    Unsigned,
    Signed(Arc<SignedRequest>),
    /// The client has refused it as overloaded before it was signed, and the bank does not retry.
    Refused,
    Coalesced,
}

struct Bank {
    client: Client,
    in_flight: Semaphore,
    /// The requests that were refused as overloaded wait here in order, and only the first polls the client.
    retry_queue: tokio::sync::Mutex<()>,
    coalescer: OnceLock<mpsc::UnboundedSender<CoalescedTransfer>>,
    /// What the bank sent last, if it replays.
    last_transfers: Mutex<Vec<Transfer>>,
}

/// The banks of one generator.
pub struct BankSet {
    settings: Banks,
    expect: Expect,
    offset: BankOffset,
    old_ids: OldIds,
    faults: Vec<BankFault>,
    /// All banks, by id minus 1, since any may be the payee of a two-phase transfer.
    banks: Vec<Bank>,
    instant_banks: InstantBanks,
    recorder: Arc<Recorder>,
}

impl BankSet {
    pub fn new(
        scenario: &Scenario,
        offset: BankOffset,
        old_ids: OldIds,
        clients: Vec<Client>,
        instant_banks: InstantBanks,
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
            retry_queue: Default::default(),
            coalescer: OnceLock::new(),
            last_transfers: Mutex::default(),
        });
        Arc::new(Self {
            settings,
            expect: scenario.expect.clone(),
            offset,
            old_ids,
            faults,
            banks: banks.collect(),
            instant_banks,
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
        let is_plain = self.faults.is_empty() && !transfers.iter().any(|it| it.is_two_phase);
        let client = &self.get_bank(arrival.bank).client;
        let preparation = if transfers
            .first()
            .is_none_or(|it| self.is_instant(&arrival, it.payee))
        {
            Preparation::Unsigned
        } else if is_plain && self.settings.coalesce && transfers.len() == 1 {
            Preparation::Coalesced
        } else if is_plain
            && !self.settings.retry_overloaded
            && client.check_capacity(transfers.len()).is_err()
        {
            Preparation::Refused
        } else {
            Preparation::Signed(self.sign_transfers(arrival.bank, &transfers, Purpose::Payment)?)
        };
        Ok(PreparedArrival {
            arrival,
            transfers,
            preparation,
        })
    }

    /// Only an arrival that needs its own request gets a task.
    pub fn start_arrival(self: &Arc<Self>, prepared: PreparedArrival) {
        let PreparedArrival {
            arrival,
            mut transfers,
            preparation,
        } = prepared;
        let (payer, scheduled_us) = (arrival.bank, arrival.time.as_micros() as u64);
        let request = match preparation {
            Preparation::Unsigned => None,
            Preparation::Signed(request) => Some(request),
            Preparation::Refused => {
                let calls = transfers
                    .iter()
                    .map(|it| TransferCall::new(payer, it, Purpose::Payment));
                let calls = Calls::Transfers(calls.collect());
                if !self.expect.is_ignored(payer.0) {
                    self.recorder
                        .record_attempt(self.recorder.clock.get_elapsed_us());
                }
                self.recorder.open_request(calls, scheduled_us).is_refused = true;
                return;
            }
            Preparation::Coalesced => {
                let (bank_set, transfer) = (self.clone(), transfers.remove(0));
                return self.coalesce_transfer(CoalescedTransfer {
                    bank_set,
                    payer,
                    transfer,
                    scheduled_us,
                });
            }
        };
        let bank_set = self.clone();
        tokio::spawn(async move {
            exit_on_error(bank_set.serve_arrival(arrival, transfers, request).await)
        });
    }

    /// An arrival without a `request` is a read or an instant payment.
    async fn serve_arrival(
        &self,
        arrival: Arrival,
        transfers: Vec<Transfer>,
        request: Option<Arc<SignedRequest>>,
    ) -> Result<()> {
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
            return match transfers.first() {
                Some(transfer) => {
                    Box::pin(self.serve_instant_payment(bank, transfer, scheduled_us)).await
                }
                None => self.read_account(bank, scheduled_us).await,
            };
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
            if arrival.seed.is_multiple_of(SAMPLE_INTERVAL)
                && !transfers[0].is_linked
                && results
                    .first()
                    .is_some_and(|it| it.status == TransferStatus::Settled)
                && let Some(old) = self.old_ids.exchange_sample(bank, &transfers[0])
            {
                let now_us = self.recorder.clock.get_elapsed_us();
                Box::pin(self.send_transfers(bank, &[old], Purpose::OldId, now_us)).await?;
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
        let old_transfers = self.select_old_transfers(&arrival);
        if !old_transfers.is_empty() {
            extras.push((old_transfers, Purpose::OldId));
        }
        let extras = extras
            .iter()
            .map(|(it, purpose)| self.send_transfers(bank, it, *purpose, scheduled_us));
        futures::future::try_join(payment, futures::future::try_join_all(extras))
            .await
            .map(drop)
    }

    fn is_instant(&self, arrival: &Arrival, payee: BankId) -> bool {
        arrival.transfer_count == 1
            && self.is_instant_bank(arrival.bank)
            && self.is_instant_bank(payee)
    }

    fn is_instant_bank(&self, bank: BankId) -> bool {
        self.settings
            .instant_ranks
            .is_some_and(|it| it.contains(bank.0))
    }

    async fn serve_instant_payment(
        &self,
        payer: BankId,
        transfer: &Transfer,
        scheduled_us: u64,
    ) -> Result<()> {
        let key = TransferKey {
            payer: self.offset.convert_to_id(payer),
            id: transfer.id,
        };
        let bank = &self.instant_banks[&payer];
        let subscription = bank.outcome_watch.subscribe(key);
        let _timer = self.recorder.start_instant_timer(scheduled_us);
        let plain = Transfer {
            payee: self.offset.convert_to_id(transfer.payee),
            ..transfer.clone()
        };
        let details = vec![0; self.settings.details_bytes.max(MIN_INSTANT_DETAILS_BYTES)];
        let payment = bank.keyring.seal_payment(plain, details).await?;
        let transfers = &[Transfer {
            payee: transfer.payee,
            ..payment.transfer().clone()
        }];
        let request = self.sign_transfers(payer, transfers, Purpose::Payment)?;
        let receipt = self
            .submit_transfers(payer, request, transfers, Purpose::Payment, scheduled_us)
            .await;
        if let Some(Outcome::Transfers(results)) = receipt.as_ref().map(Receipt::outcome) {
            subscription.wait_for_outcome(results[0]).await;
        }
        Ok(())
    }

    /// `bank_set` is weak, because its strong references count the requests in flight.
    pub async fn resolve_reservations(
        bank_set: Weak<Self>,
        mut reservations: mpsc::UnboundedReceiver<Reservation>,
    ) {
        while let Some(Reservation { payee, entry }) = reservations.recv().await
            && let Some((bank_set, payer)) = bank_set.upgrade().zip(entry.counterparty)
        {
            let payer = bank_set.offset.convert_to_rank(payer);
            let transfer = Transfer {
                is_two_phase: true,
                ..Transfer::new(entry.id, payee, entry.amount, entry.currency, entry.time)
            };
            tokio::spawn(async move {
                exit_on_error(bank_set.resolve_transfer(payer, &transfer).await)
            });
        }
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
            let is_instant = self.is_instant(arrival, payee);
            let details = (settings.details_bytes > 0).then(|| SealedDetails {
                // Only these banks register a details key.
                payer_key_number: self.is_instant_bank(arrival.bank).into(),
                payee_key_number: self.is_instant_bank(payee).into(),
                ..SealedDetails::from_random_bytes(settings.details_bytes, |bytes| rng.fill(bytes))
            });
            Ok(Transfer {
                details: details.map(Arc::new),
                reference: Reference::new(&text)?,
                is_two_phase: rng.random_bool(settings.two_phase_ratio.0) || is_instant,
                expires_at: is_instant.then(|| created_at.saturating_add(INSTANT_TIMEOUT)),
                is_linked: is_chain && number < arrival.transfer_count,
                ..Transfer::new(id, payee, amount, Currency::EUR, created_at)
            })
        };
        (1..=arrival.transfer_count).map(build_transfer).collect()
    }

    /// Returns the preloaded transfers that the bank sends again beside `arrival`.
    fn select_old_transfers(&self, arrival: &Arrival) -> Vec<Transfer> {
        let count = match self.find_fault(arrival, BankFaultMode::OldIds) {
            Some(_) => arrival.transfer_count,
            None => u32::from(arrival.seed.is_multiple_of(PRELOADED_ID_INTERVAL)),
        };
        self.old_ids.select_preloaded(arrival.bank, count)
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
}
