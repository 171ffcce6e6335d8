//! A node process fetches a snapshot from its peers, and installs it without an operator.

use std::fs;

use rustix::process::Signal;

use crate::administration::commands::{CLUSTER, execute_command};
use crate::fixture::{Fixture, format_id, wait_until};
use crate::storage::lost_directories::start_nodes;
use crate::storage::retention::{
    get_oldest_height, send_payment, start_pruning_cluster, wait_until_pruned,
};

/// Its id has no date, so only the permanent log keeps it from being paid twice.
fn send_known_payment(fixture: &Fixture) -> serde_json::Value {
    let id = format_id(1);
    let command = format!("transfer send --to bank-3 --amount 7 --id {id} --timeout 60s");
    fixture.run_as_bank(1, &command).expect_json(0)
}

fn get_node_status(fixture: &Fixture, node: usize) -> serde_json::Value {
    fixture.get_status()["nodes"][node].clone()
}

fn stop_node(fixture: &Fixture, node: usize) {
    fixture.signal_node(node as u64, Signal::KILL);
    wait_until("the node is down", || {
        get_node_status(fixture, node)["role"] != "voting"
    });
}

/// Requires that node 3 votes and has executed a new block.
fn wait_until_joined(fixture: &Fixture) {
    let height = send_payment(fixture);
    wait_until("node 3 has joined", || {
        let status = get_node_status(fixture, 3);
        status["role"] == "voting" && status["block_height"].as_u64() >= Some(height)
    });
}

/// With node 0 down, every quorum needs node 3, which would halt on a wrong state.
fn check_quorum_with_node(fixture: &Fixture) {
    stop_node(fixture, 0);
    send_known_payment(fixture);
    assert_eq!(fixture.get_balance(3), "1000007.00");
    wait_until_joined(fixture);
}

#[test]
fn empty_node_joins_by_a_snapshot_and_then_regains_the_history() {
    let fixture = Fixture::start_cluster(4);
    send_known_payment(&fixture);
    let mut height = 0;
    while height < 100 {
        height = send_payment(&fixture);
    }
    stop_node(&fixture, 3);
    fs::remove_dir_all(fixture.get_path("node-3/data")).unwrap();
    let config = fixture.read_file("node-3/node.toml");
    fixture.write_file(
        "node-3/node.toml",
        &format!("snapshot_lag_mib = 1\n{config}"),
    );

    // The first process is killed as soon as it has a part of the snapshot, or has installed it.
    let process = start_nodes(&fixture, [3]);
    wait_until("node 3 has fetched a snapshot", || {
        let entries = fs::read_dir(fixture.get_path("node-3/data"))
            .into_iter()
            .flatten();
        let mut names = entries.flatten().map(|entry| entry.file_name());
        names.any(|name| name.to_string_lossy().contains("checkpoint"))
    });
    drop(process);
    let _process = start_nodes(&fixture, [3]);
    wait_until_joined(&fixture);
    (fixture.run(&format!("status --wait 60s --history {CLUSTER}"))).expect_code(0);
    assert_eq!(get_oldest_height(&fixture, 3), 1);
    let names = fs::read_dir(fixture.get_path("node-3/data"))
        .unwrap()
        .flatten();
    let segments = names.filter(|it| it.file_name().to_string_lossy().ends_with(".log"));
    assert!(
        segments.count() > 1,
        "the node has executed every block instead"
    );
    check_quorum_with_node(&fixture);
    (fixture.run(&format!("verify ledger node-3/data {CLUSTER}"))).expect_code(0);
}

#[test]
fn empty_node_regains_the_retained_history_after_all_nodes_have_pruned_block_1() {
    let fixture = start_pruning_cluster();
    let heights: Vec<_> = (0..20).map(|_| send_payment(&fixture)).collect();
    let action = format!("set-retention --prune-below-height {}", heights[10]);
    execute_command(&fixture, &action).expect_code(0);
    (0..3).for_each(|node| wait_until_pruned(&fixture, node, heights[5]));
    fixture.run("local stop --dir .").expect_code(0);
    fs::remove_dir_all(fixture.get_path("node-3/data")).unwrap();
    let _processes = start_nodes(&fixture, 0..4);
    wait_until_joined(&fixture);
    (fixture.run(&format!("status --wait 60s --history {CLUSTER}"))).expect_code(0);
    assert!((2..heights[15]).contains(&get_oldest_height(&fixture, 3)));
    (fixture.run(&format!("verify ledger node-3/data {CLUSTER}"))).expect_code(0);
}

#[test]
fn node_whose_peers_have_pruned_its_next_block_joins_with_its_journal() {
    let fixture = start_pruning_cluster();
    execute_command(&fixture, "set-retention --keep-log-mib 0").expect_code(0);
    wait_until_joined(&fixture);
    stop_node(&fixture, 3);
    let height = send_known_payment(&fixture)["height"].as_u64().unwrap();
    (0..3).for_each(|node| wait_until_pruned(&fixture, node, height));
    // The peers' memory would still hold the blocks.
    fixture.run("local stop --dir .").expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    wait_until_joined(&fixture);
    check_quorum_with_node(&fixture);
    assert!(
        fixture
            .read_file("node-3/node.log")
            .contains("installing the fetched snapshot")
    );
    check_absence_of_damage(&fixture);
    wait_until_pruned(&fixture, 3, height);
    wait_until("the gap in the log is gone", || {
        !(fixture.get_status()["problems"].to_string()).contains("incomplete_history")
    });
    check_absence_of_damage(&fixture);
}

/// Neither a snapshot nor its gap is damage.
fn check_absence_of_damage(fixture: &Fixture) {
    let log = fixture.read_file("node-3/node.log");
    assert!(!log.contains("damaged"), "{log}");
    let problems = fixture.get_status()["problems"].to_string();
    assert!(!problems.contains("damaged"), "{problems}");
}

/// The node keeps its blocks from before the snapshot, and no peer can fill the gap after them.
#[test]
fn node_with_a_permanent_gap_can_back_up_its_later_blocks() {
    let fixture = start_pruning_cluster();
    execute_command(&fixture, "set-retention --keep-log-mib 0").expect_code(0);
    wait_until_joined(&fixture);
    stop_node(&fixture, 3);
    let config = fixture.read_file("node-3/node.toml");
    let config = config.replace("prune = true\nlocal_log_mib = 0\n", "");
    fixture.write_file("node-3/node.toml", &config);
    let height = send_payment(&fixture);
    (0..3).for_each(|node| wait_until_pruned(&fixture, node, height));
    fixture.run("local stop --dir .").expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    wait_until_joined(&fixture);
    (fixture.run(&format!("backup create node-3/data backup {CLUSTER}"))).expect_code(0);
    wait_until("node 3 announces only the blocks after its gap", || {
        get_node_status(&fixture, 3)["oldest_block_height"].as_u64() > Some(height)
    });
    let verify = |path| fixture.run(&format!("verify ledger {path} {CLUSTER} --json"));
    let report = verify("node-3/data").expect_json(0);
    assert!(report["earlier_ranges"][0][1].as_u64().unwrap() < height);
    assert!(report["first_height"].as_u64() > Some(height));
    assert!(verify("backup").expect_json(0)["first_height"].as_u64() > Some(height));
    (fixture.run(&format!("backup restore backup restored {CLUSTER}"))).expect_code(0);
    check_absence_of_damage(&fixture);
    assert!((fixture.get_status()["problems"].to_string()).contains("incomplete_history"));
}
