//! The dispatcher against a model of the cluster. All times are virtual.

mod busy_banks;
mod busy_machine;
mod collusion;
mod model;
mod outages;
mod overload;
mod queries;
mod rate_limits;
mod retries;
mod send_window;
mod silence;
mod uploads;

use std::time::Duration;

use dimora_types::{NodeId, Refusal};

use self::model::{LATENCY, Mode, Model};
use crate::config::DispatchConfig;
use crate::dispatcher::Dispatcher;
use crate::error::{DispatchError, NodeFailure};
use crate::resend::RESEND_WINDOW;

const NO_QUORUM: Refusal = Refusal::NoQuorum {
    voting_node_count: 8,
    quorum: 9,
};

/// Returns a model whose client is connected to node 0, with all counters at zero.
fn create_model(config: DispatchConfig) -> Model {
    let mut model = Model::new(config);
    model.run(1000, 1);
    model.results.clear();
    (model.submit_count, model.connect_count) = (0, 0);
    model
}

fn create_default_model() -> Model {
    create_model(DispatchConfig::default())
}

/// Its requests wait in an overload until their timeout.
fn create_waiting_model() -> Model {
    create_model(DispatchConfig {
        overload_timeout: None,
        ..DispatchConfig::default()
    })
}

fn create_persistent_model() -> Model {
    let timeout = Duration::from_secs(60);
    create_model(DispatchConfig {
        timeout,
        unavailable_timeout: None,
        ..DispatchConfig::default()
    })
}

#[test]
fn healthy_cluster_gets_each_request_once_and_f_plus_1_standby_connections() {
    let mut model = create_default_model();
    model.run(5000, 500);
    model.run(500, 0);
    assert_eq!(
        (
            model.count_receipts(),
            model.submit_count,
            model.count_connections()
        ),
        (500, 500, 6)
    );
}

#[test]
fn idle_client_closes_its_connections_and_stops_its_timer() {
    let mut model = create_default_model();
    model.run(61_000, 0);
    assert_eq!(
        (model.count_connections(), model.dispatcher.poll_deadline()),
        (0, None)
    );
}

#[test]
fn stall_causes_a_constant_number_of_resends_and_no_move() {
    let mut model = create_default_model();
    model.run(3000, 0);
    model.connect_count = 0;
    model.is_stalled = true;
    model.run(3000, 3000);
    assert_eq!(model.submit_count, 3000 + RESEND_WINDOW * 4);
    assert_eq!(model.connect_count, 0);
    model.is_stalled = false;
    model.run(4000, 0);
    assert_eq!(
        (model.count_receipts(), model.count_connections()),
        (3000, 6)
    );
    assert_eq!(model.dispatcher.get_statistics().move_count, 0);
}

#[test]
fn faulty_entry_nodes_delay_a_bank_at_most_1500_ms_and_are_left() {
    let delaying = Mode::Delaying(Duration::from_secs(2));
    for mode in [
        Mode::Censoring,
        Mode::Paused,
        Mode::WithholdingReceipts,
        delaying,
    ] {
        for (faulty_count, request_count) in [(1, 3), (1, 1500), (4, 3), (4, 1500)] {
            let mut model = create_default_model();
            model.modes[..faulty_count].fill(mode.clone());
            model.run(3000, request_count);
            model.run(2000, 0);
            let case = format!("{faulty_count} x {mode:?}, {request_count} requests");
            assert_eq!(model.count_receipts() as u64, request_count, "{case}");
            let wait = model.get_longest_wait();
            assert!(wait <= Duration::from_millis(1500), "{case}: {wait:?}");

            model.results.clear();
            model.run(2000, 2);
            assert_eq!(model.get_longest_wait(), LATENCY, "{case}");
            let statistics = model.dispatcher.get_statistics();
            assert!(
                statistics.slow_nodes.iter().any(|it| it.node == NodeId(0)),
                "{case}"
            );
            assert!(
                statistics
                    .slow_nodes
                    .iter()
                    .all(|it| it.node.index() < faulty_count)
            );
        }
    }
}

#[test]
fn new_requests_avoid_an_overdue_entry_node_unless_it_is_configured() {
    let count_late_requests = |entry_node| {
        let config = DispatchConfig {
            entry_node,
            ..DispatchConfig::default()
        };
        let mut model = create_model(config);
        model.run(3000, 9);
        model.run(500, 0);
        model.results.clear();
        // Nodes 0 and 4 share a region.
        model.dispatcher.router.promote(NodeId(4));
        model.modes[4] = Mode::Censoring;
        model.run(2000, 2000);
        model.run(1000, 0);
        assert_eq!(model.count_receipts(), 2000);
        let waits = model.results.iter().map(|(wait, _)| *wait);
        waits.filter(|wait| *wait > LATENCY).count()
    };
    // At one request per millisecond, the first resend is at 300 ms and its receipt at 500 ms.
    assert!(count_late_requests(None) <= 350);
    assert!(count_late_requests(Some(NodeId(4))) >= 500);
}

#[test]
fn entry_node_that_orders_only_the_samples_is_left() {
    for (entry_node, limit_ms) in [(None, 1500), (Some(NodeId(0)), 2500)] {
        let mut model = create_model(DispatchConfig {
            entry_node,
            ..DispatchConfig::default()
        });
        model.run(3000, 9);
        model.dispatcher.router.promote(NodeId(4));
        model.dispatcher.router.promote(NodeId(0));
        model.modes[0] = Mode::OrderingSamples;
        model.run(3000, 1500);
        model.run(2000, 0);
        assert_eq!(model.count_receipts(), 1509);
        let wait = model.get_longest_wait();
        assert!(wait <= Duration::from_millis(limit_ms), "{wait:?}");
    }
}

#[test]
fn entry_node_that_fails_just_before_each_resend_is_left() {
    let mut model = create_default_model();
    model.modes[0] = Mode::DisconnectingLate;
    model.run(6000, 60);
    model.results.clear();
    model.run(6000, 60);
    assert_eq!(model.get_longest_wait(), LATENCY);
}

#[test]
fn probe_finds_an_entry_node_that_stays_under_the_resend_delay() {
    let mut model = create_default_model();
    model.modes[0] = Mode::Delaying(Duration::from_millis(250));
    model.run(32_000, 64);
    let statistics = model.dispatcher.get_statistics();
    assert_eq!(
        (statistics.entry_node, statistics.resend_count),
        (NodeId(1), 0)
    );
    assert_eq!(statistics.slow_nodes[0].node, NodeId(0));
}

#[test]
fn bank_that_has_moved_far_away_returns_to_a_near_node_within_seconds() {
    let mut model = create_default_model();
    model.modes.fill(Mode::Delaying(Duration::from_millis(40)));
    model.modes[..2].fill(Mode::Delaying(Duration::from_secs(2)));
    model.run(1500, 150);
    assert!(model.dispatcher.get_statistics().entry_node > NodeId(1));
    model.modes[1] = Mode::Correct;
    model.run(2500, 250);
    assert_eq!(model.dispatcher.get_statistics().entry_node, NodeId(1));
}

#[test]
fn probes_do_not_move_a_bank_between_equal_nodes() {
    let mut model = create_default_model();
    model.run(300_000, 300);
    assert!(model.connect_count >= 10);
    assert_eq!(model.dispatcher.get_statistics().move_count, 0);
}

#[test]
fn client_skips_dead_nodes_and_returns_when_they_recover() {
    let mut model = create_default_model();
    model.modes[..4].fill(Mode::Down);
    model.run(5000, 100);
    assert!(model.get_longest_wait() < Duration::from_millis(600));
    model.modes.fill(Mode::Correct);
    model.run(5000, 100);
    model.run(500, 0);
    assert_eq!(model.count_receipts(), 200);
    assert_eq!(model.dispatcher.get_statistics().entry_node, NodeId(0));
}

#[test]
fn overload_of_every_node_makes_the_client_back_off() {
    let mut model = create_waiting_model();
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    // Until a node has refused, it gets the backlog, so each request fails over up to f+1 times.
    model.run(2000, 2000);
    assert!(model.submit_count <= 6 * 2000, "{}", model.submit_count);
    model.submit_count = 0;
    model.run(7000, 7000);
    assert!(model.submit_count < 100, "{}", model.submit_count);
    assert!(model.count_connections() <= 6);
    model.run(11_000, 0);
    let overloads = model.results.iter().filter(|(_, result)| {
        matches!(result, Err(DispatchError::Timeout { failures, .. }) if failures.is_overload())
    });
    assert_eq!((overloads.count(), model.results.len()), (9000, 9000));
}

#[test]
fn request_that_waited_in_the_client_is_not_resent() {
    let mut model = create_waiting_model();
    model.run(3000, 9);
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(2000, 3);
    model.modes.fill(Mode::Correct);
    model.submit_count = 0;
    let parked_count = model.dispatcher.parked.len();
    assert!(parked_count > 0);
    model.run(3000, 0);
    assert_eq!(
        (model.count_receipts(), model.submit_count),
        (12, parked_count)
    );
}

#[test]
fn slow_cluster_changes_the_entry_node_without_moving_its_requests() {
    let mut model = create_default_model();
    model.run(3000, 9);
    model.modes.fill(Mode::Delaying(Duration::from_secs(2)));
    model.modes[0] = Mode::Delaying(Duration::from_secs(3));
    model.run(100, 1000);
    model.run(5000, 0);
    assert_eq!(model.count_receipts(), 1009);
    let statistics = model.dispatcher.get_statistics();
    assert_eq!(statistics.move_count, 1);
    // Only samples are resent, and not the 1,000 requests.
    assert!(statistics.resend_count < 100, "{statistics:?}");
}

/// A correct node's queue could explain the first samples, but it would then order some of the other requests.
#[test]
fn censoring_entry_node_in_a_slow_cluster_delays_a_bank_at_most_4200_ms() {
    let mut model = create_default_model();
    model.run(3000, 9);
    model.latency = Duration::from_millis(1500);
    model.modes[0] = Mode::Censoring;
    model.run(6000, 1200);
    model.run(11_000, 0);
    assert_eq!(model.count_receipts(), 1209);
    let wait = model.get_longest_wait();
    assert!(
        wait <= Duration::from_millis(4200),
        "a censor in a slow cluster delays a bank by {wait:?}"
    );
}

#[test]
fn f_hostile_nodes_and_one_overloaded_node_cannot_exclude_a_bank() {
    let mut model = create_default_model();
    model.modes[..5].fill(Mode::Refusing(Refusal::Overloaded));
    model.run(3000, 30);
    model.run(2000, 0);
    assert_eq!(model.count_receipts(), 30);
}

#[test]
fn refusal_is_final_only_from_f_plus_1_nodes() {
    for (refuser_count, receipt_count) in [(4, 1), (5, 0)] {
        let mut model = create_default_model();
        model.modes[..refuser_count].fill(Mode::Refusing(Refusal::InvalidSignature));
        model.modes[5..].fill(Mode::Delaying(LATENCY));
        model.run(3000, 1);
        assert_eq!(
            (model.results.len(), model.count_receipts()),
            (1, receipt_count)
        );
        if let Err(error) = &model.results[0].1 {
            assert!(
                matches!(error, DispatchError::Refused(Refusal::InvalidSignature)),
                "{error:?}"
            );
        }
    }
}

#[test]
fn unanswered_request_times_out() {
    let mut model = create_default_model();
    model.is_stalled = true;
    model.run(10_100, 1);
    assert!(matches!(
        model.results[..],
        [(_, Err(DispatchError::Timeout { .. }))]
    ));
}

#[test]
fn repeated_submission_is_sent_once_and_answered_twice() {
    let mut model = create_default_model();
    let request = model.create_request();
    model.submit(request.clone());
    model.submit(request);
    model.run(500, 0);
    assert_eq!((model.submit_count, model.count_receipts()), (1, 2));
}

#[test]
fn requests_over_the_limit_fail_at_once() {
    let mut model = create_model(DispatchConfig {
        max_pending_count: 2,
        ..DispatchConfig::default()
    });
    model.run(10, 3);
    assert!(matches!(
        model.results[..],
        [(_, Err(DispatchError::TooManyPending { limit: 2 }))]
    ));
}

/// Offers 1,000 requests/s to nodes that hold `limit` each, and answer after `latency`.
fn check_backlog_wastes_no_capacity(limit: usize, latency: Duration, min_percent: usize) {
    let mut model = create_default_model();
    model.modes.fill(Mode::Limited(limit));
    model.latency = latency;
    model.run(40_000, 40_000);
    model.run(11_000, 0);
    let (receipt_count, execution_count) = (model.count_receipts(), model.count_executions());
    assert!(
        (2000..30_000).contains(&execution_count),
        "{execution_count}"
    );
    assert!(
        receipt_count * 100 >= execution_count * min_percent,
        "{receipt_count} of {execution_count}"
    );
}

#[test]
fn backlog_beyond_the_timeout_wastes_no_capacity() {
    check_backlog_wastes_no_capacity(5, LATENCY, 95);
}

#[test]
fn backlog_beyond_the_timeout_wastes_no_capacity_of_a_slow_cluster() {
    check_backlog_wastes_no_capacity(100, Duration::from_secs(4), 90);
}

/// Returns the requests that a client with a backlog sends within 2 s of `reopen_node`, while all nodes refuse.
fn count_submits_to_overloaded_nodes(reopen_node: fn(&mut Dispatcher, Duration)) -> usize {
    let mut model = create_waiting_model();
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(4000, 4000);
    model.submit_count = 0;
    reopen_node(&mut model.dispatcher, Duration::from_secs(4));
    model.run(2000, 0);
    model.submit_count
}

#[test]
fn pong_or_new_connection_sends_no_backlog_to_an_overloaded_node() {
    let pong_count =
        count_submits_to_overloaded_nodes(|it, now| it.handle_pong(NodeId(0), None, now));
    let connection_count = count_submits_to_overloaded_nodes(|it, now| {
        it.handle_disconnected(NodeId(0), NodeFailure::Unreachable("silent".into()), now);
        it.router.connect(NodeId(0), now);
    });
    assert!(
        pong_count.max(connection_count) < 100,
        "{pong_count}, {connection_count}"
    );
}
