//! Runs every block of the operator's guide and of administration.md as written, under load, on
//! four owners' machines. Node 0 archives, node 1 keeps its log, and nodes 2 and 3 prune.

mod bank;
mod machine;
mod pages;
mod runner;
mod service;
mod site;
mod slips;

use std::fs;

use self::bank::{Load, check_statement};
use self::runner::Runner;
use self::site::{FOUNDING, Site};
use crate::fixture::wait_until;

const SMALL_STORAGE: &str =
    "storage = { local_log_mib = 1, segment_kib = 64, checkpoint_operation_count = 200 }";

#[test]
fn procedures_run_as_written() {
    run_procedures(Runner::new(false));
}

#[test]
fn procedures_survive_a_kill_at_every_step() {
    run_procedures(Runner::new(true));
}

fn run_procedures(runner: Runner) {
    let mut site = Site::new(runner);
    found_cluster(&site);
    site.runner
        .add_settings(&site.owners[0], "Configure", 0, SMALL_STORAGE);
    site.runner.run_block(&site.owners[0], "Configure", 1);
    configure_pruning(&site, 2);
    configure_pruning(&site, 3);
    let load = Load::start(&site.banks);
    site.execute_commands("Retention", 0, 1);
    wait_until_first_segment_is_removed(&site, &[0, 3]);
    permit_pruning_on_all_nodes(&site);
    wait_until_first_segment_is_removed(&site, &[2]);

    site.runner.run_block(&site.owners[1], "Watch", 0);
    site.execute_commands("Run a command", 1, 0);
    site.execute_commands("Actions", 0, 1);
    execute_batch(&site);
    change_address(&site, 0);
    move_without_a_command(&site);
    upgrade_node(&site, 2);
    back_up_with_archive(&site, 0);
    // The backup is older than the key's revocation when it is restored.
    site.runner.run_block(&site.owners[3], "Back up", 0);
    replace_key(&site, 3);
    restore_with_votes(&site, 3);
    site.runner.run_block(&site.owners[3], "Recover", 0);
    // This restore finds the `data.old` of the first.
    site.runner.run_block(&site.owners[3], "Restore", 0);
    site.runner.run_block(&site.owners[3], "Restore", 1);
    let files = site.owners[3].run("ls /var/lib/dimora").expect_code(0);
    assert!(!files.stdout.contains("data.old"), "{files:?}");
    move_node(&mut site, 2);
    recover_from_losses(&site);

    let payer = load.stop_and_check();
    payer.check_renewals();
    let ids = payer.list_ids();
    check_statement(&site.banks, &ids);
    check_ledgers(&site, ids.len());
    site.runner.pages.check_all_blocks_used();
}

fn found_cluster(site: &Site) {
    let Site { runner, owners, .. } = site;
    site.assemble_cluster_file();
    for owner in owners {
        runner.run_block(owner, FOUNDING, 4);
    }
    site.found_ledger();
    runner.run_block(&owners[0], FOUNDING, 8);
}

fn execute_batch(site: &Site) {
    const HEADING: &str = "Many actions in one command";
    let block = site.runner.pages.use_block(HEADING, 0);
    let path = site.ann.get_path(block.file_name.as_ref().unwrap());
    std::fs::write(path, &block.text).unwrap();
    site.execute_commands(HEADING, 1, 1);
}

fn wait_until_first_segment_is_removed(site: &Site, nodes: &[usize]) {
    let path = "/var/lib/dimora/data/segment-000000000001.log";
    wait_until("the first segment is archived or pruned", || {
        (nodes.iter()).all(|node| !site.owners[*node].get_path(path).exists())
    });
}

fn permit_pruning_on_all_nodes(site: &Site) {
    let creation =
        "dimora admin create --sequence $N --output $N.json set-retention --keep-log-mib 0";
    site.execute_command(creation, 1);
}

fn configure_pruning(site: &Site, node: usize) {
    site.get_status();
    site.runner
        .add_settings(&site.owners[node], "Configure", 2, SMALL_STORAGE);
    site.runner
        .run_block(&site.owners[node], "Restart and upgrade", 0);
}

fn change_address(site: &Site, node: usize) {
    site.set_node_address(node, 4);
    site.runner
        .run_block(&site.owners[node], "Change a node's address", 1);
    assert_eq!(
        site.get_status()["nodes"][node]["address"],
        site.format_address(4)
    );
}

fn move_without_a_command(site: &Site) {
    const HEADING: &str = "Reach a node without a command";
    let address = site.format_address(6);
    for (node, owner) in site.owners.iter().enumerate() {
        let (index, setting) = match node {
            1 => (0, "listen_address"),
            _ => (1, "peer_addresses.1"),
        };
        site.runner
            .add_settings(owner, HEADING, index, &format!("{setting} = {address:?}"));
        site.runner.run_block(owner, HEADING, 2);
    }
    site.set_node_address(1, 6);
    site.get_status();
}

fn upgrade_node(site: &Site, node: usize) {
    let (runner, owner) = (&site.runner, &site.owners[node]);
    for command in &runner.pages.use_block("Install", 0).list_commands()[..2] {
        runner.run_step(owner, owner, command);
    }
    runner.run_block(owner, "Restart and upgrade", 0);
}

fn back_up_with_archive(site: &Site, node: usize) {
    let (runner, owner) = (&site.runner, &site.owners[node]);
    let mut output = String::new();
    for command in runner.pages.use_block("Back up", 0).list_commands() {
        let command = command.replace(
            "backup create",
            "backup create --archive /srv/dimora-archive",
        );
        output = runner.run_step(owner, owner, &command);
    }
    assert!(output.contains("Valid ledger: blocks 1 to"), "{output}");
    site.get_status();
}

fn replace_key(site: &Site, node: usize) {
    let owner = &site.owners[node];
    site.runner.run_block(owner, "Replace the key", 0);
    site.set_node_key(node, owner, "/var/lib/dimora/new.key.pub");
    site.runner.run_block(owner, "Replace the key", 1);
    site.revoke_node_key(node);
}

fn move_node(site: &mut Site, node: usize) {
    const MOVE: &str = "Move to a new machine";
    let (old_machine, new_machine) = (&site.owners[node], site.install_node_machine(5));
    site.runner.run_block(old_machine, MOVE, 0);
    site.set_node_address(node, 5);
    site.set_node_key(node, &new_machine, "/var/lib/dimora/node.key.pub");
    site.ann
        .send_file("cluster.toml", &new_machine, "cluster.toml");
    site.runner.run_block(&new_machine, MOVE, 1);
    site.owners[node] = new_machine;
    configure_pruning(site, node);
    site.revoke_node_key(node);
}

/// Runs every step of a restore that keeps the journal, except the final wait for all nodes.
fn restore_with_votes(site: &Site, node: usize) {
    let (runner, owner) = (&site.runner, &site.owners[node]);
    let mut commands = runner.pages.use_block("Restore", 0).list_commands();
    let block = (runner.pages).use_block("Restore while the ledger is stalled", 0);
    commands.splice(1..2, block.list_commands());
    commands.pop();
    for command in commands {
        runner.run_step(owner, owner, &command);
    }
}

/// A power loss of all machines, and then the loss of one disk.
fn recover_from_losses(site: &Site) {
    for owner in &site.owners {
        owner.service.reboot_machine();
    }
    site.runner.run_block(&site.owners[1], "Recover", 0);
    let owner = &site.owners[3];
    owner.run("systemctl stop dimora").expect_code(0);
    fs::remove_dir_all(owner.get_path("/var/lib/dimora/data")).unwrap();
    site.runner.run_block(owner, "Recover", 0);
}

/// Checks the effect of each command, and every node's role and files.
fn check_ledgers(site: &Site, payment_count: usize) {
    let status = site.get_status();
    assert_eq!(status["voting_node_count"], 4);
    assert_eq!(status["problems"], serde_json::json!([]));
    let funding_cents = 50_000 - 20_000;
    for (key, cents) in [
        ("bank-a", 100_000_000 + funding_cents - payment_count),
        ("bank-b", 25_000_000 + payment_count),
        ("bank-c-2", 0),
        ("bank-d", 50_000_000),
    ] {
        let script =
            format!("dimora account balance --json --cluster cluster.toml --key {key}.key");
        let accounts = site.banks.run(&script).expect_json(0);
        assert_eq!(
            accounts[0]["balance"],
            format!("{}.{:02}", cents / 100, cents % 100)
        );
    }
    let expected_members = site.runner.run_block(&site.ann, "The cluster file", 0);
    for (node, owner) in site.owners.iter().enumerate() {
        assert_eq!(
            site.runner.run_block(owner, "The cluster file", 0),
            expected_members
        );
        let archive = if node == 0 {
            "--archive /srv/dimora-archive"
        } else {
            ""
        };
        let script =
            format!("dimora verify ledger /var/lib/dimora/data {archive} --cluster cluster.toml");
        owner.run(&script).expect_code(0);
    }
}
