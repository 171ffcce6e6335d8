//! The steps of the runbook, with their refusals.

use std::fs;
use std::process::Child;

use rustix::process::Signal;

use super::{DATA_DIRECTORIES, create_backup, remove_directories, send_transfer, verify_receipt};
use crate::administration::commands::{CLUSTER, run_as_operator};
use crate::fixture::{Fixture, Run, wait_until};

/// Dropping it kills the node.
pub struct NodeProcess(Child);

impl NodeProcess {
    pub fn spawn(cluster: &Fixture, node: u32) -> Self {
        let arguments = format!("node run --config node-{node}/node.toml");
        Self(cluster.build_command(&arguments).spawn().unwrap())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn install_record(cluster: &Fixture, name: &str, node: u32) -> Run {
    cluster.run(&format!("resume install {name}.json --config node-{node}/node.toml --base {name} --output {name}-{node}.json"))
}

#[test]
fn receipt_shows_that_a_backup_lacks_blocks() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    cluster.run("local stop --dir .").expect_code(0);
    let plan_era = |name: &str, arguments: &str| {
        let command =
            format!("resume plan {arguments} --last-command 0 --base {name} --output {name}.json");
        cluster.run(&format!("{command} --json {CLUSTER}"))
    };
    cluster
        .run(&format!("backup create node-0/data backup {CLUSTER}"))
        .expect_code(0);
    let old_height = plan_era("old", "backup").expect_json(0)["base_height"].as_u64();
    cluster.run("local start --dir .").expect_code(0);
    send_transfer(&cluster, 2);
    let sources = "backup --receipt receipt-1.json --receipt receipt-2.json";
    plan_era("new", sources).expect_error(2, "receipt-2.json shows block");
    let waiver = "--partial-source receipt-2.json";
    let plan = plan_era("new", &format!("{sources} {waiver}")).expect_json(0);
    assert_eq!(plan["base_height"].as_u64(), old_height);
    assert!(plan["unreached_height"].as_u64() > old_height, "{plan}");
}

#[test]
fn backup_from_before_a_revocation_needs_accept_revoked_keys() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    send_transfer(&cluster, 2);
    (cluster.run(&format!("backup create node-0/data newer {CLUSTER}"))).expect_code(0);
    cluster.write_file("old.toml", &cluster.read_file("cluster.toml"));
    remove_directories(&cluster, &["node-0", "node-1", "node-2", "node-3"]);
    cluster
        .run("local resume --dir . --backup newer --last-command 0")
        .expect_error(0, "to every bank");
    cluster.run("local stop --dir .").expect_code(0);
    let plan_era = |name: &str, arguments: &str| {
        let command = format!(
            "resume plan backup --last-command 0 {arguments} --base {name} --output {name}.json"
        );
        cluster.run(&format!("{command} --json {CLUSTER}"))
    };
    let expected = cluster
        .run("resume plan backup --last-command 0 --base old --output old.json --json --cluster old.toml")
        .expect_json(0)["base_height"]
        .clone();
    let plan = plan_era("accepted", "--accept-revoked-keys").expect_json(0);
    assert_eq!(plan["base_height"], expected);
    plan_era("refused", "").expect_error(2, "--accept-revoked-keys");
}

#[test]
fn record_needs_operators_and_nodes_and_is_replaced_if_a_node_holds_more() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    send_transfer(&cluster, 3);
    cluster.get_balance(2);
    remove_directories(&cluster, &["node-2/data", "node-3/data"]);
    cluster
        .run(&format!(
            "resume plan backup --last-command 0 --base low --output low.json {CLUSTER}"
        ))
        .expect_code(0);
    run_as_operator(&cluster, 1, "sign low.json").expect_code(0);
    install_record(&cluster, "low", 3).expect_error(2, "1 valid operator signatures");
    run_as_operator(&cluster, 2, "sign low.json").expect_code(0);
    install_record(&cluster, "low", 3).expect_code(0);
    cluster
        .run("node run --config node-3/node.toml")
        .expect_error(2, "has installed era 1");
    for node in [0, 1] {
        install_record(&cluster, "low", node).expect_error(1, "omits");
    }
    cluster
        .run(&format!(
            "resume start low.json low-3.json low-3.json low-3.json {CLUSTER}"
        ))
        .expect_error(2, "3 different nodes");

    cluster.run(&format!("resume plan backup --last-command 0 low-0.json.report low-1.json.report --era 2 --base high --output high.json {CLUSTER}")).expect_code(0);
    for operator in [2, 3] {
        run_as_operator(&cluster, operator, "sign high.json").expect_code(0);
    }
    for node in 0..4 {
        install_record(&cluster, "high", node).expect_code(0);
    }
    install_record(&cluster, "low", 2).expect_error(2, "another record");
    cluster
        .run(&format!(
            "resume start high.json high-0.json high-2.json high-3.json {CLUSTER}"
        ))
        .expect_code(0);
    cluster.run("local start --dir .").expect_code(0);
    verify_receipt(&cluster, 3).expect_code(0);
    assert_eq!(cluster.get_balance(2), "1000003.00");
}

#[test]
fn node_that_returns_from_the_old_era_stops_and_then_joins_without_its_later_blocks() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    send_transfer(&cluster, 3);
    cluster.get_balance(2);
    remove_directories(&cluster, &["node-1/data", "node-2/data", "node-3/data"]);
    cluster.write_file("old.toml", &cluster.read_file("cluster.toml"));
    cluster.write_file(
        "node-0/old.toml",
        &cluster
            .read_file("node-0/node.toml")
            .replace("cluster.toml", "old.toml"),
    );
    cluster
        .run(&format!(
            "resume plan backup --last-command 0 --base low --output low.json {CLUSTER}"
        ))
        .expect_code(0);
    for operator in [1, 2] {
        run_as_operator(&cluster, operator, "sign low.json").expect_code(0);
    }
    for node in 1..4 {
        install_record(&cluster, "low", node).expect_code(0);
    }
    cluster
        .run(&format!(
            "resume start low.json low-1.json low-2.json low-3.json {CLUSTER}"
        ))
        .expect_code(0);
    cluster
        .run("node run --config node-0/node.toml")
        .expect_error(2, "is from era 0");
    let peer = NodeProcess::spawn(&cluster, 1);
    let run = cluster.run("node run --config node-0/old.toml");
    drop(peer);
    assert!(
        run.stderr.contains("resumed the ledger in era 1"),
        "{run:#?}"
    );

    install_record(&cluster, "low", 0).expect_error(0, "rolled-back-");
    cluster.run("local start --dir .").expect_code(0);
    cluster.signal_node(2, Signal::KILL);
    assert_eq!(send_transfer(&cluster, 3)["is_duplicate"], false);
}

const START_COMMAND: &str = "resume start low.json low-0.json low-1.json low-2.json";

/// Runs an era, and installs its record again on nodes that have lost their disks and markers, and whose
/// owners have a cluster file from before the era. Returns the operators' file, which has the era.
fn install_record_again(cluster: &Fixture) -> String {
    create_backup(cluster);
    remove_directories(cluster, &DATA_DIRECTORIES);
    let old_file = cluster.read_file("cluster.toml");
    let plan =
        format!("resume plan backup --last-command 0 --base low --output low.json {CLUSTER}");
    cluster.run(&plan).expect_code(0);
    for operator in [1, 2] {
        run_as_operator(cluster, operator, "sign low.json").expect_code(0);
    }
    (0..4).for_each(|node| drop(install_record(cluster, "low", node).expect_code(0)));
    (cluster.run(&format!("{START_COMMAND} {CLUSTER}"))).expect_code(0);
    cluster.run("local start --dir .").expect_code(0);
    send_transfer(cluster, 3);
    let new_file = cluster.read_file("cluster.toml");

    remove_directories(cluster, &DATA_DIRECTORIES);
    cluster.write_file("cluster.toml", &old_file);
    for node in 0..4 {
        fs::remove_file(cluster.get_path(&format!("node-{node}/node.started"))).unwrap();
        fs::remove_file(cluster.get_path(&format!("low-{node}.json"))).unwrap();
        install_record(cluster, "low", node).expect_code(0);
    }
    new_file
}

fn assert_era_does_not_start(cluster: &Fixture) {
    let _processes = [0, 1, 2, 3].map(|node| NodeProcess::spawn(cluster, node));
    wait_until("every node runs", || {
        let nodes = cluster.get_status()["nodes"].take();
        (nodes.as_array()).is_some_and(|nodes| nodes.iter().all(|node| !node["role"].is_null()))
    });
    let run = cluster.run_as_bank(1, "account balance --timeout 5s");
    assert!(run.code != 0, "the era has started again");
    run.expect_code(3);
    assert_eq!(
        cluster.get_status()["problems"][0]["kind"],
        "awaiting_ledger"
    );
}

/// The same steps before the era's start are those of the runbook.
#[test]
fn second_installation_of_a_record_does_not_start_its_era_again() {
    let cluster = Fixture::start_cluster(4);
    let new_file = install_record_again(&cluster);
    cluster.write_file("cluster.toml", &new_file);
    (cluster.run(&format!("{START_COMMAND} {CLUSTER}"))).expect_error(2, "has started already");
    assert_era_does_not_start(&cluster);
}

/// Every party then has the inputs of the first start. See `journal/resumption.md`.
#[test]
#[should_panic(expected = "the era has started again")]
fn era_does_not_start_again_if_the_operators_have_lost_their_cluster_file_too() {
    let cluster = Fixture::start_cluster(4);
    install_record_again(&cluster);
    (cluster.run(&format!("{START_COMMAND} {CLUSTER}"))).expect_code(0);
    assert_era_does_not_start(&cluster);
}

#[test]
fn owner_who_has_lost_the_machine_installs_the_record_under_a_new_key() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    remove_directories(&cluster, &["node-3"]);
    cluster.run("keygen --output new.key").expect_code(0);
    let init = format!("node init --key new.key --dir node-3 {CLUSTER}");
    (cluster.run(&init)).expect_error(2, "no node with the public key");
    (cluster.run(&format!("{init} --node 4"))).expect_error(2, "has 4 nodes");
    cluster.run(&format!("{init} --node 3")).expect_code(0);
    let plan = "resume plan node-0/data --last-command 0 --node-key 3=new.key.pub --base low --output low.json";
    cluster.run(&format!("{plan} {CLUSTER}")).expect_code(0);
    for operator in [1, 2] {
        run_as_operator(&cluster, operator, "sign low.json").expect_code(0);
    }
    let run = install_record(&cluster, "low", 3).expect_code(0);
    assert!(run.stdout.contains("Node 3 has installed"), "{run:?}");
}
