//! What the report needs of a history, in a form that the machines of one run can add up.
//!
//! An unanswered or refused request counts with the time for which its bank waited.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::TransferStatus;

use super::recovery::RecoverySamples;
use super::{BankWait, TransferCounts};
use crate::histogram::{CoarseHistogram, Histogram};
use crate::history::{Exchange, History, Purpose, Response, TransferCall, convert_to_ms};
use crate::scenario::Scenario;

const WORST_BANK_COUNT: usize = 10;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct SecondSummary {
    pub saved: u64,
    pub refused: u64,
    pub latency: CoarseHistogram,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct LoadSummary {
    pub(super) transfers: TransferCounts,
    pub(super) replayed_old_id_count: u64,
    /// Of the requests that carry transfers or resolutions.
    pub(super) receipt_count: u64,
    /// The times of the first and the last of those receipts.
    pub(super) receipt_span_us: Option<(u64, u64)>,
    /// Transfers with a receipt within the scenario's goodput window.
    pub(super) goodput_count: u64,
    /// Transfers of `expect.served_ranks` without a receipt.
    pub(super) unserved_count: u64,
    pub(super) read_count: usize,
    pub(super) latency: Histogram,
    pub(super) attempt_latency: Histogram,
    pub(super) instant_latency: Histogram,
    pub(super) read_latency: Histogram,
    pub(super) lateness: Histogram,
    pub(super) seconds: Vec<SecondSummary>,
    pub(super) recovery: RecoverySamples,
    /// The longest wait, by rank.
    waits_us: BTreeMap<u32, u64>,
}

impl LoadSummary {
    pub fn new(scenario: &Scenario, history: &History) -> Self {
        let mut summary = Self {
            attempt_latency: history.attempt_latency.clone(),
            instant_latency: history.instant_latency.clone(),
            recovery: RecoverySamples::new(scenario),
            ..Self::default()
        };
        for (_, exchange) in history.list_exchanges() {
            let lateness_us = exchange.sent_us.saturating_sub(exchange.scheduled_us);
            summary.lateness.record(lateness_us);
            summary.get_second(exchange);
        }
        for read in &history.reads {
            summary.read_count += usize::from(read.result.is_some());
            summary.read_latency.record(read.exchange.latency_us());
        }
        for call in history.list_write_requests() {
            summary.add_request(scenario, call);
        }
        let window = scenario.get_goodput_window();
        let window_us = window.start.as_micros() as u64..window.end.as_micros() as u64;
        let served_ranks = scenario.expect.served_ranks;
        let calls = history.transfers.iter();
        let old_ids = calls.clone().filter(|call| call.purpose == Purpose::OldId);
        summary.replayed_old_id_count = old_ids.filter(|it| it.result.is_some()).count() as u64;
        for call in calls.filter(|call| call.purpose == Purpose::Payment) {
            summary.add_payment(call);
            if call.result.is_some() {
                summary.goodput_count += u64::from(window_us.contains(&call.exchange.ended_us));
            } else if served_ranks.is_some_and(|it| it.contains(call.payer.0)) {
                summary.unserved_count += 1;
            }
        }
        summary
    }

    fn get_second(&mut self, exchange: &Exchange) -> &mut SecondSummary {
        self.get_second_by_index((exchange.ended_us / 1_000_000) as usize)
    }

    fn get_second_by_index(&mut self, index: usize) -> &mut SecondSummary {
        if index >= self.seconds.len() {
            self.seconds.resize_with(index + 1, SecondSummary::default);
        }
        &mut self.seconds[index]
    }

    fn add_receipt_span(&mut self, (first_us, last_us): (u64, u64)) {
        let span_us = self.receipt_span_us.get_or_insert((first_us, last_us));
        *span_us = (span_us.0.min(first_us), span_us.1.max(last_us));
    }

    fn add_wait(&mut self, rank: u32, wait_us: u64) {
        let max_us = self.waits_us.entry(rank).or_default();
        *max_us = wait_us.max(*max_us);
    }

    fn add_request(&mut self, scenario: &Scenario, call: &TransferCall) {
        let (rank, exchange) = (call.sender().0, &call.exchange);
        if call.result.is_some() {
            self.receipt_count += 1;
            self.add_receipt_span((exchange.ended_us, exchange.ended_us));
        }
        if scenario.expect.is_ignored(rank) {
            return;
        }
        let latency_us = exchange.latency_us();
        self.latency.record(latency_us);
        self.get_second(exchange).latency.record(latency_us);
        self.add_wait(rank, latency_us);
        self.recovery.add_exchange(exchange);
    }

    fn add_payment(&mut self, call: &TransferCall) {
        let is_refused = call.exchange.response == Response::Refused;
        let counts = &mut self.transfers;
        counts.submitted += 1;
        counts.refused += u64::from(is_refused);
        match call.result.map(|result| result.status) {
            Some(TransferStatus::Settled | TransferStatus::Pending) => counts.settled += 1,
            Some(TransferStatus::Rejected(_) | TransferStatus::Conflict(_)) => counts.rejected += 1,
            Some(TransferStatus::Unknown(_)) | None => counts.unanswered += 1,
        }
        let second = self.get_second(&call.exchange);
        second.saved += u64::from(call.result.is_some());
        second.refused += u64::from(is_refused);
    }

    pub fn merge(&mut self, other: &Self) {
        self.replayed_old_id_count += other.replayed_old_id_count;
        self.transfers.submitted += other.transfers.submitted;
        self.transfers.settled += other.transfers.settled;
        self.transfers.rejected += other.transfers.rejected;
        self.transfers.unanswered += other.transfers.unanswered;
        self.transfers.refused += other.transfers.refused;
        self.receipt_count += other.receipt_count;
        self.goodput_count += other.goodput_count;
        self.unserved_count += other.unserved_count;
        self.read_count += other.read_count;
        self.latency.merge(&other.latency);
        self.attempt_latency.merge(&other.attempt_latency);
        self.instant_latency.merge(&other.instant_latency);
        self.read_latency.merge(&other.read_latency);
        self.lateness.merge(&other.lateness);
        self.recovery.merge(&other.recovery);
        if let Some(span_us) = other.receipt_span_us {
            self.add_receipt_span(span_us);
        }
        for (rank, wait_us) in &other.waits_us {
            self.add_wait(*rank, *wait_us);
        }
        for (index, addition) in other.seconds.iter().enumerate() {
            let second = self.get_second_by_index(index);
            second.saved += addition.saved;
            second.refused += addition.refused;
            second.latency.merge(&addition.latency);
        }
    }

    pub(super) fn list_worst_banks(&self) -> Vec<BankWait> {
        let mut waits_us: Vec<_> = self.waits_us.iter().collect();
        waits_us.sort_by_key(|(_, wait_us)| Reverse(**wait_us));
        let convert = |(rank, wait_us): (&u32, &u64)| BankWait {
            rank: *rank,
            max_wait_ms: convert_to_ms(*wait_us),
        };
        let worst = waits_us.into_iter().take(WORST_BANK_COUNT);
        worst.map(convert).collect()
    }
}
