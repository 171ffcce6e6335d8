//! More than f nodes start on the wrong data directories, and go back to the right ones.

use std::fs;
use std::process::{Child, Stdio};

use crate::fixture::{Fixture, wait_until};

/// `local start` would wait for a receipt, which a stalled ledger does not give.
struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn start_nodes(cluster: &Fixture, node_count: usize) -> Vec<NodeProcess> {
    let start_node = |node| {
        let mut command =
            cluster.build_command(&format!("node run --config node-{node}/node.toml"));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        NodeProcess(command.spawn().unwrap())
    };
    (0..node_count).map(start_node).collect()
}

fn rename_directory(cluster: &Fixture, node: usize, source: &str, target: &str) {
    let [source, target] =
        [source, target].map(|name| cluster.get_path(&format!("node-{node}/{name}")));
    fs::rename(source, target).unwrap();
}

fn send_transfer(cluster: &Fixture) {
    cluster
        .run_as_bank(1, "transfer send --to bank-2 --amount 1 --timeout 60s")
        .expect_code(0);
}

/// Returns a stopped cluster with one transfer, in which three nodes have lost their data directories.
fn lose_directories() -> Fixture {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster);
    wait_until("every node has executed a block", || {
        let status = cluster.get_status();
        (0..4).all(|node| status["nodes"][node]["block_height"].as_u64() > Some(0))
    });
    cluster.run("local stop --dir .").expect_code(0);
    (0..3).for_each(|node| rename_directory(&cluster, node, "data", "data.old"));
    cluster
}

fn wait_for_roles(cluster: &Fixture) -> Vec<serde_json::Value> {
    let mut roles = Vec::new();
    wait_until("the nodes have probed each other", || {
        let status = cluster.get_status();
        roles = (0..3)
            .map(|node| status["nodes"][node]["role"].clone())
            .collect();
        roles
            .iter()
            .all(|role| role.is_string() && role != "starting")
    });
    roles
}

/// Known issue: nothing is left that tells these starts from the founding.
#[test]
#[should_panic(expected = "reinstalled nodes vote on a second ledger")]
fn quorum_of_reinstalled_nodes_starts_no_second_ledger() {
    let cluster = lose_directories();
    for node in 0..3 {
        fs::remove_file(cluster.get_path(&format!("node-{node}/node.started"))).unwrap();
    }
    let _processes = start_nodes(&cluster, 3);
    let roles = wait_for_roles(&cluster);
    assert_eq!(
        roles, ["recovering"; 3],
        "reinstalled nodes vote on a second ledger"
    );
}

#[test]
fn quorum_of_empty_directories_starts_no_second_ledger() {
    let cluster = lose_directories();
    let processes = start_nodes(&cluster, 3);
    assert_eq!(wait_for_roles(&cluster), ["recovering"; 3]);

    drop(processes);
    for node in 0..3 {
        rename_directory(&cluster, node, "data", "data.empty");
        rename_directory(&cluster, node, "data.old", "data");
    }
    let _processes = start_nodes(&cluster, 3);
    wait_until("the ledger resumes", || {
        cluster.get_status()["state"] == "flowing"
    });
    assert_eq!(cluster.get_balance(2), "1000001.00");
}

/// Follows "Restore while the ledger is stalled" of the operator's guide on every node.
#[test]
fn replaced_directories_with_the_newer_journals_end_a_stall_without_the_later_blocks() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster);
    cluster.run("local stop --dir .").expect_code(0);
    cluster
        .run("backup create node-0/data backup --cluster cluster.toml")
        .expect_code(0);
    cluster.run("local start --dir .").expect_code(0);
    send_transfer(&cluster);
    cluster.run("local stop --dir .").expect_code(0);
    let install_with_journal = |node| {
        let get_path = |name| cluster.get_path(&format!("node-{node}/{name}"));
        fs::copy(get_path("data/journal"), get_path("data.new/journal")).unwrap();
        let _ = fs::remove_file(get_path("data.new/recovering"));
        rename_directory(&cluster, node, "data", "data.old");
        rename_directory(&cluster, node, "data.new", "data");
    };
    for node in 0..4 {
        let command = format!("backup restore backup node-{node}/data.new --cluster cluster.toml");
        cluster.run(&command).expect_code(0);
        install_with_journal(node);
    }
    let processes = start_nodes(&cluster, 4);
    wait_until("status names the lost block", || {
        (cluster.get_status()["problems"].to_string()).contains("block_unavailable")
    });

    drop(processes);
    for node in 0..2 {
        rename_directory(&cluster, node, "data.old", "data.new");
        install_with_journal(node);
    }
    let _processes = start_nodes(&cluster, 4);
    wait_until("the ledger resumes", || {
        cluster.get_status()["state"] == "flowing"
    });
    send_transfer(&cluster);
    assert_eq!(cluster.get_balance(2), "1000003.00");
}
