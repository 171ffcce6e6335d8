//! Resumption after the loss of more than f disks.

mod campaign;
mod kept_state;
mod lost_commands;
mod positions;
mod records;
mod refusals;
mod running_watch;
mod sources;

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::administration::commands::{CLUSTER, execute_command};
use crate::fixture::{Fixture, Run, allocate_ports, format_id};
use crate::gateway::fixture::Gateway;
use crate::guide::run_page;
use crate::ledger::reports::{OFFLINE, ONLINE, read_ledger, select_fields, wait_for_directory};
use crate::ledger::watch::{AUDITOR, read_lines, register_auditor};

const DATA_DIRECTORIES: [&str; 4] = ["node-0/data", "node-1/data", "node-2/data", "node-3/data"];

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

fn read_credit(cluster: &Fixture, cursor: &str) -> Run {
    cluster.run_as_bank(2, &format!("account watch --count 1 --cursor {cursor}"))
}

fn remove_directories(cluster: &Fixture, names: &[&str]) {
    cluster.run("local stop --dir .").expect_code(0);
    for name in names {
        fs::remove_dir_all(cluster.get_path(name)).unwrap();
    }
}

/// Plans into `base` and `record.json`, in place of those of an earlier plan.
fn run_plan(cluster: &Fixture, arguments: &str) -> Run {
    let _ = fs::remove_dir_all(cluster.get_path("base"));
    let _ = fs::remove_file(cluster.get_path("record.json"));
    cluster.run(&format!(
        "resume plan {arguments} --base base --output record.json --json {CLUSTER}"
    ))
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

#[test]
fn runbook_runs_word_for_word() {
    let options = format!("--nodes 4 --base-port {}", allocate_ports(8));
    let stdout = run_page("disaster-recovery.md", &[("--nodes 4", options)]);
    assert!(stdout.contains("Era 2 has started"), "{stdout}");
    assert!(stdout.contains("1000012.50"), "{stdout}");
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
    register_auditor(&cluster);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    send_transfer(&cluster, 20);
    let kept_cursor = read_credit(&cluster, "start").expect_json(0)["cursor"].take();
    let kept_cursor = kept_cursor.as_str().unwrap();
    let lost_cursor = read_credit(&cluster, kept_cursor).expect_json(0)["cursor"].take();
    let old_lines = read_lines(&cluster, AUDITOR);
    execute_command(&cluster, "withdraw --bank bank-2 --amount 1000021.00+EUR").expect_code(0);
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    cluster
        .run("local resume --dir .")
        .expect_error(2, "no data directory or backup");
    cluster
        .run("local resume --dir . --backup backup --last-command 3 --command command-2.json --allow-overdraft 2")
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
        let names = [1, 2, 3].map(|index| commands[index]["actions"][0]["action"].clone());
        assert_eq!(names, ["withdraw", "suspend-bank", "start-era"]);
        let totals = &read_ledger(&cluster, source, "positions")["totals"][0];
        assert_eq!(totals["balance"], "1999979.00");
        assert_eq!(totals["is_reconciled"], true);
    }
    // Entry 2 exists again, and is another one.
    read_credit(&cluster, lost_cursor.as_str().unwrap()).expect_error(2, "rolled back");
    assert_eq!(send_transfer(&cluster, 20)["is_duplicate"], false);
    assert_eq!(
        read_credit(&cluster, kept_cursor).expect_json(0)["sequence"],
        3
    );
    let get_cursor = |index: usize| old_lines[index]["cursor"].as_str().unwrap();
    let watch = format!(
        "ledger watch {CLUSTER} --key auditor.key --cursor {}",
        get_cursor(2)
    );
    assert!(cluster.run(&watch).stderr.contains("rolled back"));
    let lines = read_lines(&cluster, &format!("{AUDITOR} --cursor {}", get_cursor(1)));
    assert_eq!(
        select_fields(&lines, "kind action amount"),
        json!([
            ["command", "withdraw", null],
            ["withdrawal", null, "1000021.00"],
            ["command", "suspend-bank", null],
            ["command", "start-era", null],
            ["transfer", null, "1.00"],
            ["transfer", null, "20.00"],
        ])
    );
    assert_eq!(cluster.get_balance(2), "0.00");
    cluster
        .run(&format!("verify ledger node-2/data {CLUSTER}"))
        .expect_code(0);

    // The next disaster loses the whole of era 1, with the commands that it has repeated.
    remove_directories(&cluster, &DATA_DIRECTORIES);
    cluster
        .run("local resume --dir . --backup backup --last-command 4 --allow-overdraft 2")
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

#[test]
fn running_gateway_continues_in_the_new_era() {
    let cluster = Fixture::start_cluster(4);
    let gateway = Gateway::start(&cluster, 1);
    let pay = |number| {
        let body = json!({ "id": format_id(number), "payee": "bank-2", "amount": "1.00", "currency": "EUR" });
        gateway.post_json("/v1/transfers", &body, 200)["is_duplicate"].take()
    };
    assert_eq!(pay(1), false);
    remove_directories(&cluster, &["node-2/data", "node-3/data"]);
    cluster.run("local resume --dir .").expect_code(0);
    assert_eq!([pay(1), pay(2)], [true, false]);
    assert_eq!(cluster.get_balance(2), "1000002.00");
}
