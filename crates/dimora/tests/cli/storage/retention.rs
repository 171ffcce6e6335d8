//! A node deletes only the blocks that the operators' retention rule releases.

use serde_json::Value;

use crate::administration::commands::{CLUSTER, execute_command};
use crate::fixture::{Fixture, wait_until};

/// Asks for the deletion of every block before the checkpoint, in segments of a few blocks.
const PRUNING_TABLE: &str = "\n[storage]\nprune = true\nlocal_log_mib = 0\nsegment_kib = 4\ncheckpoint_operation_count = 2\n";

pub fn start_pruning_cluster() -> Fixture {
    start_cluster_with_pruning_nodes(4)
}

/// Only the first `pruning_node_count` of its 4 nodes prune.
pub fn start_cluster_with_pruning_nodes(pruning_node_count: u8) -> Fixture {
    let fixture = Fixture::start_cluster(4);
    fixture.run("local stop --dir .").expect_code(0);
    for node in 0..pruning_node_count {
        let name = format!("node-{node}/node.toml");
        fixture.write_file(&name, &(fixture.read_file(&name) + PRUNING_TABLE));
    }
    fixture.run("local start --dir .").expect_code(0);
    fixture
}

/// Returns the height of the payment's block.
pub fn send_payment(fixture: &Fixture) -> u64 {
    let run = fixture.run_as_bank(1, "transfer send --to bank-2 --amount 1 --timeout 60s");
    run.expect_json(0)["height"].as_u64().unwrap()
}

/// Returns the first height of the node's oldest segment.
pub fn get_oldest_height(fixture: &Fixture, node: u8) -> u64 {
    let directory = fixture.get_path(&format!("node-{node}/data"));
    let names = (directory.read_dir().unwrap()).map(|entry| entry.unwrap().file_name());
    let heights = names.filter_map(|name| {
        let name = name.to_str()?.strip_prefix("segment-")?;
        name.strip_suffix(".log")?.parse().ok()
    });
    heights.min().unwrap()
}

pub fn wait_until_pruned(fixture: &Fixture, node: u8, height: u64) {
    wait_until(&format!("node {node} has deleted block {height}"), || {
        send_payment(fixture);
        get_oldest_height(fixture, node) > height
    });
}

fn count_pruning_problems(fixture: &Fixture) -> usize {
    let status = fixture.get_status();
    let problems = status["problems"].as_array().unwrap().iter();
    let is_pruning_problem = |problem: &&Value| problem["kind"] == "pruning_not_permitted";
    let count_reporters = |problem: &Value| problem["reporters"].as_array().unwrap().len();
    (problems.filter(is_pruning_problem).map(count_reporters)).sum()
}

#[test]
fn only_the_named_node_prunes_until_the_operators_release_blocks_for_all() {
    let fixture = start_pruning_cluster();
    let heights: Vec<_> = (0..20).map(|_| send_payment(&fixture)).collect();
    let released_height = heights[15];
    wait_until("all nodes report the missing rule", || {
        count_pruning_problems(&fixture) == 4
    });

    execute_command(&fixture, "set-retention --pruning-node 2").expect_code(0);
    wait_until_pruned(&fixture, 2, heights[19]);
    let oldest_heights = [0, 1, 3].map(|node| get_oldest_height(&fixture, node));
    assert_eq!(oldest_heights, [1; 3]);

    // The rule is ledger state, so it outlasts a restart.
    let action = format!("set-retention --pruning-node 2 --prune-below-height {released_height}");
    execute_command(&fixture, &action).expect_code(0);
    fixture.run("local stop --dir .").expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    for node in [0, 1, 3] {
        wait_until_pruned(&fixture, node, 1);
    }
    wait_until_pruned(&fixture, 2, send_payment(&fixture));
    for node in [0, 1, 3] {
        assert!(get_oldest_height(&fixture, node) <= released_height);
    }
    assert_eq!(count_pruning_problems(&fixture), 0);
}

/// Replaces the node's data directory by its snapshot, which starts after block `height`.
fn restore_snapshot(fixture: &Fixture, node: u8, height: u64) {
    let data = format!("node-{node}/data");
    let create = format!("backup create {data} snapshot-{node} --snapshot {CLUSTER}");
    fixture.run(&create).expect_code(0);
    fixture.run("local stop --dir .").expect_code(0);
    let old_data = format!("old-{node}");
    std::fs::rename(fixture.get_path(&data), fixture.get_path(&old_data)).unwrap();
    let restore = format!("backup restore snapshot-{node} {data} --previous {old_data} {CLUSTER}");
    fixture.run(&restore).expect_code(0);
    assert!(get_oldest_height(fixture, node) > height);
    fixture.run("local start --dir .").expect_code(0);
}

#[test]
fn pruning_nodes_regain_the_unreleased_history_after_a_snapshot() {
    let fixture = start_pruning_cluster();
    execute_command(&fixture, "set-retention --prune-below-height 1").expect_code(0);
    let heights: Vec<_> = (0..20).map(|_| send_payment(&fixture)).collect();
    for node in 0..3 {
        restore_snapshot(&fixture, node, heights[0]);
        let wait = format!("status --wait 60s --history {CLUSTER}");
        fixture.run(&wait).expect_code(0);
        assert_eq!(get_oldest_height(&fixture, node), 1);
    }
    let statement = fixture.run_as_bank(2, "account statement").expect_json(0);
    assert_eq!(
        statement["entries"].as_array().unwrap().len(),
        heights.len()
    );
}

/// No peer has block 1, and only one has the entries, so the owner must keep the old directory.
#[test]
fn a_node_reports_the_unreleased_history_that_it_cannot_regain() {
    let fixture = start_pruning_cluster();
    let heights: Vec<_> = (0..30).map(|_| send_payment(&fixture)).collect();
    let action = format!("set-retention --prune-below-height {}", heights[10]);
    execute_command(&fixture, &action).expect_code(0);
    (0..4).for_each(|node| wait_until_pruned(&fixture, node, 1));
    fixture.run("local stop --dir .").expect_code(0);
    for node in 0..3 {
        for name in ["history", "history.copy"] {
            fixture.write_file(&format!("node-{node}/data/{name}"), "damaged");
        }
    }
    fixture.run("local start --dir .").expect_code(0);
    restore_snapshot(&fixture, 0, heights[12]);
    let oldest_height = (1..4).map(|node| get_oldest_height(&fixture, node)).min();
    wait_until("node 0 has fetched the blocks", || {
        Some(get_oldest_height(&fixture, 0)) <= oldest_height.max(Some(heights[10]))
    });
    let wait = format!("status --wait 3s --history {CLUSTER}");
    (fixture.run(&wait)).expect_error(3, "keep every old data directory");
}

#[test]
fn a_rule_that_releases_more_than_the_operators_can_mean_is_refused() {
    let fixture = Fixture::start_cluster(4);
    let create = format!("admin create {CLUSTER} --sequence 1 -o rule.json set-retention");
    let create = |options| fixture.run(&format!("{create} {options}"));
    create("--pruning-node 0 --pruning-node 1").expect_error(2, "at most f = 1 different nodes");
    create("--pruning-node 4").expect_error(2, "node 4 is not in the cluster");
    let run = execute_command(&fixture, "set-retention --prune-below-height 1000000");
    assert!(
        run.expect_code(1)
            .stdout
            .contains("has only reached height")
    );
}
