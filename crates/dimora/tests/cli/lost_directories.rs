//! More than f nodes start on the wrong data directories, and go back to the right ones.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::UNIX_EPOCH;

use dimora_client::read_wall_clock;
use dimora_types::ClusterSpec;

use crate::admin::execute_command;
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

/// Reinstalls three nodes from a founding cluster file that was assembled `age_days` ago.
fn reinstall_nodes(cluster: &Fixture, age_days: u64) -> Vec<NodeProcess> {
    let text = cluster.read_file("cluster.toml");
    let mut spec: ClusterSpec = toml::from_str(&text).unwrap();
    let time_s = UNIX_EPOCH.elapsed().unwrap().as_secs() - age_days * 24 * 60 * 60;
    spec.nonce.as_mut().unwrap().0[..8].copy_from_slice(&time_s.to_be_bytes());
    cluster.write_file("cluster.toml", &toml::to_string(&spec).unwrap());
    for node in 0..3 {
        fs::remove_dir_all(cluster.get_path(&format!("node-{node}/data"))).unwrap();
        let _ = fs::remove_file(cluster.get_path(&format!("node-{node}/node.started")));
    }
    start_nodes(cluster, 0..3)
}

/// The file of 29 days is the control.
#[test]
fn quorum_of_reinstalled_nodes_starts_no_second_ledger_after_the_founding_period() {
    let cluster = Fixture::start_cluster(4);
    cluster.run("local stop --dir .").expect_code(0);
    let spec: ClusterSpec = toml::from_str(&cluster.read_file("cluster.toml")).unwrap();
    assert!(spec.get_founding_deadline() > Some(read_wall_clock()));

    let processes = reinstall_nodes(&cluster, 29);
    assert_eq!(wait_for_roles(&cluster), ["voting"; 3]);
    drop(processes);

    let _processes = reinstall_nodes(&cluster, 31);
    wait_until("the nodes answer", || {
        cluster.get_status()["reached_node_count"] == 3
    });
    // Founders vote after 0.75 s.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(cluster.get_status()["voting_node_count"], 0);
}

/// Known issue: within the founding period, nothing is left that tells these starts from the founding.
#[test]
#[should_panic(expected = "reinstalled nodes vote on a second ledger")]
fn quorum_of_reinstalled_nodes_starts_no_second_ledger() {
    let cluster = lose_directories();
    for node in 0..3 {
        fs::remove_file(cluster.get_path(&format!("node-{node}/node.started"))).unwrap();
    }
    let _processes = start_nodes(&cluster, 0..3);
    let roles = wait_for_roles(&cluster);
    assert_eq!(
        roles, ["recovering"; 3],
        "reinstalled nodes vote on a second ledger"
    );
}

#[test]
fn quorum_of_empty_directories_starts_no_second_ledger() {
    let cluster = lose_directories();
    let processes = start_nodes(&cluster, 0..3);
    assert_eq!(wait_for_roles(&cluster), ["recovering"; 3]);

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

/// An update shows that the ledger has started, but not that this node has taken part.
#[test]
fn founder_with_an_updated_cluster_file_waits_for_a_block_and_then_completes_a_quorum() {
    let cluster = Fixture::start_cluster(4);
    cluster.run("local stop --dir .").expect_code(0);
    for node in 0..4 {
        fs::remove_dir_all(cluster.get_path(&format!("node-{node}/data"))).unwrap();
        let _ = fs::remove_file(cluster.get_path(&format!("node-{node}/node.started")));
    }
    let mut processes = start_nodes(&cluster, 0..3);
    wait_until("the ledger starts", || {
        cluster.get_status()["state"] == "flowing"
    });
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    let update = "cluster update --cluster cluster.toml";
    wait_until("the cluster file has the update", || {
        cluster.run(update).code == 0 && cluster.read_file("cluster.toml").contains("[[update]]")
    });
    processes.pop();
    processes.extend(start_nodes(&cluster, 3..4));
    wait_until("node 3 votes", || {
        cluster.get_status()["nodes"][3]["role"] == "voting"
    });
    send_transfer(&cluster);

    processes.clear();
    for node in [0, 1, 3] {
        rename_directory(&cluster, node, "data", "data.old");
        let _ = fs::remove_file(cluster.get_path(&format!("node-{node}/node.started")));
    }
    let _processes = start_nodes(&cluster, [0, 1, 3]);
    wait_until("the nodes answer", || {
        let status = cluster.get_status();
        [0, 1, 3]
            .iter()
            .all(|node| status["nodes"][node]["role"].is_string())
    });
    // Without the update they vote after 0.75 s.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(cluster.get_status()["voting_node_count"], 0);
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
