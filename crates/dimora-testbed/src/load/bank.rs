//! What a bank does with one arrival: send it until it has a receipt, and follow it up.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dimora_client::read_wall_clock;
use dimora_types::{
    Amount, BankId, Decision, MAX_REQUEST_TRANSFER_COUNT, Operation, Outcome, Query, Receipt,
    Resolution, SignedRequest, Transfer, TransferId, TransferKey, TransferResult, TransferStatus,
};
use parking_lot::Mutex;

use super::arrivals::Arrival;
use super::exit_on_error;
use super::recorder::{Calls, Recorder};
use super::requests::{PreparedArrival, RequestBuilder};
use super::submitter::Submitter;
use crate::history::{Exchange, Purpose, ReadCall, TransferCall};
use crate::scenario::{Action, BankFaultMode, Interval, Occurrence, Scenario};

const ACCEPT_PROBABILITY: f64 = 0.9;

/// One arrival in this many is accompanied by a preloaded id, if there are any.
const OLD_ID_INTERVAL: u64 = 256;

/// An id that expires sooner is not sent again, since its answer would depend on the latency.
const MIN_OLD_ID_LIFETIME: Duration = Duration::from_secs(120);

struct BankFault {
    payers: Interval,
    mode: BankFaultMode,
    window: Range<Duration>,
}

/// The banks of one generator. Every request in flight holds a reference to it.
pub struct BankSet {
    pub builder: RequestBuilder,
    submitter: Arc<Submitter>,
    faults: Vec<BankFault>,
    /// What each bank that replays has sent last.
    last_transfers: Mutex<BTreeMap<BankId, Vec<Transfer>>>,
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
        Arc::new(Self {
            submitter: Submitter::new(scenario, builder.clients.clone(), recorder),
            builder,
            faults: occurrences.filter_map(convert_fault).collect(),
            last_transfers: Mutex::default(),
        })
    }

    fn find_fault(&self, arrival: &Arrival, mode: BankFaultMode) -> Option<&BankFault> {
        self.faults.iter().find(|fault| {
            fault.mode == mode
                && fault.payers.contains(arrival.bank.0)
                && fault.window.contains(&arrival.time)
        })
    }

    /// Must be called inside a runtime. Returns at once, and the requests end later.
    pub fn serve_arrival(self: &Arc<Self>, prepared: PreparedArrival) -> Result<()> {
        let Some(fault) = self.find_fault(&prepared.arrival, BankFaultMode::Offline) else {
            let scheduled_time = prepared.arrival.time;
            return self.send_arrival(prepared, scheduled_time);
        };
        // An offline bank's backlog is scheduled for the moment of its return.
        let return_time = fault.window.end;
        let bank_set = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(bank_set.submitter.recorder.clock.get_remaining(return_time)).await;
            exit_on_error(bank_set.send_arrival(prepared, return_time));
        });
        Ok(())
    }

    fn send_arrival(
        self: &Arc<Self>,
        prepared: PreparedArrival,
        scheduled_time: Duration,
    ) -> Result<()> {
        let PreparedArrival { arrival, request } = prepared;
        let bank = arrival.bank;
        let scheduled_us = scheduled_time.as_micros() as u64;
        let Some(request) = request else {
            return self.read_account(bank, scheduled_us);
        };
        let has_fault = |mode| self.find_fault(&arrival, mode).is_some();
        let sends_conflicts = has_fault(BankFaultMode::ConflictingIds);
        let bank_set = self.clone();
        let follow_up = move |request: &SignedRequest, receipt: &Receipt| {
            exit_on_error(bank_set.resolve_pending_transfers(bank, request, receipt));
            if sends_conflicts {
                exit_on_error(bank_set.send_conflicts(bank, request, scheduled_us));
            }
        };
        let calls = self.list_calls(bank, &request, Purpose::Payment);
        (self.submitter).submit_request(bank, request.clone(), calls, scheduled_us, follow_up);
        if has_fault(BankFaultMode::Replay) {
            self.send_replay(bank, &request, scheduled_us)?;
        }
        let old_id_count = match has_fault(BankFaultMode::OldIds) {
            true => arrival.transfer_count,
            false => u32::from(arrival.seed.is_multiple_of(OLD_ID_INTERVAL)),
        };
        if old_id_count > 0 {
            let time = read_wall_clock().saturating_add(MIN_OLD_ID_LIFETIME);
            let transfers = self.builder.select_old_transfers(bank, old_id_count, time);
            if !transfers.is_empty() {
                self.send_transfers(bank, transfers, Purpose::OldId, scheduled_us)?;
            }
        }
        if has_fault(BankFaultMode::BadSignatures) {
            let builder = &self.builder;
            let transfers = builder.build_transfers(&arrival, !arrival.seed, read_wall_clock())?;
            let valid = builder.sign_transfers(bank, transfers)?;
            let invalid = builder.corrupt_signature(bank, &valid)?;
            let calls = self.list_calls(bank, &invalid, Purpose::BadSignature);
            self.submit_request(bank, invalid, calls, scheduled_us);
        }
        Ok(())
    }

    fn list_calls(&self, payer: BankId, request: &SignedRequest, purpose: Purpose) -> Calls {
        let transfers = self.builder.decode_transfers(request);
        Calls::Transfers(
            transfers
                .map(|it| TransferCall::new(payer, &it, purpose))
                .collect(),
        )
    }

    /// Submits a request that needs no follow-up.
    fn submit_request(
        self: &Arc<Self>,
        bank: BankId,
        request: Arc<SignedRequest>,
        calls: Calls,
        scheduled_us: u64,
    ) {
        let bank_set = self.clone();
        let release = move |_: &SignedRequest, _: &Receipt| drop(bank_set);
        (self.submitter).submit_request(bank, request, calls, scheduled_us, release);
    }

    fn send_transfers(
        self: &Arc<Self>,
        payer: BankId,
        transfers: Vec<Transfer>,
        purpose: Purpose,
        scheduled_us: u64,
    ) -> Result<()> {
        let request = self.builder.sign_transfers(payer, transfers)?;
        let calls = self.list_calls(payer, &request, purpose);
        self.submit_request(payer, request, calls, scheduled_us);
        Ok(())
    }

    /// Sends the ids of `request` with other amounts.
    fn send_conflicts(
        self: &Arc<Self>,
        payer: BankId,
        request: &SignedRequest,
        scheduled_us: u64,
    ) -> Result<()> {
        let alter = |transfer: Transfer| Transfer {
            amount: Amount(transfer.amount.0 + 1),
            is_linked: false,
            ..transfer
        };
        let conflicts = self.builder.decode_transfers(request).map(alter).collect();
        self.send_transfers(payer, conflicts, Purpose::Conflict, scheduled_us)
    }

    /// Sends the transfers of `request` and of the bank's previous one again, in reverse order.
    /// It leaves out a chain.
    fn send_replay(
        self: &Arc<Self>,
        payer: BankId,
        request: &SignedRequest,
        scheduled_us: u64,
    ) -> Result<()> {
        let transfers: Vec<_> = self.builder.decode_transfers(request).collect();
        if transfers[0].is_linked {
            return Ok(());
        }
        let previous = self.last_transfers.lock().insert(payer, transfers.clone());
        let replayed = previous.into_iter().flatten().chain(transfers).rev();
        let replayed = replayed.take(MAX_REQUEST_TRANSFER_COUNT).collect();
        self.send_transfers(payer, replayed, Purpose::Replay, scheduled_us)
    }

    fn read_account(self: &Arc<Self>, bank: BankId, scheduled_us: u64) -> Result<()> {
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
        self.submit_request(bank, request, Calls::Read(call), scheduled_us);
        Ok(())
    }

    fn resolve_pending_transfers(
        self: &Arc<Self>,
        payer: BankId,
        request: &SignedRequest,
        receipt: &Receipt,
    ) -> Result<()> {
        let Outcome::Transfers(results) = receipt.outcome() else {
            return Ok(());
        };
        let is_pending = |result: &TransferResult| result.status == TransferStatus::Pending;
        if !results.iter().any(is_pending) {
            return Ok(());
        }
        (self.builder.decode_transfers(request).zip(results))
            .filter(|(_, result)| is_pending(result))
            .try_for_each(|(transfer, _)| self.resolve_transfer(payer, &transfer))
    }

    fn resolve_transfer(self: &Arc<Self>, payer: BankId, transfer: &Transfer) -> Result<()> {
        let (decision, purpose) = match rand::random_bool(ACCEPT_PROBABILITY) {
            true => (Decision::Accept, Purpose::Accept),
            false => (Decision::Reject, Purpose::Reject),
        };
        let scheduled_us = self.submitter.recorder.clock.get_elapsed_us();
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
            ..TransferCall::new(payer, transfer, purpose)
        };
        self.submit_request(
            transfer.payee,
            request,
            Calls::Transfers([call].into()),
            scheduled_us,
        );
        Ok(())
    }
}
