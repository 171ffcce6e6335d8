//! The dispatcher against a model of the cluster. All times are virtual.

mod collusion;
mod model;
mod node;
mod outages;
mod overload;

use std::time::Duration;

use dimora_types::{NodeId, Refusal};

use self::model::Model;
use self::node::{LATENCY, Mode};
use crate::config::DispatchConfig;
use crate::error::ClientError;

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
        (model.count_connections(), model.dispatcher.get_deadline()),
        (0, None)
    );
}

#[test]
fn faulty_entry_nodes_delay_a_bank_at_most_1200_ms_and_are_left() {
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
            assert!(wait <= Duration::from_millis(1200), "{case}: {wait:?}");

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
fn entry_node_that_fails_just_before_each_resend_is_left() {
    let mut model = create_default_model();
    model.modes[0] = Mode::DisconnectingLate;
    model.run(6000, 60);
    model.results.clear();
    model.run(6000, 60);
    assert_eq!(model.get_longest_wait(), LATENCY);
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
fn request_that_waited_in_the_client_is_not_resent() {
    let mut model = create_model(DispatchConfig {
        overload_timeout: None,
        ..DispatchConfig::default()
    });
    model.run(3000, 9);
    model.modes.fill(Mode::Refusing(Refusal::Overloaded));
    model.run(2000, 3);
    model.modes.fill(Mode::Correct);
    model.submit_count = 0;
    let queued_count = model.dispatcher.table.queued().len();
    assert!(queued_count > 0);
    model.run(3000, 0);
    assert_eq!(
        (model.count_receipts(), model.submit_count),
        (12, queued_count)
    );
}

#[test]
fn nodes_that_refuse_old_ids_are_passed_without_a_report() {
    let mut model = create_default_model();
    model.modes[..4].fill(Mode::Refusing(Refusal::TooManyOldIds));
    model.run(3000, 30);
    model.run(1000, 0);
    assert_eq!(model.count_receipts(), 30);
    model.results.clear();
    model.run(2000, 2);
    assert_eq!(model.get_longest_wait(), LATENCY);
    assert!(model.dispatcher.get_statistics().slow_nodes.is_empty());
    assert!(ClientError::Refused(Refusal::TooManyOldIds).is_retryable());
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
                matches!(error, ClientError::Refused(Refusal::InvalidSignature)),
                "{error}"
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
        [(_, Err(ClientError::Timeout { .. }))]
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
        [(_, Err(ClientError::TooManyPending { limit: 2 }))]
    ));
}

#[test]
fn stall_causes_no_resend_no_handshake_and_no_move() {
    let mut model = create_default_model();
    model.run(3000, 0);
    model.connect_count = 0;
    model.is_stalled = true;
    // Before a request is late, the client opens the two links that 1,000 requests/s always get.
    model.run(350, 350);
    assert_eq!(std::mem::take(&mut model.connect_count), 2);
    // From then on it opens none, although the rate rises.
    model.run(2400, 1900);
    model.run(250, 750);
    assert_eq!((model.submit_count, model.connect_count), (3000, 0));
    model.is_stalled = false;
    model.run(4000, 0);
    assert_eq!(
        (
            model.count_receipts(),
            model.submit_count,
            model.count_connections()
        ),
        (3000, 3000, 6)
    );
    assert!(
        model.lookup_count <= 6 * 3000 / 175,
        "{}",
        model.lookup_count
    );
    assert_eq!(model.dispatcher.get_statistics().move_count, 0);
}

#[test]
fn slow_cluster_with_a_slower_entry_node_causes_no_resend() {
    let mut model = create_default_model();
    model.run(3000, 9);
    model.modes.fill(Mode::Delaying(Duration::from_secs(2)));
    model.modes[0] = Mode::Delaying(Duration::from_secs(3));
    model.run(100, 1000);
    model.run(5000, 0);
    assert_eq!(model.count_receipts(), 1009);
    let statistics = model.dispatcher.get_statistics();
    assert_ne!(statistics.entry_node, NodeId(0));
    assert_eq!(statistics.resend_count, 0);
}

#[test]
fn new_requests_avoid_an_overdue_entry_node_unless_it_is_configured() {
    let count_late_requests = |entry_node| {
        let config = DispatchConfig {
            entry_node,
            ..DispatchConfig::default()
        };
        // Nodes 0 and 4 share a region.
        let mut model = Model::with_ranking(config, &[NodeId(4)]);
        model.run(3000, 9);
        model.run(500, 0);
        model.results.clear();
        model.modes[4] = Mode::Censoring;
        model.run(2000, 2000);
        model.run(1000, 0);
        assert_eq!(model.count_receipts(), 2000);
        let waits = model.results.iter().map(|(wait, _)| *wait);
        waits.filter(|wait| *wait > LATENCY).count()
    };
    // At one request per millisecond, the first lookup is at 350 ms and its answer at 440 ms.
    let late_counts = [None, Some(NodeId(4))].map(count_late_requests);
    assert!(
        late_counts[0] <= 350 && late_counts[1] >= 440,
        "{late_counts:?}"
    );
}

#[test]
fn entry_node_that_stays_under_the_resend_delay_is_reported() {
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
fn node_that_answers_probes_regains_its_rank_only_once() {
    let mut model = create_default_model();
    let entry_nodes = [(); 2].map(|()| {
        model.modes[0] = Mode::Censoring;
        model.run(2000, 200);
        model.modes[0] = Mode::Correct;
        model.run(3000, 300);
        model.dispatcher.get_statistics().entry_node
    });
    assert!(
        entry_nodes[0] == NodeId(0) && entry_nodes[1] != NodeId(0),
        "{entry_nodes:?}"
    );
}

#[test]
fn slow_cluster_causes_no_resend_and_soon_no_lookup() {
    let mut model = create_default_model();
    model.run(3000, 0);
    model.modes.fill(Mode::Delaying(Duration::from_millis(700)));
    model.run(8000, 800);
    model.lookup_count = 0;
    model.run(30_000, 3000);
    model.run(1000, 0);
    assert_eq!(
        (
            model.count_receipts(),
            model.submit_count,
            model.lookup_count
        ),
        (3800, 3800, 0)
    );
}

#[test]
fn bank_avoids_a_node_with_late_receipts_and_returns_to_it_later() {
    let mut model = create_default_model();
    model.modes[0] = Mode::Delaying(Duration::from_millis(250));
    model.run(5000, 10);
    let statistics = model.dispatcher.get_statistics();
    assert_eq!(
        (statistics.entry_node, statistics.resend_count),
        (NodeId(1), 0)
    );
    model.modes[0] = Mode::Correct;
    model.run(7000, 10);
    assert_eq!(model.dispatcher.get_statistics().entry_node, NodeId(0));
}

#[test]
fn busy_bank_opens_one_more_connection_per_400_requests_per_s() {
    let mut model = create_default_model();
    let count_links = |model: &Model| {
        model
            .connections
            .keys()
            .filter(|it| it.node == NodeId(0))
            .count()
    };
    model.run(4000, 4 * 3500);
    assert_eq!(count_links(&model), 9);
    model.run(5000, 50);
    model.run(500, 0);
    assert_eq!((count_links(&model), model.count_receipts()), (1, 14_050));
}

#[test]
fn entry_node_that_orders_only_resends_is_left() {
    for (entry_node, limit_ms) in [(None, 1500), (Some(NodeId(0)), 2500)] {
        let mut model = Model::with_ranking(
            DispatchConfig {
                entry_node,
                ..DispatchConfig::default()
            },
            &[NodeId(0), NodeId(4)],
        );
        model.run(3000, 9);
        model.modes[0] = Mode::OrderingResends;
        model.run(3000, 1500);
        model.run(2000, 0);
        assert_eq!(model.count_receipts(), 1509);
        let wait = model.get_longest_wait();
        assert!(wait <= Duration::from_millis(limit_ms), "{wait:?}");
    }
}

#[test]
fn bank_does_not_move_between_equal_nodes() {
    let mut model = create_default_model();
    model.run(300_000, 300);
    assert_eq!(model.dispatcher.get_statistics().move_count, 0);
}

#[test]
fn backlog_wastes_no_capacity_with_the_default_config() {
    let mut model = create_default_model();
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
