//! Resumption after the loss of more than f disks.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::admin::{CLUSTER, execute_command, run_as_operator};
use crate::fixture::{Fixture, Run, format_id, wait_until};
use crate::gateway_fixture::{Gateway, read_body};
use crate::guide::run_shell_blocks;
use crate::ledger::{OFFLINE, ONLINE, read_ledger, wait_for_directory};

fn send_transfer(cluster: &Fixture, number: u32) -> Value {
    let id = format_id(number);
    let _ = fs::remove_file(cluster.get_path(&format!("receipt-{number}.json")));
    let arguments = format!(
        "transfer send --to bank-2 --amount {number} --id {id} --receipt receipt-{number}.json"
    );
    cluster.run_as_bank(1, &arguments).expect_json(0)
}

fn verify_receipt(cluster: &Fixture, number: u32) -> Run {
    cluster.run(&format!(
        "verify receipt receipt-{number}.json --json {CLUSTER}"
    ))
}

fn remove_directories(cluster: &Fixture, names: &[&str]) {
    cluster.run("local stop --dir .").expect_code(0);
    for name in names {
        fs::remove_dir_all(cluster.get_path(name)).unwrap();
    }
}

/// A clean stop writes the last certificate, so the backup keeps every transfer so far.
fn create_backup(cluster: &Fixture) {
    cluster.get_balance(1);
    cluster.run("local stop --dir .").expect_code(0);
    cluster
        .run(&format!("backup create node-0/data backup {CLUSTER}"))
        .expect_code(0);
    cluster.run("local start --dir .").expect_code(0);
}

fn install_record(cluster: &Fixture, name: &str, node: u32) -> Run {
    cluster.run(&format!("resume install {name}.json --config node-{node}/node.toml --base {name} --out {name}-{node}.json"))
}

#[test]
fn runbook_runs_word_for_word() {
    let stdout = run_shell_blocks("disaster-recovery.md");
    assert!(stdout.contains("Era 2 has started"), "{stdout}");
    assert!(stdout.contains("1000020.00"), "{stdout}");
}

#[test]
fn transfer_survives_a_kill_and_the_loss_of_half_the_disks_and_pays_once() {
    let cluster = Fixture::start_cluster(4);
    cluster.write_file("old.toml", &cluster.read_file("cluster.toml"));
    cluster
        .run("local resume --dir .")
        .expect_error(2, "must be stopped");
    send_transfer(&cluster, 5);
    (0..4).for_each(|node| cluster.signal_node(node, Signal::KILL));
    remove_directories(&cluster, &["node-0/data", "node-3/data"]);
    let report = cluster.run("local resume --dir . --json").expect_json(0);
    assert_eq!(report["resumption"]["is_complete"], false);
    verify_receipt(&cluster, 5).expect_code(0);
    assert_eq!(send_transfer(&cluster, 5)["is_duplicate"], true);
    // A bank whose file predates the record needs no step of its own.
    cluster
        .run("transfer send --to bank-2 --amount 1 --cluster old.toml --key banks/bank-1.key")
        .expect_code(0);
    assert!(cluster.read_file("old.toml").contains("start_era"));
    assert_eq!(cluster.get_balance(2), "1000006.00");
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);

    remove_directories(&cluster, &["node-1"]);
    let report = cluster.run("local resume --dir . --json").expect_json(0);
    assert_eq!(report["resumption"]["is_complete"], true);
    assert_eq!(cluster.get_balance(2), "1000006.00");
}

#[test]
fn backup_alone_rolls_back_receipts_and_cursors_but_no_command() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    send_transfer(&cluster, 20);
    execute_command(&cluster, "withdraw --bank bank-2 --amount 1000021.00+EUR").expect_code(0);
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    remove_directories(
        &cluster,
        &["node-0/data", "node-1/data", "node-2/data", "node-3/data"],
    );
    cluster
        .run("local resume --dir .")
        .expect_error(2, "no data directory or backup");
    cluster
        .run("local resume --dir . --backup backup --command command-1.json")
        .expect_code(0);

    verify_receipt(&cluster, 1).expect_code(0);
    assert_eq!(
        verify_receipt(&cluster, 20).expect_json(1)["reason"],
        "rolled_back"
    );
    assert_eq!(cluster.get_balance(2), "-20.00");
    cluster
        .run_as_bank(3, "transfer send --to bank-1 --amount 1")
        .expect_code(1);
    wait_for_directory(&cluster);
    for source in [ONLINE, OFFLINE] {
        let commands = &read_ledger(&cluster, source, "commands")["commands"];
        let names = [0, 1, 2].map(|index| commands[index]["actions"][0]["action"].clone());
        assert_eq!(names, ["withdraw", "suspend-bank", "start-era"]);
        let totals = &read_ledger(&cluster, source, "positions")["totals"][0];
        assert_eq!(totals["balance"], "1999979.00");
        assert_eq!(totals["is_reconciled"], true);
    }
    // Entry 2 exists again, and is another one.
    cluster
        .run_as_bank(2, "account watch --count 1 --cursor EUR:2")
        .expect_error(2, "after cursor EUR:1@1 are gone");
    assert_eq!(send_transfer(&cluster, 20)["is_duplicate"], false);
    let credit = cluster
        .run_as_bank(2, "account watch --count 1 --cursor EUR:1")
        .expect_json(0);
    assert_eq!(credit["cursor"], "EUR:3@1");
    assert_eq!(cluster.get_balance(2), "0.00");
    cluster
        .run(&format!("verify ledger node-2/data {CLUSTER}"))
        .expect_code(0);

    // The next disaster loses the whole of era 1, with the commands that it has repeated.
    remove_directories(
        &cluster,
        &["node-0/data", "node-1/data", "node-2/data", "node-3/data"],
    );
    cluster
        .run("local resume --dir . --backup backup")
        .expect_code(0);
    assert_eq!(
        verify_receipt(&cluster, 20).expect_json(1)["reason"],
        "rolled_back"
    );
    assert_eq!(cluster.get_balance(2), "-20.00");
    cluster
        .run(&format!("verify ledger node-2/data {CLUSTER}"))
        .expect_code(0);
}

#[test]
fn receipt_shows_that_a_backup_lacks_blocks() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    cluster.run("local stop --dir .").expect_code(0);
    let plan_era = |name: &str, arguments: &str| {
        let command = format!("resume plan {arguments} --base {name} --out {name}.json");
        cluster.run(&format!("{command} --json {CLUSTER}"))
    };
    cluster
        .run(&format!("backup create node-0/data backup {CLUSTER}"))
        .expect_code(0);
    let old_height = plan_era("old", "backup").expect_json(0)["base_height"].as_u64();
    cluster.run("local start --dir .").expect_code(0);
    send_transfer(&cluster, 2);
    let plan = plan_era("new", "backup --receipt receipt-2.json").expect_json(0);
    assert_eq!(plan["base_height"].as_u64(), old_height);
    assert!(plan["unreached_height"].as_u64() > old_height, "{plan}");
}

#[test]
fn backup_from_before_a_revocation_needs_accept_revoked_keys() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    cluster.write_file("old.toml", &cluster.read_file("cluster.toml"));
    remove_directories(&cluster, &["node-0", "node-1", "node-2", "node-3"]);
    cluster
        .run("local resume --dir . --backup backup")
        .expect_error(0, "to every bank");
    cluster.run("local stop --dir .").expect_code(0);
    let plan_era = |name: &str, arguments: &str| {
        let command = format!("resume plan backup {arguments} --base {name} --out {name}.json");
        cluster.run(&format!("{command} --json {CLUSTER}"))
    };
    let expected = cluster
        .run("resume plan backup --base old --out old.json --json --cluster old.toml")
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
            "resume plan backup --base low --out low.json {CLUSTER}"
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

    cluster.run(&format!("resume plan backup low-0.json.report low-1.json.report --era 2 --base high --out high.json {CLUSTER}")).expect_code(0);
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
            "resume plan backup --base low --out low.json {CLUSTER}"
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
    let mut peer = cluster
        .build_command("node run --config node-1/node.toml")
        .spawn()
        .unwrap();
    let run = cluster.run("node run --config node-0/old.toml");
    peer.kill().unwrap();
    peer.wait().unwrap();
    assert!(
        run.stderr.contains("resumed the ledger in era 1"),
        "{run:#?}"
    );

    install_record(&cluster, "low", 0).expect_error(0, "rolled-back-");
    cluster.run("local start --dir .").expect_code(0);
    cluster.signal_node(2, Signal::KILL);
    assert_eq!(send_transfer(&cluster, 3)["is_duplicate"], false);
}

#[test]
fn local_resume_replaces_damaged_directories_and_accepts_an_outdated_cluster_file() {
    let cluster = Fixture::start_cluster(4);
    let genesis_file = cluster.read_file("cluster.toml");
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    send_transfer(&cluster, 4);
    cluster.get_balance(2);
    remove_directories(&cluster, &[]);
    cluster.write_file("cluster.toml", &genesis_file);
    for (node, kept_percent) in [(0, 50), (1, 0)] {
        for entry in fs::read_dir(cluster.get_path(&format!("node-{node}/data"))).unwrap() {
            let path = entry.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            let offset = bytes.len() * kept_percent / 100;
            bytes[offset..].fill(0x55);
            fs::write(path, bytes).unwrap();
        }
    }
    cluster.run("local resume --dir .").expect_code(0);
    assert_eq!(cluster.get_balance(2), "1000004.00");
    cluster
        .run_as_bank(3, "transfer send --to bank-1 --amount 1")
        .expect_code(1);
    execute_command(&cluster, "resume-bank --bank bank-3").expect_code(0);
}

/// The same link before the resumption is the control.
#[test]
fn camt053_link_of_an_earlier_era_gets_no_page() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    (1..=2).for_each(|number| drop(send_transfer(&cluster, number)));
    let (gateway, path) = (Gateway::start(&cluster, 2), "/v1/accounts/EUR/statement");
    let response = gateway.send_request(
        "GET",
        &format!("{path}?format=camt053&page_size=1"),
        &[],
        "",
    );
    let link = response.headers()["link"].to_str().unwrap();
    let path = format!("{path}{}", link.split(['<', '>']).nth(1).unwrap());
    read_body(gateway.send_request("GET", &path, &[], ""), 200);

    remove_directories(
        &cluster,
        &["node-0/data", "node-1/data", "node-2/data", "node-3/data"],
    );
    cluster
        .run("local resume --dir . --backup backup")
        .expect_code(0);
    (3..=4).for_each(|number| drop(send_transfer(&cluster, number)));
    let body = read_body(
        Gateway::start(&cluster, 2).send_request("GET", &path, &[], ""),
        400,
    );
    assert!(body.contains("has no page"), "{body}");
}

/// Runs all nodes on empty disks until each has left the role `starting`, and returns their roles.
fn run_nodes_on_empty_disks(cluster: &Fixture) -> [Value; 4] {
    remove_directories(
        cluster,
        &["node-0/data", "node-1/data", "node-2/data", "node-3/data"],
    );
    let processes = [0, 1, 2, 3].map(|node| {
        let arguments = format!("node run --config node-{node}/node.toml");
        cluster.build_command(&arguments).spawn().unwrap()
    });
    let mut roles = <[Value; 4]>::default();
    wait_until("every node has started", || {
        let status = cluster.get_status();
        roles = [0, 1, 2, 3].map(|index| status["nodes"][index]["role"].clone());
        (roles.iter()).all(|role| role == "recovering" || role == "voting")
    });
    for mut process in processes {
        process.kill().unwrap();
        process.wait().unwrap();
    }
    roles
}

/// Era 0 and the start on installed directories are the controls.
#[test]
fn empty_disks_do_not_repeat_an_era_whose_base_is_genesis() {
    let cluster = Fixture::start_cluster(4);
    assert_eq!(run_nodes_on_empty_disks(&cluster), ["recovering"; 4]);
    let report = cluster.run("local resume --dir . --json").expect_json(0);
    assert_eq!(report["resumption"]["base_height"], 0);
    send_transfer(&cluster, 1);
    assert_eq!(run_nodes_on_empty_disks(&cluster), ["recovering"; 4]);
}
