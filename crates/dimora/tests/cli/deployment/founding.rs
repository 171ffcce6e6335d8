//! `cluster found`, and the round for operators whose keys are offline.

use std::fs;

use serde_json::{Value, json};

use crate::administration::commands::{CLUSTER, execute_command};
use crate::fixture::{Fixture, Run, wait_until};
use crate::storage::lost_directories::{send_transfer, start_nodes};

const KEYS: &str = "--key operators/operator-1.key --key operators/operator-2.key";

pub fn found_ledger(cluster: &Fixture) -> Run {
    cluster.run(&format!("cluster found {CLUSTER} {KEYS} --json"))
}

/// Deletes everything that the stopped `nodes` have stored.
pub fn reinstall_nodes(cluster: &Fixture, nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        fs::remove_dir_all(cluster.get_path(&format!("node-{node}/data"))).unwrap();
        let _ = fs::remove_file(cluster.get_path(&format!("node-{node}/node.started")));
    }
}

/// Returns the status once `node_count` nodes report a problem of `kind`.
pub fn wait_for_problem(cluster: &Fixture, kind: &str, node_count: usize) -> Value {
    let mut status = Value::Null;
    wait_until(&format!("{node_count} nodes report {kind}"), || {
        status = cluster.get_status();
        (status["problems"].as_array().unwrap().iter()).any(|problem| {
            problem["kind"] == kind && problem["reporters"].as_array().unwrap().len() == node_count
        })
    });
    status
}

/// Returns the files of a cluster whose nodes are stopped and hold nothing.
fn create_unfounded_cluster() -> Fixture {
    let cluster = Fixture::start_cluster(4);
    cluster.run("local stop --dir .").expect_code(0);
    reinstall_nodes(&cluster, 0..4);
    cluster
}

fn run_step(cluster: &Fixture, arguments: &str) -> Run {
    cluster.run(&format!("founding {arguments} {CLUSTER} --json"))
}

fn sign_file(cluster: &Fixture, name: &str, operator: u32) -> Run {
    let key = format!("operators/operator-{operator}.key");
    run_step(cluster, &format!("sign {name} --key {key}"))
}

fn create_signed_file(cluster: &Fixture, name: &str) {
    run_step(cluster, &format!("create --output {name}")).expect_code(0);
    for operator in [1, 3] {
        sign_file(cluster, name, operator).expect_code(0);
    }
}

#[test]
fn offline_round_founds_the_ledger_once_the_threshold_has_signed() {
    let cluster = create_unfounded_cluster();
    let _processes = start_nodes(&cluster, 0..4);
    let status = wait_for_problem(&cluster, "awaiting_founding", 4);
    (cluster.run(&format!("status {CLUSTER}"))).expect_error(3, "not founded: 4 nodes answer");

    let draft = run_step(&cluster, "create --output founding.json").expect_json(0);
    for node in 0..4 {
        let nonce = &status["nodes"][node]["founding_nonce"];
        assert_eq!(
            draft["founders"][node],
            json!({ "node": node, "nonce": nonce })
        );
    }
    for _ in 0..2 {
        sign_file(&cluster, "founding.json", 1).expect_code(0);
    }
    run_step(&cluster, "submit founding.json").expect_error(1, "has 1 valid operator signatures");
    sign_file(&cluster, "founding.json", 2).expect_code(0);
    let shown = run_step(&cluster, "show founding.json").expect_json(0);
    assert_eq!(shown["signers"].as_array().unwrap().len(), 2);

    for is_new in [true, false] {
        let outcome = run_step(&cluster, "submit founding.json").expect_json(0);
        assert_eq!(outcome["is_new"], is_new);
    }
    assert_eq!(found_ledger(&cluster).expect_json(0)["is_new"], false);
    run_step(&cluster, "create --output second.json").expect_error(1, "the ledger exists");
    send_transfer(&cluster);
}

#[test]
fn round_survives_restarts_while_a_weak_quorum_keeps_its_nonces() {
    let cluster = create_unfounded_cluster();
    let mut processes = start_nodes(&cluster, 0..4);
    create_signed_file(&cluster, "first.json");
    processes.truncate(1);
    processes.extend(start_nodes(&cluster, 1..4));
    run_step(&cluster, "submit first.json").expect_error(1, "current nonce of node 1, 2, 3");
    wait_for_problem(&cluster, "awaiting_founding", 4);

    create_signed_file(&cluster, "second.json");
    processes.truncate(2);
    processes.extend(start_nodes(&cluster, 2..4));
    run_step(&cluster, "submit second.json").expect_code(0);
    send_transfer(&cluster);
}

#[test]
fn replayed_founding_starts_no_second_ledger() {
    let cluster = create_unfounded_cluster();
    let processes = start_nodes(&cluster, 0..4);
    create_signed_file(&cluster, "founding.json");
    run_step(&cluster, "submit founding.json").expect_code(0);
    drop(processes);

    reinstall_nodes(&cluster, 0..4);
    let _processes = start_nodes(&cluster, 0..4);
    run_step(&cluster, "submit founding.json").expect_error(1, "a nonce changes at each start");
    wait_for_problem(&cluster, "awaiting_founding", 4);
}

/// An update shows that the ledger has started, but not that this node has taken part.
#[test]
fn absent_node_with_an_updated_cluster_file_joins_and_completes_a_quorum() {
    let cluster = create_unfounded_cluster();
    let mut processes = start_nodes(&cluster, 0..3);
    found_ledger(&cluster).expect_error(0, "does not list node 3");
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    let update = format!("cluster update {CLUSTER}");
    wait_until("the cluster file has the update", || {
        cluster.run(&update).code == 0 && cluster.read_file("cluster.toml").contains("[[update]]")
    });
    processes.pop();
    processes.extend(start_nodes(&cluster, 3..4));
    wait_until("node 3 votes", || {
        cluster.get_status()["nodes"][3]["role"] == "voting"
    });
    send_transfer(&cluster);
}

/// So the keys of operators that the ledger has replaced found nothing on nodes that know of that.
#[test]
fn update_in_a_cluster_file_rules_out_a_founding() {
    let cluster = Fixture::start_cluster(4);
    let genesis = cluster.read_file("cluster.toml");
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    let update = format!("cluster update {CLUSTER}");
    wait_until("the cluster file has the update", || {
        cluster.run(&update).code == 0 && cluster.read_file("cluster.toml").contains("[[update]]")
    });
    cluster.run("local stop --dir .").expect_code(0);
    reinstall_nodes(&cluster, 0..4);
    let _processes = start_nodes(&cluster, 0..3);
    wait_for_problem(&cluster, "awaiting_ledger", 3);

    found_ledger(&cluster).expect_error(1, "has the update of command 1");
    cluster.write_file("genesis.toml", &genesis);
    (cluster.run(&format!("cluster found --cluster genesis.toml {KEYS}")))
        .expect_error(1, "node 0 knows of executed command 1");
    assert_eq!(cluster.get_status()["voting_node_count"], 0);
}

#[test]
fn wrong_keys_options_and_files_are_refused() {
    let cluster = create_unfounded_cluster();
    let key = "--key operators/operator-1.key";
    for (arguments, cause) in [
        (format!("{key} {key}"), "names 1 of the operators"),
        (
            format!("{key} banks/bank-1.key"),
            "not the key of an operator",
        ),
        (
            format!("{KEYS} --ignore-node 4"),
            "node 4 is not in the cluster",
        ),
        (
            format!("{KEYS} --ignore-node 0 --ignore-node 1"),
            "at most 1",
        ),
    ] {
        (cluster.run(&format!("cluster found {CLUSTER} {arguments}"))).expect_error(2, cause);
    }
    run_step(&cluster, "show cluster.toml").expect_error(2, "invalid founding file");

    let _processes = start_nodes(&cluster, 0..2);
    wait_for_problem(&cluster, "awaiting_founding", 2);
    (cluster.run(&format!("cluster found {CLUSTER} {KEYS} --timeout 1s")))
        .expect_error(3, "node 2 does not answer");
}
