//! Nodes that admit less than the bank sends, and backlogs that are no overload.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dimora_types::Refusal;

use super::model::{LATENCY, Mode, Model};
use super::{NO_QUORUM, create_default_model, create_waiting_model};
use crate::error::DispatchError;

/// The f+2 nodes that a bank uses in an overload admit this much together.
const CAPACITY_PER_S: u64 = 3000;

/// Returns a model in which each node admits 500 requests/s, and the client has its standby connections.
fn create_admitting_model() -> Model {
    let mut model = create_default_model();
    model.modes.fill(Mode::Admitting(5));
    model.run(3000, 30);
    model.run(500, 0);
    (model.submit_count, model.results) = (0, Vec::new());
    model
}

fn assert_all_settle(model: &mut Model) {
    model.run(10_000, 0);
    assert!(!model.results.is_empty());
    assert_eq!(model.count_receipts(), model.results.len());
}

#[test]
fn excess_of_an_overload_fails_within_a_second_and_is_never_sent() {
    let mut model = create_admitting_model();
    model.run(4000, 12 * CAPACITY_PER_S);
    (model.submit_count, model.results) = (0, Vec::new());
    model.run(2000, 6 * CAPACITY_PER_S);
    let receipt_count = model.count_receipts();
    assert!(
        receipt_count as u64 > 2 * CAPACITY_PER_S * 98 / 100,
        "{receipt_count}"
    );
    assert!(
        model.submit_count < receipt_count * 102 / 100,
        "{}",
        model.submit_count
    );
    let wait = model.get_longest_wait();
    assert!(wait < Duration::from_millis(700), "{wait:?}");
    let mut errors = model.results.iter().filter_map(|it| it.1.as_ref().err());
    assert!(errors.all(|it| matches!(it, DispatchError::Overloaded { .. })));

    model.run(2000, 200);
    model.results.clear();
    model.run(1000, 100);
    assert!(model.get_longest_wait() <= LATENCY + Duration::from_millis(10));
}

#[test]
fn f_plus_1_nodes_that_admit_slowly_fail_no_request() {
    let mut model = create_default_model();
    model.modes[..5].fill(Mode::Admitting(1));
    model.run(4000, 20_000);
    assert_all_settle(&mut model);
}

#[test]
fn burst_that_takes_seconds_to_drain_does_not_fail() {
    let mut model = create_admitting_model();
    model.run(100, 4 * CAPACITY_PER_S);
    model.run(4000, CAPACITY_PER_S);
    assert_all_settle(&mut model);
    assert!(model.get_longest_wait() > Duration::from_secs(3));
}

#[test]
fn caller_with_a_fixed_concurrency_is_slowed_and_does_not_fail() {
    let mut model = create_admitting_model();
    for _ in 0..600 {
        let pending_count = model.dispatcher.pending.len() as u64;
        model.run(10, 2 * CAPACITY_PER_S - pending_count);
    }
    assert!(model.dispatcher.parked.len() as u64 > CAPACITY_PER_S);
    assert_all_settle(&mut model);
}

#[test]
fn stall_of_the_admission_fails_no_request() {
    let mut model = create_admitting_model();
    model.run(2000, CAPACITY_PER_S);
    model.modes.fill(Mode::Admitting(0));
    model.run(2000, CAPACITY_PER_S);
    model.modes.fill(Mode::Admitting(5));
    model.run(4000, 2 * CAPACITY_PER_S);
    assert_all_settle(&mut model);
}

/// The requests are too few for a barrier, until their refusals close the window.
#[test]
fn refusals_of_a_small_burst_leave_no_window_closed() {
    let mut model = create_waiting_model();
    model.run(3000, 9);
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(10, 20);
    model.run(250, 0);
    assert!(model.dispatcher.parked.len() > 15);
    model.modes.fill(Mode::Correct);
    model.run(1000, 0);
    assert_eq!(model.count_receipts(), 29);
}

/// The request window used to grow only with receipts, from one request.
#[test]
fn node_that_has_refused_a_few_requests_gets_a_backlog_without_receipts() {
    let mut model = create_waiting_model();
    model.run(3000, 9);
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(10, 20);
    model.run(250, 0);
    model.modes.fill(Mode::Correct);
    model.is_stalled = true;
    model.run(500, 5000);
    assert_eq!(model.dispatcher.parked.len(), 0);
}

/// All banks send their backlogs at once, so the nodes refuse the first round while their windows open.
#[test]
fn backlog_of_an_outage_does_not_fail_as_overloaded() {
    let mut model = create_admitting_model();
    model.modes.fill(Mode::Refusing(NO_QUORUM));
    model.run(2000, 2000);
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(600, 600);
    model.modes.fill(Mode::Admitting(5));
    model.run(2000, 2000);
    assert_all_settle(&mut model);
}

#[test]
fn late_receipts_do_not_limit_what_the_bank_sends() {
    let mut model = create_default_model();
    model.run(1000, 5000);
    model.is_stalled = true;
    for _ in 0..30 {
        model.run(100, 500);
        assert!(model.dispatcher.parked.is_empty());
    }
}

#[test]
fn sudden_load_below_the_capacity_waits_for_no_window() {
    let mut model = create_default_model();
    model.run(300, 15_000);
    model.run(500, 0);
    assert_eq!(model.count_receipts(), 15_000);
    assert_eq!(model.get_longest_wait(), LATENCY);
}

#[test]
fn backlog_of_an_outage_is_sent_as_soon_as_a_node_has_a_quorum() {
    for duration_ms in (5000..6500).step_by(100) {
        let mut model = create_default_model();
        model.modes.fill(Mode::Refusing(NO_QUORUM));
        model.run(duration_ms, 500);
        assert!(!model.dispatcher.parked.is_empty());
        model.modes.fill(Mode::Correct);
        model.run(20, 0);
        assert!(model.dispatcher.parked.is_empty(), "{duration_ms} ms");
    }
}

#[test]
fn backlog_of_an_outage_is_mostly_sent_once() {
    let mut model = create_admitting_model();
    model.modes.fill(Mode::Refusing(NO_QUORUM));
    model.run(2000, 12_000);
    model.modes.fill(Mode::Admitting(5));
    model.submit_count = 0;
    model.run(6000, 0);
    assert_eq!(model.count_receipts(), 12_000);
    assert!(model.submit_count < 15_000, "{}", model.submit_count);
}

/// The node keeps its window from opening, without ever being late with a barrier.
#[test]
fn entry_node_that_delays_its_barriers_keeps_no_request_in_the_client() {
    let mut model = create_default_model();
    model.run(3000, 30);
    model.modes[0] = Mode::DelayingBarriers(Duration::from_millis(130));
    model.run(4000, 60_000);
    assert_all_settle(&mut model);
    let wait = model.get_longest_wait();
    assert!(wait < Duration::from_millis(600), "{wait:?}");
}

/// Each caller signs its transfer again 100 ms after a failure, as `send_transfers` does.
#[test]
fn callers_with_a_fixed_concurrency_stop_failing_after_a_burst() {
    let mut model = create_admitting_model();
    let (mut requests, mut retries) = (BTreeMap::new(), VecDeque::new());
    let mut late_failure_count = 0;
    model.completed_calls.clear();
    for step in 0..1200 {
        while requests.len() + retries.len() < 2 * CAPACITY_PER_S as usize {
            let request = model.create_bulk_request(1);
            requests.insert(model.submit(request.clone()), request);
        }
        while let Some((_, request)) = retries.pop_front_if(|it: &mut (usize, Arc<_>)| it.0 <= step)
        {
            let request = model.sign_again(&request);
            requests.insert(model.submit(request.clone()), request);
        }
        model.run(10, if (100..300).contains(&step) { 100 } else { 0 });
        for (call, (_, result)) in model.completed_calls.drain(..).zip(model.results.drain(..)) {
            if let Some(request) = requests.remove(&call).filter(|_| result.is_err()) {
                retries.push_back((step + 10, request));
                late_failure_count += usize::from(step >= 800);
            }
        }
    }
    assert_eq!(late_failure_count, 0);
}
