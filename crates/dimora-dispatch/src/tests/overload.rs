//! Credit, and refusals under overload.

use std::time::Duration;

use dimora_types::{INITIAL_CREDIT, Refusal};

use super::model::Model;
use super::node::{LATENCY, Mode, REQUEST_WORK};
use super::{NO_QUORUM, create_default_model, create_model, create_persistent_model};
use crate::{ClientError, DispatchConfig};

fn count_refusals(model: &Model) -> usize {
    let is_refusal = |it: &&(Duration, _)| matches!(it.1, Err(ClientError::Overloaded));
    model.results.iter().filter(is_refusal).count()
}

#[test]
fn bank_spreads_over_several_nodes_when_one_level_is_too_low() {
    let mut model = create_default_model();
    model.run(3000, 0);
    model.modes.fill(Mode::Granting(50));
    model.run(5000, 4500);
    model.run(500, 0);
    assert_eq!((model.count_receipts(), model.submit_count), (4500, 4500));
    assert_eq!(model.get_longest_wait(), LATENCY);
}

#[test]
fn excess_is_refused_within_600_ms_and_all_credit_is_used() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Granting(10));
    model.run(4000, 8000);
    model.results.clear();
    model.run(10_000, 20_000);
    // 13 nodes take 10 requests each per 200 ms.
    assert!(model.count_receipts() >= 6000, "{}", model.count_receipts());
    assert_eq!(
        model.count_receipts() + count_refusals(&model),
        model.results.len()
    );
    assert!(model.get_longest_wait() <= Duration::from_millis(600));
    model.run(1000, 100);
    model.results.clear();
    model.run(3000, 300);
    assert_eq!(
        (count_refusals(&model), model.get_longest_wait()),
        (0, LATENCY)
    );
}

#[test]
fn full_minority_causes_no_refusal() {
    let mut model = create_default_model();
    model.modes[..8].fill(Mode::Refusing(Refusal::Overloaded));
    model.run(5000, 2500);
    model.run(1000, 0);
    assert_eq!(model.count_receipts(), 2500);
}

#[test]
fn refusals_of_every_node_make_the_client_back_off() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(2000, 2000);
    // Each node gets its initial credit before its first refusal arrives.
    let initial_count = 13 * (INITIAL_CREDIT / REQUEST_WORK) as usize;
    assert!(
        model.submit_count <= 2000 + initial_count,
        "{}",
        model.submit_count
    );
    model.submit_count = 0;
    model.run(7000, 7000);
    assert!(model.submit_count < 100, "{}", model.submit_count);
    // A refusal needs the word of 2f+1 nodes.
    assert_eq!(model.count_connections(), 9);
    model.run(11_000, 0);
    let reasons = model
        .results
        .iter()
        .map(|(_, it)| it.as_ref().unwrap_err().reason());
    assert_eq!(
        reasons.filter(|reason| *reason == "overloaded").count(),
        9000
    );
}

#[test]
fn backlog_of_an_outage_is_sent_oldest_first_and_not_refused() {
    let mut model = create_persistent_model();
    model.modes.fill(Mode::Down);
    model.run(20_000, 4000);
    model.modes.fill(Mode::Granting(20));
    model.run(15_000, 3000);
    model.run(500, 0);
    assert_eq!(model.count_receipts(), 7000);
    assert!(
        model.get_longest_wait() <= Duration::from_secs(22),
        "{:?}",
        model.get_longest_wait()
    );
}

#[test]
fn backlog_beyond_the_timeout_wastes_no_capacity() {
    let mut model = create_model(DispatchConfig {
        overload_timeout: None,
        ..DispatchConfig::default()
    });
    model.modes.fill(Mode::Limited(5));
    model.run(40_000, 40_000);
    model.run(11_000, 0);
    let (receipt_count, execution_count) = (model.count_receipts(), model.count_executions());
    assert!(
        (2000..30_000).contains(&execution_count),
        "{execution_count}"
    );
    assert!(
        receipt_count * 100 >= execution_count * 95,
        "{receipt_count} of {execution_count}"
    );
}

#[test]
fn small_share_while_all_backlogs_drain_causes_no_refusal() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Refusing(NO_QUORUM));
    model.run(2500, 2500);
    // 13 nodes take 10 requests each per 200 ms, which is less than the bank offers.
    model.modes.fill(Mode::Granting(10));
    model.run(1500, 1500);
    model.modes.fill(Mode::Granting(100));
    model.run(3000, 3000);
    model.run(500, 0);
    assert_eq!((model.count_receipts(), count_refusals(&model)), (7000, 0));
}

#[test]
fn queue_from_before_the_last_handshake_is_refused_too() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Granting(10));
    model.run(1000, 10);
    // Twelve times what 13 nodes take.
    model.run(2000, 16_000);
    model.run(10_000, 0);
    assert_eq!(model.count_receipts() + count_refusals(&model), 16_010);
    let longest_wait = model.get_longest_wait();
    assert!(
        longest_wait <= Duration::from_millis(550) + LATENCY,
        "{longest_wait:?}"
    );
}

#[test]
fn single_burst_is_not_refused() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Granting(10));
    model.run(100, 6000);
    model.run(8000, 400);
    model.run(1000, 0);
    assert_eq!(model.count_receipts(), 6400);
}
