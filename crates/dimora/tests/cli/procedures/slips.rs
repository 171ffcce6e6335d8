//! Slips after which a node cannot help itself. `status` must name the way out, and the guide must
//! lead there.

use std::fs;

use super::bank::Load;
use super::machine::Machine;
use super::runner::Runner;
use super::site::Site;
use super::{
    configure_pruning, found_cluster, permit_pruning_on_all_nodes, restore_with_votes,
    wait_until_first_segment_is_removed,
};
use crate::fixture::wait_until;

fn wait_for_status_text(site: &Site, expected: &str) {
    wait_until(&format!("status prints {expected:?}"), || {
        let status = site.ann.run("dimora status --cluster cluster.toml");
        status.stdout.contains(expected)
    });
}

fn read_metrics(machine: &Machine) -> String {
    let url = format!("http://127.0.0.1:{}/metrics", machine.environment.http_port);
    let mut response = ureq::get(url).call().unwrap();
    response.body_mut().read_to_string().unwrap()
}

/// Only a log from block 1 can replace the checkpoint.
fn damage_checkpoint(owner: &Machine) {
    owner.run("systemctl stop dimora").expect_code(0);
    for name in ["checkpoint", "checkpoint.copy"] {
        let path = owner.get_path(&format!("/var/lib/dimora/data/{name}"));
        let mut content = fs::read(&path).unwrap();
        let index = content.len() / 2;
        content[index] ^= 1;
        fs::write(path, content).unwrap();
    }
    owner.run("systemctl start dimora").expect_code(0);
}

#[test]
fn node_whose_peers_have_pruned_is_restored_from_another_owners_backup() {
    let site = Site::new(Runner::new(false));
    let Site { runner, owners, .. } = &site;
    found_cluster(&site);
    permit_pruning_on_all_nodes(&site);
    (0..4).for_each(|node| configure_pruning(&site, node));
    let load = Load::start(&site.banks);
    wait_until_first_segment_is_removed(&site, &[0, 1, 2, 3]);

    damage_checkpoint(&owners[3]);
    wait_for_status_text(
        &site,
        "if this lasts, restore this node from a newer backup",
    );
    let status = site
        .ann
        .run("dimora status --cluster cluster.toml --wait 1s");
    status.expect_error(3, "not every node is voting");

    runner.run_block(&owners[0], "Back up", 0);
    owners[0].send_file("/srv/dimora-backup", &owners[3], "/srv/dimora-backup");
    runner.run_block(&owners[3], "Restore", 0);
    // Every quorum now needs the restored node.
    owners[1].run("systemctl stop dimora").expect_code(0);
    load.stop_and_check();
}

#[test]
fn two_damaged_nodes_that_keep_their_votes_end_the_stall_by_a_restore() {
    let site = Site::new(Runner::new(false));
    let Site { runner, owners, .. } = &site;
    found_cluster(&site);
    permit_pruning_on_all_nodes(&site);
    (0..4).for_each(|node| configure_pruning(&site, node));
    let load = Load::start(&site.banks);
    wait_until_first_segment_is_removed(&site, &[0, 1, 2, 3]);
    owners[2..].iter().for_each(damage_checkpoint);
    wait_for_status_text(
        &site,
        "if this lasts, restore this node from a newer backup",
    );
    // They would go on voting until they are far behind.
    for owner in &owners[2..] {
        owner.run("systemctl stop dimora").expect_code(0);
    }
    wait_for_status_text(&site, "the ledger is stalled");

    runner.run_block(&owners[0], "Back up", 0);
    for node in [2, 3] {
        owners[0].send_file("/srv/dimora-backup", &owners[node], "/srv/dimora-backup");
        restore_with_votes(&site, node);
    }
    runner.run_block(&owners[3], "Recover", 0);
    load.stop_and_check();
}

#[test]
fn two_nodes_on_a_mistyped_data_directory_resume_on_their_own() {
    let site = Site::new(Runner::new(false));
    found_cluster(&site);
    let load = Load::start(&site.banks);
    let set_data_directory = |name: &str| {
        let edit = format!(
            "sed -i '/^data_directory/c data_directory = {name:?}' /var/lib/dimora/node.toml"
        );
        for script in [&edit, "systemctl stop dimora", "systemctl start dimora"] {
            for owner in &site.owners[..2] {
                owner.run(script).expect_code(0);
            }
        }
    };
    set_data_directory("date");
    wait_for_status_text(&site, "check their data_directory");
    wait_until(
        "only the other two nodes count as holders of all blocks",
        || {
            let metrics = read_metrics(&site.owners[2]);
            let reporter_count = metrics
                .matches("\ndimora_peer_oldest_block_height{")
                .count();
            reporter_count == 4 && metrics.contains("\ndimora_full_history_nodes 2.0\n")
        },
    );
    set_data_directory("data");
    site.runner.run_block(&site.owners[0], "Recover", 0);
    load.stop_and_check();
}

#[test]
fn the_journal_step_names_a_directory_without_votes() {
    let site = Site::new(Runner::new(false));
    let (pages, owner) = (&site.runner.pages, &site.owners[0]);
    found_cluster(&site);
    site.runner.run_block(owner, "Back up", 0);
    owner.run("systemctl stop dimora").expect_code(0);
    fs::write(owner.get_path("/var/lib/dimora/data/recovering"), "").unwrap();
    let block = pages.use_block("Restore while the ledger is stalled", 0);
    let run = owner.run(&block.list_commands()[0]);
    run.expect_error(2, "has lost its votes");
}
