//! The loss and the return of the quorum.

use std::time::Duration;

use dimora_types::{NodeId, Refusal};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::model::{LATENCY, Mode, Model};
use super::{NO_QUORUM, create_default_model, create_persistent_model};
use crate::config::DispatchConfig;
use crate::error::{DispatchError, NodeFailure};
use crate::health::{ConnectionState, NodeHealth};

#[test]
fn lost_quorum_is_reported_within_5_s() {
    for mode in [Mode::Down, Mode::Paused] {
        let mut model = create_default_model();
        model.modes.fill(Mode::Refusing(NO_QUORUM));
        model.modes[..5].fill(mode);
        model.run(5000, 1);
        let [(_, Err(DispatchError::NoQuorum { failures }))] = &model.results[..] else {
            panic!("expected one NoQuorum error, got {:?}", model.results);
        };
        assert!(
            failures.to_string().contains("reaches 8 voting nodes"),
            "{failures}"
        );
    }
}

#[test]
fn outage_causes_no_storm_and_ends_within_5_s_of_a_quorum() {
    for mode in [
        Mode::Down,
        Mode::Refusing(NO_QUORUM),
        Mode::Refusing(Refusal::NotReady),
    ] {
        let mut model = create_persistent_model();
        model.modes.fill(mode.clone());
        model.run(5000, 500);
        model.submit_count = 0;
        model.run(25_000, 2500);
        assert!(
            model.connect_count <= 13 + 2 * 30,
            "{mode:?}: {}",
            model.connect_count
        );
        assert!(
            model.submit_count < 13 * 25,
            "{mode:?}: {}",
            model.submit_count
        );
        model.modes[4..].fill(Mode::Correct);
        model.run(5000, 0);
        assert_eq!(model.count_receipts(), 3000, "{mode:?}");
    }
}

#[test]
fn busy_bank_gets_no_refusal_2_s_after_an_outage() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Refusing(NO_QUORUM));
    model.run(30_000, 3000);
    model.modes.fill(Mode::Correct);
    model.run(2000, 200);
    model.results.clear();
    model.run(10_000, 1000);
    assert_eq!(model.count_receipts(), model.results.len());
    assert_eq!(model.get_longest_wait(), LATENCY);
}

#[test]
fn slow_first_receipt_after_an_outage_causes_no_refusal() {
    for requests_per_s in [1, 100] {
        let mut model = create_default_model();
        model.modes.fill(Mode::Refusing(NO_QUORUM));
        model.modes[1..6].fill(Mode::Down);
        model.run(20_000, 20 * requests_per_s);
        model.modes[0] = Mode::Correct;
        model.modes[5..].fill(Mode::Correct);
        model.is_stalled = true;
        model.run(2000, 2 * requests_per_s);
        model.results.clear();
        model.run(3000, 3 * requests_per_s);
        model.is_stalled = false;
        model.run(1000, 0);
        assert_eq!(model.count_receipts(), model.results.len());
    }
}

#[test]
fn stall_after_an_outage_is_not_reported_as_a_lost_quorum() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Refusing(NO_QUORUM));
    model.run(5000, 1);
    model.modes.fill(Mode::Correct);
    model.results.clear();
    model.run(500, 1);
    model.is_stalled = true;
    // A paused node sends no pong, which would end its failure.
    model.modes[1..].fill(Mode::Paused);
    model.run(3200, 1);
    model.is_stalled = false;
    model.run(500, 0);
    assert_eq!(model.count_receipts(), 2);
}

#[test]
fn unreachable_nodes_are_no_lost_quorum_while_f_plus_1_others_hold_the_request() {
    let mut model = create_default_model();
    model.modes[..5].fill(Mode::Down);
    model.is_stalled = true;
    model.run(10_100, 1);
    assert!(
        matches!(model.results[..], [(_, Err(DispatchError::Timeout { .. }))]),
        "{:?}",
        model.results
    );
}

#[test]
fn failed_handshakes_are_no_lost_quorum_while_a_retry_is_in_its_last_round_trip() {
    for is_key_proved in [false, true] {
        let mut model = Model::with_node_count(DispatchConfig::default(), 4);
        model.modes.fill(Mode::Paused);
        model.run(2900, 1);
        let now = Duration::from_millis(2900);
        let is_retried = |node: &NodeId| {
            let health = model.dispatcher.router.health(*node);
            health.connection == ConnectionState::Connecting && health.outstanding_count > 0
        };
        let node = (0..4).map(NodeId).find(is_retried).unwrap();
        (model.dispatcher).handle_handshake_progress(node, is_key_proved, now);
        model.run(1000, 0);
        assert_eq!(
            model.results.is_empty(),
            is_key_proved,
            "{:?}",
            model.results
        );
        // A node that stops after it has proved its key only postpones the answer.
        model.run(6000, 0);
        assert!(matches!(
            model.results[..],
            [(_, Err(DispatchError::NoQuorum { .. }))]
        ));
    }
}

#[test]
fn handshake_with_a_round_trip_of_2_s_is_not_restarted() {
    let mut model = Model::with_node_count(DispatchConfig::default(), 4);
    model.modes.fill(Mode::Paused);
    model.run(2100, 1);
    assert!(model.dispatcher.router.get_failures(model.now).0.is_empty());
}

/// The first attempts time out unanswered, and the first answer to a retry arrives after 4.6 s.
#[test]
#[should_panic(expected = "a distant cluster was reported as unavailable")]
fn round_trip_beyond_the_connect_timeout_is_no_lost_quorum() {
    let mut model = Model::with_node_count(DispatchConfig::default(), 4);
    model.modes.fill(Mode::Paused);
    model.run(4600, 1);
    model.modes.fill(Mode::Correct);
    model.run(5000, 0);
    assert_eq!(
        model.count_receipts(),
        1,
        "a distant cluster was reported as unavailable"
    );
}

#[test]
fn timeout_between_receipts_is_not_reported_as_a_lost_quorum() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Down);
    model.modes[5] = Mode::Limited(5);
    model.run(12_000, 12_000);
    let results = model.results.iter();
    let errors: Vec<_> = results.filter_map(|(_, it)| it.as_ref().err()).collect();
    let is_no_quorum = |error: &&_| matches!(error, DispatchError::NoQuorum { .. });
    assert!(!errors.is_empty() && !errors.iter().any(is_no_quorum));
}

#[test]
fn expired_failure_does_not_limit_a_node_to_one_request() {
    let mut health = NodeHealth::new();
    health.record_failure(NodeFailure::Refused(NO_QUORUM), 1.0, Duration::ZERO);
    health.record_send(Duration::from_secs(1));
    assert!(!health.has_capacity(Duration::from_secs(9)));
    assert!(health.has_capacity(Duration::from_secs(10)));
}

#[test]
fn long_outage_reuses_its_connections() {
    for request_count in [12, 60, 6000] {
        let mut model = create_default_model();
        model.modes.fill(Mode::Refusing(NO_QUORUM));
        model.run(60_000, request_count);
        assert!(
            model.connect_count <= 12,
            "{request_count} requests: {}",
            model.connect_count
        );
        model.modes.fill(Mode::Correct);
        model.run(20_000, 20);
        assert!(model.count_connections() <= 6);
    }
}

#[test]
fn old_refusals_do_not_show_a_lost_quorum() {
    let (mut model, at) = (create_default_model(), Duration::from_secs);
    let router = &mut model.dispatcher.router;
    for node in (0..13).map(NodeId) {
        router.record_failure(node, NodeFailure::Refused(NO_QUORUM), at(10));
    }
    assert!(router.is_quorum_lost(at(1), at(12)));
    // The backlog of the outage overloads the nodes that the client asks.
    for node in (0..6).map(NodeId) {
        router.record_failure(node, NodeFailure::Refused(Refusal::Overloaded), at(13));
    }
    assert!(!router.is_quorum_lost(at(1), at(13)));
}

#[test]
fn client_that_lacks_cpu_blames_no_node() {
    for is_connected in [false, true] {
        let mut model = create_persistent_model();
        model.run(5000, 50 * u64::from(is_connected));
        model.run(1000, 0);
        model.results.clear();
        model.scheduling_delay = Duration::from_millis(1500);
        for second in 0..20 {
            model.run(1000, u64::from(second == 0));
            let now = Duration::from_secs(7 + second);
            let failures = model.dispatcher.router.get_failures(now);
            assert!(failures.0.is_empty(), "at {now:?}{failures}");
        }
        assert_eq!(model.count_receipts(), 1);
    }
}

#[test]
fn client_that_lacks_cpu_still_leaves_paused_nodes() {
    let mut model = create_default_model();
    model.run(5000, 50);
    model.scheduling_delay = Duration::from_millis(50);
    model.modes[..5].fill(Mode::Paused);
    model.run(10_000, 1);
    assert_eq!(model.count_receipts(), 51);
}

#[test]
fn unreachable_nodes_are_no_lost_quorum_while_a_working_node_holds_the_request() {
    let mut model = create_default_model();
    model.modes[1..].fill(Mode::Down);
    model.is_stalled = true;
    model.run(6000, 1);
    model.is_stalled = false;
    model.run(500, 0);
    assert_eq!(model.count_receipts(), 1, "{:?}", model.results);
}

#[test]
fn censoring_nodes_cannot_hide_a_lost_quorum() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Refusing(NO_QUORUM));
    model.modes[..4].fill(Mode::Censoring);
    model.run(5000, 1);
    assert_one_no_quorum_error(&model);
}

#[test]
fn far_side_of_a_partition_is_rarely_dialled_while_the_near_side_reports_it() {
    let mut model = create_persistent_model();
    model.modes.fill(Mode::Refusing(NO_QUORUM));
    model.modes[3..10].fill(Mode::Paused);
    model.run(10_000, 100);
    let connect_count = model.connect_count;
    model.run(30_000, 300);
    assert!(
        model.connect_count <= connect_count + 7,
        "a node was dialled twice"
    );
    model.modes.fill(Mode::Down);
    model.modes[3..10].fill(Mode::Correct);
    model.run(5000, 0);
    assert_eq!(model.count_receipts(), 400);
}

#[test]
fn connect_timeout_does_not_depend_on_the_resend_delay() {
    let mut model = Model::new(DispatchConfig {
        connect_timeout: Duration::from_millis(300),
        resend_delay: Duration::from_secs(5),
        ..DispatchConfig::default()
    });
    model.modes[0] = Mode::Paused;
    // Further requests must not postpone the timeout.
    model.run(500, 10);
    model.run(500, 0);
    assert_eq!(model.count_receipts(), 10);
}

fn assert_one_no_quorum_error(model: &Model) {
    let results = &model.results[..];
    let is_expected = matches!(results, [(_, Err(DispatchError::NoQuorum { .. }))]);
    assert!(is_expected, "expected one NoQuorum error, got {results:?}");
}

#[test]
fn slightly_late_timer_reports_paused_nodes_within_5_s() {
    for delay_ms in [20, 50, 100] {
        let mut model = create_default_model();
        model.run(5000, 50);
        model.run(500, 0);
        model.results.clear();
        model.scheduling_delay = Duration::from_millis(delay_ms);
        model.modes.fill(Mode::Refusing(NO_QUORUM));
        model.modes[..5].fill(Mode::Paused);
        model.run(5000, 1);
        assert_one_no_quorum_error(&model);
    }
}

#[test]
fn censoring_nodes_cannot_hide_crashed_nodes() {
    for (censor_count, down_count) in [(4, 5), (1, 9)] {
        let mut model = create_default_model();
        model.modes.fill(Mode::Refusing(NO_QUORUM));
        model.modes[..censor_count].fill(Mode::Censoring);
        model.modes[13 - down_count..].fill(Mode::Down);
        model.run(5000, 1);
        assert_one_no_quorum_error(&model);
    }
}

/// The client cannot tell this from a failure of its links to the other nodes, beside a slow cluster.
#[test]
#[should_panic(expected = "a hostile holder hides the outage")]
fn lost_quorum_is_reported_although_only_a_hostile_node_is_reachable() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Down);
    model.modes[0] = Mode::Censoring;
    model.run(5000, 1);
    assert_eq!(model.results.len(), 1, "a hostile holder hides the outage");
    assert_one_no_quorum_error(&model);
}

#[test]
fn unreachable_nodes_are_dialled_again_while_others_report_no_quorum() {
    for (reporter_count, limit_ms) in [(5, 2500), (6, 35_000)] {
        let mut model = create_persistent_model();
        model.modes.fill(Mode::Refusing(NO_QUORUM));
        model.modes[..13 - reporter_count].fill(Mode::Down);
        model.run(10_000, 100);
        model.modes[..13 - reporter_count].fill(Mode::Correct);
        model.run(limit_ms, 0);
        assert_eq!(model.count_receipts(), 100, "{reporter_count} reporters");
    }
}

/// A node closes a handshake that takes too long.
#[test]
fn connections_that_fail_while_the_client_lacks_cpu_are_no_lost_quorum() {
    for is_outage in [false, true] {
        let mut model = create_default_model();
        model.modes.fill(Mode::Down);
        if is_outage {
            model.modes[0] = Mode::Refusing(NO_QUORUM);
        }
        model.scheduling_delay = Duration::from_millis(300);
        model.run(5000, 1);
        if is_outage {
            assert_one_no_quorum_error(&model);
        } else {
            model.scheduling_delay = Duration::ZERO;
            model.modes.fill(Mode::Correct);
            model.run(3000, 0);
            assert_eq!(model.count_receipts(), 1, "{:?}", model.results);
        }
    }
}

#[test]
fn one_late_tick_does_not_hide_a_total_outage() {
    for mode in [Mode::Down, Mode::Paused] {
        for start_ms in (100..4500).step_by(200) {
            let mut model = create_default_model();
            model.modes.fill(mode.clone());
            model.run(start_ms, 1);
            model.scheduling_delay = Duration::from_millis(300);
            model.run(360, 0);
            model.scheduling_delay = Duration::ZERO;
            model.run(6000, 0);
            assert_one_no_quorum_error(&model);
            let wait = model.get_longest_wait();
            assert!(
                wait <= Duration::from_secs(5),
                "{mode:?}, start_ms {start_ms}: {wait:?}"
            );
        }
    }
}

#[test]
fn request_does_not_postpone_the_connect_timeout() {
    let mut health = NodeHealth::new();
    health.connection = ConnectionState::Connecting;
    health.record_send(Duration::from_secs(1));
    assert_eq!(health.silent_since, Duration::ZERO);
}

/// Timeouts under a sustained delay are inconclusive, so those nodes must time out once more.
#[test]
fn total_outage_is_reported_once_the_client_has_cpu_again() {
    for (delay_ms, limit_ms) in [(50, 5000), (300, 7500)] {
        for start_ms in (100..4500).step_by(400) {
            let mut model = create_default_model();
            model.run(5000, 10);
            model.results.clear();
            model.modes.fill(Mode::Paused);
            model.run(start_ms, 1);
            model.scheduling_delay = Duration::from_millis(delay_ms);
            model.run(1000, 0);
            model.scheduling_delay = Duration::ZERO;
            model.run(10_000, 0);
            assert_one_no_quorum_error(&model);
            let wait = model.get_longest_wait();
            assert!(
                wait <= Duration::from_millis(limit_ms),
                "delay_ms {delay_ms}, start_ms {start_ms}: {wait:?}"
            );
        }
    }
}

#[test]
fn lost_quorum_is_reported_within_5_s_although_further_nodes_fall_silent() {
    for seed in 0..500 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut model = create_default_model();
        model.run(5000, random.random_range(0..10));
        model.run(500, 0);
        model.results.clear();
        for request_count in [1, 0, 0] {
            model.modes.fill(Mode::Refusing(NO_QUORUM));
            model.modes[..random.random_range(5..=12)].fill(Mode::Paused);
            model.modes.shuffle(&mut random);
            model.run(random.random_range(500..3000), request_count);
        }
        model.run(10_000, 0);
        assert_one_no_quorum_error(&model);
        let wait = model.get_longest_wait();
        assert!(wait <= Duration::from_secs(5), "seed {seed}: {wait:?}");
    }
}
