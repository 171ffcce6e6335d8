//! A true cluster file, however old, gets current as long as one correct node and its holder connect.

use std::fs;
use std::process::Stdio;

use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::administration::commands::execute_command;
use crate::administration::node_replacement::{end_view, kill_node, replace_key, start_all_nodes};
use crate::deployment::setup::NodeGuard;
use crate::fixture::{Fixture, allocate_ports, wait_until};

fn move_node(cluster: &Fixture, node: u64) {
    let port = allocate_ports(1);
    let action = format!("set-node-address --node {node} --address 127.0.0.1:{port}");
    execute_command(cluster, &action).expect_code(0);
    kill_node(cluster, node);
    start_all_nodes(cluster);
}

/// Runs `arguments` once, with a cluster file whose content is `text`.
fn run_with_file(cluster: &Fixture, text: &str, arguments: &str) -> Value {
    cluster.write_file("old.toml", text);
    let run = cluster.run(&format!(
        "{arguments} --cluster old.toml --timeout 60s --json"
    ));
    run.expect_json(0)
}

fn assert_file_gets_current(cluster: &Fixture, text: &str) {
    let current = cluster.run("cluster show --cluster cluster.toml --json");
    assert_eq!(
        run_with_file(cluster, text, "cluster update")["update_digest"],
        current.expect_json(0)["update_digest"]
    );
    run_with_file(
        cluster,
        text,
        "admin sequence --key operators/operator-1.key",
    );
    run_with_file(
        cluster,
        text,
        "transfer send --key banks/bank-1.key --to bank-2 --amount 1",
    );
}

#[test]
fn file_gets_current_after_every_node_has_moved_and_then_replaced_its_key() {
    let cluster = Fixture::start_cluster(4);
    (0..4).for_each(|node| move_node(&cluster, node));
    let text = cluster.read_file("cluster.toml");
    (0..4).for_each(|node| replace_key(&cluster, node));
    assert_file_gets_current(&cluster, &text);
}

#[test]
fn file_gets_current_from_the_only_node_that_has_not_moved() {
    let cluster = Fixture::start_cluster(4);
    let genesis = cluster.read_file("cluster.toml");
    (1..4).for_each(|node| move_node(&cluster, node));
    assert_file_gets_current(&cluster, &genesis);
    assert_eq!(
        run_with_file(&cluster, &genesis, "status")["reached_node_count"],
        4
    );
}

#[test]
fn every_earlier_file_gets_current_after_random_changes() {
    let cluster = Fixture::start_cluster(4);
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut texts = Vec::new();
    for _ in 0..10 {
        texts.push(cluster.read_file("cluster.toml"));
        // Node 0 stays, so every file has one address that works.
        match random.random_range(0..4) {
            node if node > 0 && random.random() => move_node(&cluster, node),
            node => replace_key(&cluster, node),
        }
    }
    for text in texts {
        assert_file_gets_current(&cluster, &text);
    }
}

#[test]
fn node_with_an_empty_disk_and_its_first_file_finds_peers_that_have_all_changed() {
    let cluster = Fixture::start_cluster(4);
    cluster.write_file("genesis.toml", &cluster.read_file("cluster.toml"));
    for node in 1..4 {
        move_node(&cluster, node);
        replace_key(&cluster, node);
    }
    kill_node(&cluster, 0);
    fs::remove_dir_all(cluster.get_path("node-0/data")).unwrap();
    let config = cluster.read_file("node-0/node.toml");
    cluster.write_file(
        "node-0/node.toml",
        &config.replace("cluster.toml", "genesis.toml"),
    );
    start_all_nodes(&cluster);
    wait_until("node 0 votes", || {
        cluster.get_status()["nodes"][0]["is_voting"] == true
    });
}

#[test]
fn node_that_is_behind_reports_no_finished_key_change_as_unfinished() {
    let cluster = Fixture::start_cluster(7);
    cluster.run("keygen --output new.key").expect_code(0);
    let run = execute_command(&cluster, "set-node-key --node 3 --public-key new.key.pub");
    let height = &run.expect_json(0)["height"];
    fs::rename(
        cluster.get_path("new.key"),
        cluster.get_path("node-3/node.key"),
    )
    .unwrap();
    wait_until("every node has executed the key change", || {
        cluster.run("local start --dir .");
        let status = cluster.get_status();
        (0..7).all(|node| status["nodes"][node]["block_height"].as_u64() > height.as_u64())
    });
    kill_node(&cluster, 6);
    let view = end_view(&cluster);
    let action = format!("revoke-node-key --node 3 --last-height {height} --last-view {view}");
    execute_command(&cluster, &action).expect_code(0);
    cluster.run("local stop --dir .").expect_code(0);

    let mut command = cluster.build_command("node run --config node-6/node.toml");
    let _node = NodeGuard(command.stderr(Stdio::null()).spawn().unwrap());
    wait_until("node 6 answers", || {
        cluster.get_status()["reached_node_count"] == 1
    });
    let problems = cluster.get_status()["problems"].to_string();
    assert!(!problems.contains("unfinished_key_change"), "{problems}");
}
