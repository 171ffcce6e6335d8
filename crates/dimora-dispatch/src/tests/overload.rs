//! What the caller hears of an overload.

use std::time::Duration;

use dimora_types::{NodeId, Refusal};

use super::create_default_model;
use super::model::Mode;
use crate::error::DispatchError;

#[test]
fn caller_hears_of_an_overload_within_a_second_with_a_time_to_retry() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(9000, 9000);
    model.run(1000, 0);
    assert_eq!(model.results.len(), 9000);
    for (wait, result) in &model.results {
        let has_retry_time = matches!(result, Err(DispatchError::Overloaded { retry_after }) if !retry_after.is_zero());
        assert!(
            has_retry_time && *wait < Duration::from_secs(1),
            "{wait:?}: {result:?}"
        );
    }
}

#[test]
fn f_nodes_cannot_fail_a_request_as_overloaded() {
    let mut model = create_default_model();
    model.modes[..4].fill(Mode::Refusing(Refusal::Overloaded));
    model.modes[4..].fill(Mode::Delaying(Duration::from_secs(1)));
    model.run(3000, 3000);
    model.run(5000, 0);
    assert_eq!(model.count_receipts(), 3000);
}

/// Returns the copies that 40 requests cause at a latency of 1.3 s, while `node_count` nodes report congestion.
fn count_copies(node_count: usize) -> usize {
    let mut model = create_default_model();
    model.run(3000, 9);
    model.latency = Duration::from_millis(1300);
    model.run(4000, 20);
    model.congested_node_count = node_count;
    model.run(2000, 5);
    model.run(1500, 0);
    model.submit_count = 0;
    model.run(8000, 40);
    model.submit_count - 40
}

#[test]
fn slow_cluster_gets_no_copies_once_f_plus_2_nodes_report_congestion() {
    assert_eq!(count_copies(6), 0);
    assert!(count_copies(5) >= 40);
}

#[test]
fn steady_latency_under_a_second_causes_no_copy_and_no_ping() {
    for (latency_ms, rate) in [(550, 2), (700, 15), (950, 15), (950, 2000)] {
        let mut model = create_default_model();
        model.run(3000, 9);
        model.latency = Duration::from_millis(latency_ms);
        model.run(3000, 3 * rate);
        model.ping_count = 0;
        let resend_count = model.dispatcher.get_statistics().resend_count;
        model.run(5000, 5 * rate);
        let statistics = model.dispatcher.get_statistics();
        let counts = (statistics.resend_count - resend_count, model.ping_count);
        assert_eq!(counts, (0, 0), "{latency_ms} ms at {rate}/s");
    }
}

#[test]
fn entry_nodes_that_feign_a_slow_cluster_and_then_censor_delay_a_bank_at_most_1500_ms() {
    for (hostile_count, rate) in [(1, 2), (4, 2), (1, 15), (4, 15), (4, 2000)] {
        let mut model = create_default_model();
        model.run(3000, 9);
        for delay_ms in [80, 200, 400, 700] {
            model.modes[..hostile_count].fill(Mode::Delaying(Duration::from_millis(delay_ms)));
            model.run(2000, 2 * rate);
        }
        assert_eq!(model.dispatcher.first_resend_delay, Duration::from_secs(1));
        model.modes[..hostile_count].fill(Mode::Censoring);
        model.run(3000, 3 * rate);
        model.run(2000, 0);
        assert_eq!(model.dispatcher.get_statistics().pending_count, 0);
        let wait = model.get_longest_wait();
        let case = format!("{hostile_count} nodes at {rate}/s");
        assert!(wait <= Duration::from_millis(1500), "{case}: {wait:?}");
    }
}

/// Returns the longest wait beside a censoring entry node, after receipts have taken 1.3 s for a moment.
fn measure_censoring_after_a_stall(reporting_node_count: u8) -> Duration {
    let mut model = create_default_model();
    model.run(3000, 9);
    let normal_latency = std::mem::replace(&mut model.latency, Duration::from_millis(1300));
    model.run(500, 2);
    for node in (0..reporting_node_count).map(NodeId) {
        (model.dispatcher).handle_pong(node, Some(Refusal::Overloaded), model.now);
    }
    model.run(1500, 0);
    model.latency = normal_latency;
    model.results.clear();
    model.modes[..4].fill(Mode::Censoring);
    model.run(500, 2);
    model.run(5000, 0);
    assert_eq!(model.count_receipts(), 2);
    model.get_longest_wait()
}

/// A censored bank gets no receipt that would lower its latency, so it must ask the nodes again.
#[test]
fn censoring_entry_nodes_after_a_stall_delay_a_bank_at_most_1500_ms() {
    let limit = Duration::from_millis(1500);
    let wait = measure_censoring_after_a_stall(0);
    assert!(wait <= limit, "the control waits {wait:?}");
    let wait = measure_censoring_after_a_stall(13);
    assert!(wait <= limit, "{wait:?} after reports of congestion");
}
