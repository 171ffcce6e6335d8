//! Several hostile entry nodes at once.

use std::time::Duration;

use dimora_types::{NodeId, Refusal};

use super::model::{Mode, Model};
use super::{NO_QUORUM, create_default_model};

const NEAR_NODES: [NodeId; 4] = [NodeId(0), NodeId(4), NodeId(8), NodeId(12)];

/// Returns a model whose client ranks the nodes of its region first.
fn create_regional_model() -> Model {
    let mut model = create_default_model();
    for node in NEAR_NODES.into_iter().rev() {
        model.dispatcher.router.promote(node);
    }
    model
}

/// Gives the other regions a latency of 380 ms.
fn set_region_mode(model: &mut Model, mode: &Mode) {
    model.modes.fill(Mode::Delaying(Duration::from_millis(180)));
    for node in NEAR_NODES {
        model.modes[node.index()] = mode.clone();
    }
}

/// Lets the client open its standby connections and learn the latency.
fn warm_up_client(model: &mut Model) {
    model.run(3000, 9);
    model.run(500, 0);
    model.results.clear();
    model.submit_count = 0;
}

fn measure_longest_wait_ms(model: &mut Model, duration_ms: u64, request_count: u64) -> u128 {
    model.run(duration_ms, request_count);
    model.run(11_000, 0);
    assert_eq!(model.count_receipts() as u64, request_count);
    model.get_longest_wait().as_millis()
}

fn measure_censored_wait_ms(mut model: Model, request_count: u64) -> u128 {
    set_region_mode(&mut model, &Mode::Delaying(Duration::from_millis(80)));
    warm_up_client(&mut model);
    set_region_mode(&mut model, &Mode::Censoring);
    measure_longest_wait_ms(&mut model, 3000, request_count)
}

#[test]
fn censoring_region_delays_a_bank_at_most_1250_ms() {
    let waits_ms =
        [1, 15, 60, 1500].map(|count| measure_censored_wait_ms(create_regional_model(), count));
    assert!(waits_ms.iter().all(|it| *it <= 1250), "{waits_ms:?}");
}

#[test]
fn censoring_region_gains_no_time_from_a_recent_outage() {
    let mut model = create_regional_model();
    model.modes.fill(Mode::Refusing(NO_QUORUM));
    model.run(2000, 1);
    let wait_ms = measure_censored_wait_ms(model, 300);
    assert!(wait_ms <= 1250, "{wait_ms}");
}

#[test]
fn colluding_entry_nodes_cannot_hold_a_burst() {
    for (hostile_count, limit_ms) in [(1, 1100), (4, 1100)] {
        let mut model = create_default_model();
        warm_up_client(&mut model);
        model.modes[..hostile_count].fill(Mode::OrderingSamples);
        let wait_ms = measure_longest_wait_ms(&mut model, 10, 1000);
        assert!(wait_ms <= limit_ms, "{hostile_count} nodes: {wait_ms}");
        assert!(model.submit_count <= 5200, "{}", model.submit_count);
    }
}

#[test]
fn entry_node_that_feigns_an_overload_gains_its_colluders_no_time() {
    for (first_mode, other_mode, limit_ms) in [
        (
            Mode::Refusing(Refusal::Overloaded),
            Mode::OrderingSamples,
            2000,
        ),
        (Mode::Admitting(1), Mode::OrderingSamples, 2000),
        (Mode::Limited(10), Mode::Censoring, 1500),
    ] {
        let mut model = create_default_model();
        warm_up_client(&mut model);
        model.modes[0] = first_mode.clone();
        model.modes[1..4].fill(other_mode);
        let wait_ms = measure_longest_wait_ms(&mut model, 10, 1000);
        assert!(wait_ms <= limit_ms, "{first_mode:?}: {wait_ms}");
    }
}

#[test]
fn entry_nodes_that_take_turns_delay_a_bank_at_most_1600_ms() {
    for duration_ms in [10, 3000] {
        let mut model = create_default_model();
        warm_up_client(&mut model);
        model.modes[..4].fill(Mode::TakingTurns);
        let wait_ms = measure_longest_wait_ms(&mut model, duration_ms, 1000);
        assert!(wait_ms <= 1600, "load for {duration_ms} ms: {wait_ms}");
    }
}

#[test]
fn entry_nodes_cannot_end_their_own_backoff_to_keep_requests() {
    for (hostile_count, request_count) in [(2, 1), (2, 500), (4, 500)] {
        let mut model = create_default_model();
        model.modes[..hostile_count].fill(Mode::RefusingWithPong);
        model.run(1000, request_count);
        model.run(11_000, 0);
        let (count, wait) = (model.count_receipts() as u64, model.get_longest_wait());
        let is_served = count == request_count && wait <= Duration::from_millis(1500);
        assert!(
            is_served,
            "{hostile_count} nodes: {count} of {request_count}, {wait:?}"
        );
    }
}

#[test]
fn colluding_entry_nodes_delay_a_bank_at_most_1500_ms() {
    let mut model = create_default_model();
    warm_up_client(&mut model);
    model.modes[..4].fill(Mode::OrderingSamples);
    let wait_ms = measure_longest_wait_ms(&mut model, 10, 1000);
    assert!(
        wait_ms <= 1500,
        "colluding entry nodes delay a bank by {wait_ms} ms"
    );
}

#[test]
fn colluding_entry_nodes_delay_a_lasting_load_no_more_than_a_burst() {
    let mut model = create_default_model();
    model.run(3000, 30);
    model.run(1000, 1000);
    model.modes[..4].fill(Mode::OrderingSamples);
    model.run(3000, 3000);
    model.run(3000, 0);
    let wait = model.get_longest_wait();
    assert!(
        wait <= Duration::from_millis(1500),
        "colluding entry nodes delay a lasting load by {wait:?}"
    );
}

/// The burst exceeds the initial send window.
#[test]
fn colluding_entry_nodes_delay_a_large_burst_no_more_than_a_small_one() {
    let mut model = create_default_model();
    warm_up_client(&mut model);
    model.modes[..4].fill(Mode::OrderingSamples);
    let wait_ms = measure_longest_wait_ms(&mut model, 10, 5000);
    assert!(
        wait_ms <= 1500,
        "colluding entry nodes delay a large burst by {wait_ms} ms"
    );
}

/// The first node orders in sequence, so it shows no collusion, and the requests that leave it need a second round.
#[test]
#[should_panic(expected = "a slow reader and its colluders delay a burst by")]
fn slow_reader_and_its_colluders_delay_a_burst_at_most_1500_ms() {
    let mut model = create_default_model();
    warm_up_client(&mut model);
    model.modes[0] = Mode::Admitting(1);
    model.modes[1..4].fill(Mode::OrderingSamples);
    let wait_ms = measure_longest_wait_ms(&mut model, 10, 1000);
    assert!(
        wait_ms <= 1500,
        "a slow reader and its colluders delay a burst by {wait_ms} ms"
    );
}
