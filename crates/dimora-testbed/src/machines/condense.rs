//! Shrinks a history to the requests from which replacements, outages and P3 to P5 are measured.
//!
//! Those measurements look for the first or last receipt with some property. The run is divided into
//! short periods, and each keeps the requests that are extreme in it, so a result is off by at most
//! one period.

use std::collections::{BTreeMap, BTreeSet};

use dimora_types::TransferId;

use crate::history::{Exchange, History, ReadCall, Response, TransferCall};
use crate::scenario::{Action, Scenario};

const MAX_PERIOD_COUNT: u64 = 8000;
const MAX_UNANSWERED_COUNT: usize = 5;
/// A longer run compares only some of its blocks. A chain hash covers all earlier blocks.
const FULLY_COMPARED_S: u64 = 40;

/// Returns the distance between the heights whose chain hashes the machines compare.
pub fn get_height_stride(scenario: &Scenario) -> u64 {
    1 + scenario.load_duration().as_secs() / FULLY_COMPARED_S
}

/// Returns, for each period in which some of `exchanges` ended, the index of the one with the
/// least key.
fn select_minima<'a, Key: Ord + Copy>(
    exchanges: impl Iterator<Item = (usize, &'a Exchange)>,
    period_us: u64,
    get_key: impl Fn(&Exchange) -> Key,
) -> impl Iterator<Item = usize> {
    let mut minima = BTreeMap::new();
    for (index, exchange) in exchanges {
        let candidate = (get_key(exchange), index);
        let minimum = minima
            .entry(exchange.ended_us / period_us)
            .or_insert(candidate);
        *minimum = candidate.min(*minimum);
    }
    minima.into_values().map(|(_, index)| index)
}

fn select_extremes<'a>(
    exchanges: impl Iterator<Item = (usize, &'a Exchange)> + Clone,
    period_us: u64,
) -> BTreeSet<usize> {
    use std::cmp::Reverse;
    let receipts = || exchanges.clone().filter(|(_, it)| it.height().is_some());
    let unanswered = (exchanges.clone()).filter(|(_, it)| it.response == Response::Unanswered);
    select_minima(receipts(), period_us, |it| it.ended_us)
        .chain(select_minima(receipts(), period_us, |it| {
            Reverse(it.ended_us)
        }))
        .chain(select_minima(receipts(), period_us, |it| {
            Reverse(it.sent_us)
        }))
        .chain(select_minima(receipts(), period_us, |it| {
            (Reverse(it.height()), it.ended_us)
        }))
        .chain(
            unanswered
                .take(MAX_UNANSWERED_COUNT)
                .map(|(index, _)| index),
        )
        .collect()
}

pub fn condense_history(scenario: &Scenario, history: &History) -> History {
    let last_end_us = history.list_exchanges().map(|(_, it)| it.ended_us).max();
    let period_us = 1 + last_end_us.unwrap_or(0) / MAX_PERIOD_COUNT;
    let calls = history.transfers.iter().enumerate();
    let requests =
        (calls.clone()).filter(|(_, it)| it.is_first_in_request && it.purpose.is_regular());
    let mut call_indices =
        select_extremes(requests.map(|(index, it)| (index, &it.exchange)), period_us);
    for event in &scenario.events {
        if let Action::Censor { payers, payees, .. } = event.action {
            let held = calls
                .clone()
                .filter(|(_, it)| it.is_targeted(payers, payees));
            let held = held.map(|(index, it)| (index, &it.exchange));
            call_indices.extend(select_minima(held, period_us, |it| it.sent_us));
        }
    }
    let reads = history.reads.iter().map(|it| &it.exchange).enumerate();
    // Without their random ids the calls compress well.
    let copy_call = |index: usize| TransferCall {
        id: TransferId::default(),
        amount: 0,
        ..history.transfers[index]
    };
    let copy_read = |index: usize| ReadCall {
        nonce: TransferId::default(),
        result: None,
        ..history.reads[index]
    };
    let stride = get_height_stride(scenario);
    let blocks = history.blocks.iter().copied();
    History {
        transfers: call_indices.into_iter().map(copy_call).collect(),
        reads: (select_extremes(reads, period_us).into_iter())
            .map(copy_read)
            .collect(),
        blocks: blocks
            .filter(|(height, _)| height.0.is_multiple_of(stride))
            .collect(),
        no_quorum_times_us: history.no_quorum_times_us.clone(),
        ..History::default()
    }
}
