//! Draws and signs requests. It learns from receipts only, as a real bank does.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use dimora_ledger::MAX_RECORDED_LEAD;
use dimora_ledger::testing::derive_test_key;
use dimora_types::{
    AdminAction, Amount, BankId, ClusterFile, Currency, Decision, DetailsKey, Digest, Operation,
    Outcome, Query, ReasonCode, Reference, RequestNonce, Resolution, Return, SecretKey,
    SignedRequest, Submitter, Timestamp, Transfer, TransferId, TransferKey,
};

use super::administration::Administration;
use super::checks::{
    build_details, derive_checks, derive_details, derive_pin_request, has_details_key,
};
use super::{Load, Mix};
use crate::random::Random;

const MAX_RECENT_TRANSFER_COUNT: usize = 32;

pub struct Workload {
    era_id: Digest,
    random: Random,
    /// The keys that have been used or changed. The others are derived when needed.
    keys: BTreeMap<Submitter, SecretKey>,
    administration: Administration,
    recent_transfers: Vec<(BankId, Transfer)>,
    /// Two-phase transfers with their payees.
    reservations: Vec<(TransferKey, BankId)>,
    request_count: u64,
}

impl Workload {
    pub fn new(cluster: &ClusterFile, mut random: Random) -> Self {
        Self {
            era_id: *cluster.era_id(),
            administration: Administration::new(cluster, random.fork_stream()),
            random,
            keys: BTreeMap::new(),
            recent_transfers: Vec::new(),
            reservations: Vec::new(),
            request_count: 0,
        }
    }

    pub fn sign_request(
        &mut self,
        submitter: Submitter,
        operation: &Operation,
    ) -> Arc<SignedRequest> {
        self.sign_with_nonce(submitter, None, operation)
    }

    fn sign_with_nonce(
        &mut self,
        submitter: Submitter,
        nonce: Option<RequestNonce>,
        operation: &Operation,
    ) -> Arc<SignedRequest> {
        let key = self
            .keys
            .entry(submitter)
            .or_insert_with(|| derive_test_key(submitter));
        // The simulated cluster has format version 1, in which a command needs a nonce.
        let is_command = matches!(operation, Operation::Admin(_));
        let request = match nonce.or(is_command.then_some([0; 8])) {
            Some(nonce) => {
                SignedRequest::sign_with_nonce(&self.era_id, submitter, key, nonce, operation)
            }
            None => SignedRequest::sign(&self.era_id, submitter, key, operation),
        };
        Arc::new(request.expect("the workload stays within the limits on a request"))
    }

    pub fn draw_request(&mut self, load: &Load, now: Timestamp) -> Arc<SignedRequest> {
        let bank = self.draw_bank(&load.payers);
        let (submitter, operation) = match load.mix {
            Mix::Transfers => {
                let count = self.random.draw_range(load.size.clone());
                let transfers = (0..count)
                    .map(|_| self.draw_transfer(bank, load, now))
                    .collect();
                (Submitter::Bank(bank), Operation::Transfers(transfers))
            }
            Mix::Reads => (Submitter::Bank(bank), self.build_query(Query::Accounts)),
            Mix::AllOperations => {
                let (submitter, operation) = self.draw_any_operation(bank, load, now);
                // Two of three requests have a nonce, as those of the client library do.
                let nonce = (!self.request_count.is_multiple_of(3)
                    || matches!(operation, Operation::Pin(_) | Operation::SetDetailsKey(_)))
                .then_some(self.request_count.to_le_bytes());
                return self.sign_with_nonce(submitter, nonce, &operation);
            }
        };
        self.sign_request(submitter, &operation)
    }

    pub fn record_outcome(&mut self, request: &SignedRequest, outcome: &Outcome) {
        if matches!(outcome, Outcome::Admin(_) | Outcome::Failed(_))
            && let Operation::Admin(command) = request.decode_operation()
        {
            self.keys
                .extend(self.administration.record_outcome(&command, outcome));
        }
    }

    pub fn queue_action(&mut self, action: AdminAction) {
        self.administration.queued_actions.push_back(action);
    }

    pub fn has_queued_action(&self) -> bool {
        !self.administration.queued_actions.is_empty()
    }

    /// Returns `None` if no action is queued, or while the previous command has no receipt.
    pub fn sign_queued_action(&mut self) -> Option<Arc<SignedRequest>> {
        self.administration.queued_actions.front()?;
        let operation = Operation::Admin(self.administration.draw_command()?);
        Some(self.sign_request(Submitter::Operator(0), &operation))
    }

    pub fn build_query(&mut self, query: Query) -> Operation {
        Operation::Query {
            nonce: self.random.draw_bytes(),
            query,
        }
    }

    fn draw_bank(&mut self, range: &Option<RangeInclusive<u32>>) -> BankId {
        let range = range.clone().unwrap_or(1..=self.administration.bank_count);
        BankId(
            self.random
                .draw_range((*range.start()).into()..=(*range.end()).into()) as u32,
        )
    }

    fn draw_transfer(&mut self, payer: BankId, load: &Load, now: Timestamp) -> Transfer {
        let mut payee = self.draw_bank(&load.payees);
        if payee == payer {
            payee = BankId(payer.0 % self.administration.bank_count + 1);
        }
        let mut id = TransferId(self.random.draw_bytes());
        if load.time_ordered_share > 0.0 && self.random.draw_bool(load.time_ordered_share) {
            // The time in milliseconds, the version and the variant.
            id.0[..6].copy_from_slice(&now.0.to_be_bytes()[2..]);
            (id.0[6], id.0[8]) = (0x70, 0x80);
        }
        let amount = self.random.draw_range(1..=100);
        let mut transfer = Transfer::new(id, payee, Amount(amount), Currency::EUR, now);
        if load.details_bytes > 0 {
            transfer.details = Some(build_details(payer, &transfer, load.details_bytes).into());
        }
        transfer
    }

    /// Every request differs from all earlier ones, so that its digest identifies its receipt.
    fn draw_any_operation(
        &mut self,
        bank: BankId,
        load: &Load,
        now: Timestamp,
    ) -> (Submitter, Operation) {
        self.request_count += 1;
        let recent_index = self.random.draw_index(self.recent_transfers.len().max(1));
        let recent = self.recent_transfers.get(recent_index).cloned();
        let (bank, operation) = match (self.random.draw_index(20), recent) {
            (0..=1, _) if let Some(command) = self.administration.draw_command() => {
                return (Submitter::Operator(0), Operation::Admin(command));
            }
            (4, _) => {
                let request = derive_pin_request(self.random.draw_bytes(), now);
                (bank, Operation::Pin(request))
            }
            (2..=3, _) => (bank, self.build_query(Query::Accounts)),
            (5, Some((payer, transfer))) => {
                let query = Query::Transfer(TransferKey {
                    payer,
                    id: transfer.id,
                });
                (
                    self.random.choose_value(&[payer, transfer.payee, bank]),
                    self.build_query(query),
                )
            }
            (6, _) if has_details_key(bank) && self.request_count.is_multiple_of(2) => {
                let key = DetailsKey {
                    number: 1,
                    public_key: [1; 32],
                };
                (bank, Operation::SetDetailsKey(key))
            }
            (6, _) => {
                let name = format!("bank-{bank}")
                    .parse()
                    .expect("the name is a valid label");
                let queries = [
                    Query::FindBank(name),
                    Query::GetBank(bank),
                    Query::AdminSequence,
                ];
                let query = self.random.choose_value(&queries);
                (bank, self.build_query(query))
            }
            // A transfer is sent again, regrouped, and sometimes with another time or amount.
            (7..=9, Some((payer, mut transfer))) => {
                transfer.amount.0 += u64::from(self.random.draw_bool(0.25));
                transfer.created_at = self.random.choose_value(&[transfer.created_at, now]);
                transfer.is_linked = false;
                transfer.repeat_checks.is_undated ^= self.request_count.is_multiple_of(4);
                (
                    payer,
                    Operation::Transfers(vec![transfer, self.draw_transfer(payer, load, now)]),
                )
            }
            (12, Some((payer, original))) if self.request_count.is_multiple_of(4) => {
                let id = TransferId(self.random.draw_bytes());
                let transfer = Transfer {
                    return_of: Some(Return {
                        original_id: original.id,
                        reason: ReasonCode::UNSPECIFIED,
                    }),
                    ..Transfer::new(id, payer, original.amount, original.currency, now)
                };
                (original.payee, Operation::Transfers(vec![transfer]))
            }
            (10..=11, _) if !self.reservations.is_empty() => {
                let (key, payee) = self.random.choose_value(&self.reservations);
                let decision = self
                    .random
                    .choose_value(&[Decision::Accept, Decision::Reject]);
                let resolution = Resolution {
                    key,
                    decision,
                    created_at: now,
                };
                let unknown_key = TransferKey {
                    id: u128::from(self.request_count).into(),
                    ..key
                };
                let unknown = Resolution {
                    key: unknown_key,
                    ..resolution
                };
                (payee, Operation::Resolve(vec![resolution, unknown]))
            }
            _ => {
                let count = self.random.draw_range(load.size.clone());
                let transfers = (1..=count)
                    .map(|number| self.draw_varied_transfer(bank, load, now, number < count))
                    .collect();
                (bank, Operation::Transfers(transfers))
            }
        };
        (Submitter::Bank(bank), operation)
    }

    fn draw_varied_transfer(
        &mut self,
        payer: BankId,
        load: &Load,
        now: Timestamp,
        has_successor: bool,
    ) -> Transfer {
        let mut transfer = self.draw_transfer(payer, load, now);
        transfer.repeat_checks = derive_checks(transfer.id);
        transfer.details = derive_details(payer, &transfer).map(Arc::new);
        if load.has_misdated_transfers && transfer.id.0[10].is_multiple_of(32) {
            transfer.created_at = now.saturating_add(3 * MAX_RECORDED_LEAD);
        }
        let random = &mut self.random;
        // Large amounts exhaust accounts, so that outcomes depend on the order of execution.
        transfer.amount.0 *= random.choose_value(&[0, 1, 1, 1000, 1000, 500_000, 500_000, 500_000]);
        transfer.currency = if random.draw_bool(0.15) {
            Currency::USD
        } else {
            Currency::EUR
        };
        transfer.reference = Reference::new(&"r".repeat(random.draw_index(40))).unwrap_or_default();
        transfer.is_two_phase = random.draw_bool(0.25);
        transfer.is_linked = has_successor && random.draw_bool(0.3);
        if random.draw_bool(0.3) {
            transfer.expires_at = Some(now.saturating_add(random.draw_duration(0..=4000)));
        }
        if transfer.is_two_phase {
            let key = TransferKey {
                payer,
                id: transfer.id,
            };
            remember_value(&mut self.reservations, (key, transfer.payee));
        }
        remember_value(&mut self.recent_transfers, (payer, transfer.clone()));
        transfer
    }
}

fn remember_value<T>(values: &mut Vec<T>, value: T) {
    if values.len() == MAX_RECENT_TRANSFER_COUNT {
        values.remove(0);
    }
    values.push(value);
}
