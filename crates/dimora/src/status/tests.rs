//! Reports from the answers of 13 nodes.

use dimora_client::NodeFailure;
use dimora_ledger::testing::TestCluster;
use dimora_types::{
    BankDelay, BankId, Height, NodeId, NodeStatus, Problem, ReplicaStatus, Role, ServiceStatus,
    Timestamp, TransferRates, View, WatchdogStatus,
};

use super::claims::LedgerState;
use super::report::{StatusReport, count_connected_voters};

fn create_status(view: u64, time_ms: u64, delayed_bank: u32) -> ReplicaStatus {
    let delay = BankDelay {
        bank: BankId(delayed_bank),
        delay_ms: 300,
    };
    let service = ServiceStatus {
        version: "1.2.3".parse().unwrap(),
        rates: Some(TransferRates {
            settled_per_s: time_ms,
            ..TransferRates::default()
        }),
        refused_per_s: 0,
        max_wait_ms: 200,
        last_block_age_ms: 10,
        oldest_block_height: 1,
        backup_age_s: None,
    };
    let node = NodeStatus {
        role: Some(Role::Voting),
        block_height: time_ms / 10,
        lane_bytes: 0,
        invalid_message_count: 0,
        service: Some(service),
    };
    ReplicaStatus {
        node: NodeId(0),
        role: Role::Voting,
        view: View(view),
        master_primary: NodeId(0),
        block_height: time_ms / 10,
        ledger_time: Timestamp(time_ms),
        voting_node_count: 13,
        quorum: 9,
        recovering_lanes: Default::default(),
        agreed_height: 0,
        are_keys_confirmed: true,
        certification_baseline_ms: 0,
        certification_delay_ms: 0,
        instances: Vec::new(),
        nodes: vec![node; 13],
        is_measuring: true,
        problems: Vec::new(),
        watchdog: WatchdogStatus {
            worst_banks: vec![delay; 5],
            ..WatchdogStatus::default()
        },
    }
}

/// The first `reached_count` nodes answer, each after `alter` has seen its index and status.
fn build_report(reached_count: usize, alter: impl Fn(usize, &mut ReplicaStatus)) -> StatusReport {
    let build_answer = |index| {
        let mut status = create_status(2, 60_000, 1);
        alter(index, &mut status);
        let failure = NodeFailure::Unreachable("timeout".to_owned());
        (index < reached_count).then_some(status).ok_or(failure)
    };
    let answers: Vec<_> = (0..13).map(build_answer).collect();
    StatusReport::new(&TestCluster::new(13, 2).file, &answers)
}

fn get_service(status: &mut ReplicaStatus) -> &mut ServiceStatus {
    status.nodes[0].service.as_mut().unwrap()
}

#[test]
fn f_hostile_nodes_invent_no_figure() {
    // Node 12 is behind, so it is no margin. Nor is a node that claims to be.
    for (lie, margin) in [(0, 0), (u64::MAX, 3)] {
        let report = build_report(13, |index, status| match index {
            0..4 => {
                *status = create_status(lie, lie, 2);
                get_service(status).last_block_age_ms = lie;
            }
            12 => *status = create_status(2, 50_000, 1),
            _ => {}
        });
        assert_eq!(
            (report.view, report.master_primary),
            (Some(View(2)), Some(NodeId(2)))
        );
        assert_eq!(
            (report.block_height, report.quorum_margin),
            (Some(6000), margin)
        );
        assert_eq!(
            (report.state, report.rates.unwrap().settled_per_s),
            (LedgerState::Flowing, 60_000)
        );
        let banks: Vec<_> = report.worst_banks.iter().map(|it| &it.bank).collect();
        assert_eq!(banks, ["bank-1"]);
        assert!(report.nodes[12].is_behind && !report.nodes[11].is_behind);
    }
}

/// The first `pruning_count` nodes have pruned up to block 900. The last `joined_count` report a lack of history,
/// and start at `joined_height`. The others start at `oldest_height`.
fn build_backfill_report(
    (pruning_count, joined_count): (usize, usize),
    (oldest_height, joined_height): (Height, Height),
) -> StatusReport {
    build_report(13, |index, status| {
        get_service(status).version = "0.3.0".parse().unwrap();
        get_service(status).oldest_block_height = if index >= 13 - joined_count {
            status.problems.push(Problem::IncompleteHistory);
            joined_height
        } else if index < pruning_count {
            900
        } else {
            oldest_height
        };
    })
}

#[test]
fn history_is_at_risk_while_nodes_of_release_0_3_fetch_blocks() {
    for (counts, heights, expected) in [
        ((0, 4), (1, 2), (4, true)),
        ((0, 5), (1, 2), (5, true)),
        ((4, 1), (1, 2), (1, true)),
        ((0, 5), (50, 52), (5, true)),
        ((0, 5), (50, 51), (0, false)),
        ((0, 5), (1, 1), (0, false)),
        ((8, 0), (1, 1), (0, false)),
    ] {
        let report = build_backfill_report(counts, heights);
        let (node_count, is_at_risk) = (
            report.backfill.backfilling_nodes.len(),
            report.backfill.is_history_at_risk,
        );
        assert_eq!(
            (node_count, is_at_risk),
            expected,
            "{counts:?}, {heights:?}"
        );
        assert_eq!(
            report.to_string().contains("empty no other disk"),
            is_at_risk
        );
    }
}

#[test]
fn later_release_that_lacks_blocks_counts_only_if_it_reports_a_refill() {
    let report = build_report(13, |index, status| {
        get_service(status).oldest_block_height = if index == 0 { 50 } else { 1 };
        (status.problems).extend((index == 0).then_some(Problem::IncompleteHistory));
    });
    assert!(!report.backfill.is_history_at_risk);
}

/// Every node names the same nodes, and a hostile one names all others.
#[test]
fn node_that_refills_its_history_counts_as_failed_although_it_holds_every_block() {
    for (refilling_count, expected_margin) in [(0, 4), (1, 3), (4, 0), (8, 0)] {
        let report = build_report(13, |index, status| {
            let named_count = if index == 12 { 12 } else { refilling_count };
            let nodes = (0..named_count).map(NodeId);
            (status.problems).extend(nodes.map(|node| Problem::RefillingHistory { node }));
        });
        assert_eq!(
            (report.has_quorum, report.quorum_margin),
            (true, expected_margin)
        );
        assert_eq!(report.problems.len(), usize::from(refilling_count));
        assert_eq!(report.backfill.is_history_at_risk, refilling_count > 0);
        let text = report.to_string();
        assert!(
            text.contains(&format!("{expected_margin} more may fail")),
            "{text}"
        );
        assert_eq!(text.contains("empty no other disk"), refilling_count > 0);
    }
}

#[test]
fn nodes_that_answer_but_do_not_reach_each_other_are_no_quorum() {
    let report = build_report(13, |_, status| status.voting_node_count = 7);
    assert_eq!((report.has_quorum, report.quorum_margin), (false, -2));
    assert_eq!(report.state, LedgerState::NoQuorum);
}

#[test]
fn lack_of_connectivity_is_not_reported_as_a_stall() {
    for (reached_count, expected) in [
        (0, LedgerState::Unknown),
        (4, LedgerState::Unknown),
        (5, LedgerState::Flowing),
    ] {
        let report = build_report(reached_count, |_, _| {});
        assert_eq!(report.state, expected);
        assert!(
            !report.to_string().contains("stalled") && !report.is_complete(),
            "{report}"
        );
    }
    let report = build_report(5, |_, status| status.voting_node_count = 5);
    assert_eq!(report.state, LedgerState::NoQuorum);
}

#[test]
fn f_hostile_nodes_cannot_hide_a_stall() {
    let report = build_report(13, |index, status| {
        get_service(status).last_block_age_ms = if index < 4 { 0 } else { 25_000 };
    });
    assert_eq!(
        (report.state, report.is_complete()),
        (LedgerState::Stalled, false)
    );
}

#[test]
fn refusals_or_a_long_wait_at_one_node_are_a_delay() {
    for (refused_per_s, max_wait_ms) in [(40, 200), (0, 60_000)] {
        let report = build_report(13, |index, status| {
            let service = get_service(status);
            if index == 6 {
                (service.refused_per_s, service.max_wait_ms) = (refused_per_s, max_wait_ms);
            }
        });
        assert_eq!(report.state, LedgerState::Delayed);
        let expected = format!(
            "node 6: admitted requests wait up to {max_wait_ms} ms, and {refused_per_s} requests/s"
        );
        assert!(report.to_string().contains(&expected), "{report}");
    }
}

#[test]
fn node_without_a_ledger_time_is_behind_by_blocks_only() {
    let report = build_report(13, |index, status| {
        if index == 3 {
            (status.block_height, status.ledger_time) = (1000, Timestamp(0));
        }
    });
    assert_eq!(
        (report.nodes[3].is_behind, report.nodes[3].behind_ms),
        (true, None)
    );
    assert!(
        report.to_string().contains("block 1000, 5000 behind"),
        "{report}"
    );
}

#[test]
fn problem_that_several_nodes_report_is_listed_once() {
    let report = build_report(3, |index, status| {
        let (node, offset_ms) = (NodeId(7), 9000 + index as i64);
        status
            .problems
            .push(Problem::WrongClock { node, offset_ms });
    });
    assert_eq!(report.problems.len(), 1);
    assert_eq!(report.problems[0].reporters, [0, 1, 2].map(NodeId));
    assert!(
        report.to_string().contains("the clock of node 7"),
        "{report}"
    );
}

#[test]
fn text_gives_the_holders_of_the_oldest_blocks_and_the_newest_backup() {
    let report = build_report(13, |index, status| {
        if index == 3 {
            status.role = Role::Recovering;
        }
        let service = get_service(status);
        service.oldest_block_height = if index < 4 { 1 } else { 900 };
        service.backup_age_s = (index > 10).then_some(index as u64 * 3600);
    });
    let text = report.to_string();
    assert!(
        text.contains("3 of the voting nodes hold the blocks from 1\n"),
        "{text}"
    );
    assert!(
        text.contains("on 2 of them, the newest 11.0 h old"),
        "{text}"
    );
}

#[test]
fn state_names_the_way_out_only_if_more_than_f_nodes_are_recovering() {
    for (recovering_count, expected) in
        [(4, "8 nodes are voting"), (5, "check their data_directory")]
    {
        let report = build_report(12, |index, status| {
            status.voting_node_count = 12 - recovering_count as u32;
            status.nodes[12].role = None;
            for node in &mut status.nodes[..recovering_count] {
                node.role = Some(Role::Recovering);
            }
            if index < recovering_count {
                status.role = Role::Recovering;
            }
        });
        let state = report.describe_state();
        assert!(state.contains(expected), "{state}");
    }
}

#[test]
fn broken_link_between_two_voters_costs_margin() {
    let report = build_report(10, |index, status| {
        status.nodes[10..].iter_mut().for_each(|it| it.role = None);
        status.voting_node_count = 10;
        if index < 2 {
            (status.nodes[1 - index].role, status.voting_node_count) = (None, 9);
        }
    });
    assert_eq!(
        (report.state, report.quorum_margin),
        (LedgerState::Flowing, 0)
    );
    assert!(
        report.to_string().contains("does not hear node 1"),
        "{report}"
    );
    // Without node 0 the others are a quorum, and without node 9 they are not.
    let count_without =
        |node| count_connected_voters(report.nodes.iter().filter(|it| it.node.0 != node));
    assert_eq!([0, 9].map(count_without), [9, 8]);
}
