//! More than f nodes start on the wrong data directories, and go back to the right ones.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::Duration;

use crate::administration::commands::execute_command;
use crate::deployment::founding::{found_ledger, reinstall_nodes, wait_for_problem};
use crate::fixture::{Fixture, wait_until};

/// `local start` would wait for a receipt, which a stalled ledger does not give.
pub struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn start_nodes(cluster: &Fixture, nodes: impl IntoIterator<Item = usize>) -> Vec<NodeProcess> {
    let start_node = |node| {
        let mut command =
            cluster.build_command(&format!("node run --config node-{node}/node.toml"));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        NodeProcess(command.spawn().unwrap())
    };
    nodes.into_iter().map(start_node).collect()
}

fn rename_directory(cluster: &Fixture, node: usize, source: &str, target: &str) {
    let [source, target] =
        [source, target].map(|name| cluster.get_path(&format!("node-{node}/{name}")));
    fs::rename(source, target).unwrap();
}

pub fn send_transfer(cluster: &Fixture) {
    cluster
        .run_as_bank(1, "transfer send --to bank-2 --amount 1 --timeout 60s")
        .expect_code(0);
}

fn wait_for_blocks(cluster: &Fixture) {
    wait_until("every node has executed a block", || {
        let status = cluster.get_status();
        (0..4).all(|node| status["nodes"][node]["block_height"].as_u64() > Some(0))
    });
}

/// Returns a stopped cluster with one transfer, in which three nodes have lost their data directories.
fn lose_directories() -> Fixture {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster);
    wait_for_blocks(&cluster);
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

#[test]
fn quorum_of_reinstalled_nodes_starts_no_second_ledger() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster);
    wait_for_blocks(&cluster);
    cluster.run("local stop --dir .").expect_code(0);
    reinstall_nodes(&cluster, 0..3);
    let _processes = start_nodes(&cluster, 0..3);
    wait_for_problem(&cluster, "awaiting_founding", 3);
    // Founders vote after 0.75 s.
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(cluster.get_status()["voting_node_count"], 0);

    let _last_process = start_nodes(&cluster, 3..4);
    assert_eq!(wait_for_roles(&cluster), ["recovering"; 3]);
    found_ledger(&cluster).expect_error(1, "node 3 holds block");
}

#[test]
fn quorum_of_empty_directories_starts_no_second_ledger() {
    let cluster = lose_directories();
    let processes = start_nodes(&cluster, 0..3);
    assert_eq!(wait_for_roles(&cluster), ["recovering"; 3]);
    found_ledger(&cluster).expect_error(1, "node 0 has voted before");

    drop(processes);
    for node in 0..3 {
        rename_directory(&cluster, node, "data", "data.empty");
        rename_directory(&cluster, node, "data.old", "data");
    }
    let _processes = start_nodes(&cluster, 0..3);
    wait_until("the ledger resumes", || {
        cluster.get_status()["state"] == "flowing"
    });
    assert_eq!(cluster.get_balance(2), "1000001.00");
}

/// A directory in its place fails the read for any user, as a marker that belongs to root does.
#[test]
fn unreadable_marker_starts_no_second_ledger() {
    let cluster = lose_directories();
    for node in 0..3 {
        let path = cluster.get_path(&format!("node-{node}/node.started"));
        fs::remove_file(&path).unwrap();
        fs::create_dir(path).unwrap();
    }
    let _processes = start_nodes(&cluster, 0..3);
    assert_eq!(wait_for_roles(&cluster), ["recovering"; 3]);
}

/// A crash or a full disk can leave the file empty.
#[test]
fn empty_marker_starts_no_second_ledger() {
    let cluster = lose_directories();
    for node in 0..3 {
        fs::write(cluster.get_path(&format!("node-{node}/node.started")), "").unwrap();
    }
    let _processes = start_nodes(&cluster, 0..3);
    assert_eq!(wait_for_roles(&cluster), ["recovering"; 3]);
}

/// Returns a stopped cluster with two transfers, and a backup with only the first.
fn create_outdated_backup() -> Fixture {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster);
    cluster.run("local stop --dir .").expect_code(0);
    cluster
        .run("backup create node-0/data backup --cluster cluster.toml")
        .expect_code(0);
    cluster.run("local start --dir .").expect_code(0);
    send_transfer(&cluster);
    cluster.run("local stop --dir .").expect_code(0);
    cluster
}

#[test]
fn restores_that_carry_the_votes_on_every_node_keep_the_later_blocks() {
    let cluster = create_outdated_backup();
    let restore = |node| {
        cluster.run(&format!(
            "backup restore backup node-{node}/data.new --previous node-{node}/data \
             --cluster cluster.toml"
        ))
    };
    for node in 0..4 {
        restore(node).expect_code(0);
        fs::remove_dir_all(cluster.get_path(&format!("node-{node}/data"))).unwrap();
        rename_directory(&cluster, node, "data.new", "data");
    }
    let _processes = start_nodes(&cluster, 0..4);
    wait_until("every node votes", || {
        let status = cluster.get_status();
        status["state"] == "flowing" && status["voting_node_count"] == 4
    });
    send_transfer(&cluster);
    assert_eq!(cluster.get_balance(2), "1000003.00");
    restore(0).expect_error(2, "in use by another process");
}

/// Every owner copies the journal by hand, and nothing else.
#[test]
fn replaced_directories_with_the_newer_journals_end_a_stall_without_the_later_blocks() {
    let cluster = create_outdated_backup();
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
    let processes = start_nodes(&cluster, 0..4);
    wait_until("status names the lost block", || {
        (cluster.get_status()["problems"].to_string()).contains("block_unavailable")
    });

    drop(processes);
    for node in 0..2 {
        rename_directory(&cluster, node, "data.old", "data.new");
        install_with_journal(node);
    }
    let _processes = start_nodes(&cluster, 0..4);
    wait_until("the ledger resumes", || {
        cluster.get_status()["state"] == "flowing"
    });
    send_transfer(&cluster);
    assert_eq!(cluster.get_balance(2), "1000003.00");
}

#[test]
fn files_of_a_start_as_root_get_the_owner_of_their_directory() {
    let cluster = Fixture::start_cluster(4);
    cluster.run("local stop --dir .").expect_code(0);
    let paths =
        ["node-0/node.started", "node-0/data/cluster-updates"].map(|it| cluster.get_path(it));
    for path in &paths {
        let _ = fs::remove_file(path);
        // Only root may give a directory away.
        let _ = chown(path.parent().unwrap(), Some(65534), None);
    }
    let _processes = start_nodes(&cluster, 0..4);
    wait_until("the ledger resumes", || {
        cluster.get_status()["state"] == "flowing"
    });
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    let get_owner = |path: &Path| fs::metadata(path).map(|it| it.uid()).ok();
    wait_until("both files have their directory's owner", || {
        (paths.iter()).all(|path| get_owner(path) == get_owner(path.parent().unwrap()))
    });
}
