//! Plans and installations with stale, outdated and interrupted inputs.

use std::fs;

use super::records::NodeProcess;
use super::{
    DATA_DIRECTORIES, create_backup, remove_directories, run_plan, send_transfer, verify_receipt,
};
use crate::administration::commands::{CLUSTER, execute_command, run_as_operator};
use crate::fixture::{Fixture, Run};

/// Installs `record.json` from `base`.
pub fn install_record(cluster: &Fixture, node: u32) -> Run {
    let _ = fs::remove_file(cluster.get_path(&format!("confirmation-{node}.json")));
    let options = format!("--config node-{node}/node.toml --base base");
    cluster.run(&format!(
        "resume install record.json {options} --output confirmation-{node}.json"
    ))
}

/// Signs `record.json`, installs it on `nodes`, and starts its era. `options` go to the operators' commands.
pub fn start_era(cluster: &Fixture, nodes: &[u32], options: &str) {
    for operator in [1, 2] {
        run_as_operator(cluster, operator, &format!("sign record.json {options}")).expect_code(0);
    }
    let mut command = format!("resume start record.json {CLUSTER} {options}");
    for node in nodes {
        install_record(cluster, *node).expect_code(0);
        command += &format!(" confirmation-{node}.json");
    }
    cluster.run(&command).expect_code(0);
}

#[test]
fn plan_refuses_blocks_and_receipts_of_an_era_that_the_cluster_file_lacks() {
    let cluster = Fixture::start_cluster(4);
    let old_file = cluster.read_file("cluster.toml");
    create_backup(&cluster);
    // Era 1 rolls this block back, so with the newest file its receipt and its backup are no objection.
    send_transfer(&cluster, 1);
    remove_directories(&cluster, &[]);
    (cluster.run(&format!("backup create node-0/data rolled-back {CLUSTER}"))).expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    (cluster.run("local resume --dir . --backup backup --last-command 0")).expect_code(0);
    send_transfer(&cluster, 2);
    (cluster.run(&format!("backup create node-0/data newer {CLUSTER}"))).expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES);

    let sources =
        "newer rolled-back --receipt receipt-1.json --receipt receipt-2.json --last-command 1";
    run_plan(&cluster, sources).expect_code(0);
    cluster.write_file("cluster.toml", &old_file);
    let run = run_plan(&cluster, sources).expect_code(2);
    for name in ["newer", "receipt-2.json"] {
        assert!(
            run.stderr.contains(&format!("{name} shows block")),
            "{run:#?}"
        );
    }
}

/// Returns a running cluster, and the arguments of a plan from copies that were made before its last start.
fn copy_current_disks() -> (Fixture, &'static str) {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    remove_directories(&cluster, &[]);
    for node in 0..4 {
        let export = format!("resume export --config node-{node}/node.toml --output {node}.report");
        cluster.run(&export).expect_code(0);
    }
    (cluster.run(&format!("backup create node-0/data backup {CLUSTER}"))).expect_code(0);
    let arguments = "backup 0.report 1.report 2.report 3.report --last-command 0";
    assert!(is_plan_complete(&cluster, arguments));
    cluster.run("local start --dir .").expect_code(0);
    (cluster, arguments)
}

fn is_plan_complete(cluster: &Fixture, arguments: &str) -> bool {
    run_plan(cluster, arguments).expect_json(0)["is_complete"] == true
}

#[test]
fn cluster_file_with_a_later_update_shows_that_copies_of_current_disks_are_old() {
    let (cluster, arguments) = copy_current_disks();
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    assert!(!is_plan_complete(&cluster, arguments));
}

/// A known issue: both plans have the same input.
#[test]
#[should_panic(expected = "old copies count as current disks")]
fn old_copies_of_disks_do_not_prove_a_plan_complete() {
    let (cluster, arguments) = copy_current_disks();
    send_transfer(&cluster, 2);
    assert!(
        !is_plan_complete(&cluster, arguments),
        "old copies count as current disks"
    );
}

#[test]
fn party_with_updates_that_an_era_has_dropped_learns_of_that_era() {
    let cluster = Fixture::start_cluster(4);
    let old_file = cluster.read_file("cluster.toml");
    create_backup(&cluster);
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    execute_command(&cluster, "resume-bank --bank bank-3").expect_code(0);
    cluster.write_file("bank.toml", &cluster.read_file("cluster.toml"));
    cluster
        .run("cluster update --cluster bank.toml")
        .expect_code(0);
    remove_directories(&cluster, &DATA_DIRECTORIES[1..]);
    cluster.write_file("cluster.toml", &old_file);
    run_plan(&cluster, "backup --last-command 0").expect_code(0);
    start_era(&cluster, &[1, 2, 3], "");
    let _nodes = [1, 2, 3].map(|node| NodeProcess::spawn(&cluster, node));
    (cluster.run_as_bank(1, "account balance --timeout 60s")).expect_code(0);

    let config = cluster.read_file("node-0/node.toml");
    cluster.write_file(
        "node-0/old.toml",
        &config.replace("cluster.toml", "bank.toml"),
    );
    let run = cluster.run("node run --config node-0/old.toml");
    assert!(
        run.stderr.contains("resumed the ledger in era 1"),
        "{run:#?}"
    );
    // The era's own updates first reach the number of the file's last one, and then pass it.
    for (action, sequence) in [("resume-bank", 2), ("suspend-bank", 3), ("", 4)] {
        let run = cluster.run("cluster update --cluster bank.toml");
        assert!(
            run.code != 0 && run.stderr.contains("it runs in era 1"),
            "{run:#?}"
        );
        if !action.is_empty() {
            let _ = fs::remove_file(cluster.get_path(&format!("command-{sequence}.json")));
            execute_command(&cluster, &format!("{action} --bank bank-3")).expect_code(0);
        }
    }
    cluster
        .run(&format!("cluster update {CLUSTER}"))
        .expect_code(0);
}

#[test]
fn era_starts_behind_an_accepted_update_without_a_receipt() {
    let cluster = Fixture::start_cluster(4);
    execute_command(&cluster, "suspend-bank --bank bank-3").expect_code(0);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    remove_directories(&cluster, &DATA_DIRECTORIES[2..]);
    cluster.write_file("bank.toml", &cluster.read_file("cluster.toml"));
    let mut spec: dimora_types::ClusterSpec =
        toml::from_str(&cluster.read_file("cluster.toml")).unwrap();
    spec.updates[0].receipt = None;
    let file = dimora_types::ClusterFile::new(spec).unwrap();
    cluster.write_file("cluster.toml", &file.to_toml());
    let digest = file.compute_unproven_digest().unwrap();
    // Nodes 0 and 1 have the update's receipt in their directories.
    for name in ["node-2/node.toml", "node-3/node.toml"] {
        let config = cluster.read_file(name);
        cluster.write_file(name, &format!("accept_updates = \"{digest}\"\n{config}"));
    }
    let option = format!("--accept-updates {digest}");
    run_plan(&cluster, &format!("node-0/data --last-command 1 {option}")).expect_code(0);
    start_era(&cluster, &[0, 1, 2], &option);
    install_record(&cluster, 3).expect_code(0);

    let _nodes = [0, 2, 3].map(|node| NodeProcess::spawn(&cluster, node));
    let payment = "transfer send --to bank-2 --amount 1 --key banks/bank-1.key --timeout 60s";
    cluster
        .run(&format!("{payment} --cluster bank.toml"))
        .expect_code(0);
    cluster
        .run(&format!("{payment} {CLUSTER} {option}"))
        .expect_code(0);
    cluster
        .run(&format!("cluster update {CLUSTER}"))
        .expect_code(0);
    verify_receipt(&cluster, 1).expect_code(0);
}

/// Each state is one in which a kill or a full disk can leave the move of the node's files.
#[test]
fn installation_continues_after_an_interruption_at_any_file_of_the_move() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    send_transfer(&cluster, 1);
    cluster.get_balance(2);
    remove_directories(&cluster, &DATA_DIRECTORIES[1..]);
    let saved = cluster.get_path("saved");
    fs::rename(cluster.get_path("node-0/data"), &saved).unwrap();
    run_plan(&cluster, "backup --last-command 0").expect_code(0);
    start_era(&cluster, &[1, 2, 3], "");
    let mut names = Vec::from_iter(
        fs::read_dir(&saved)
            .unwrap()
            .map(|it| it.unwrap().file_name()),
    );
    names.sort();
    let data = cluster.get_path("node-0/data");
    // Without the subdirectory, the state is one that release 0.3.0 has left.
    for subdirectory in ["rolled-back-1-unfinished", "rolled-back-1-random"] {
        for moved_count in 0..=names.len() {
            let _ = fs::remove_dir_all(&data);
            fs::create_dir_all(data.join(subdirectory)).unwrap();
            for (index, name) in names.iter().rev().enumerate() {
                let directory = if index < moved_count {
                    subdirectory
                } else {
                    ""
                };
                fs::copy(saved.join(name), data.join(directory).join(name)).unwrap();
            }
            install_record(&cluster, 0).expect_code(0);
            assert!(!data.join("rolled-back-1-unfinished").exists());
        }
        names.reverse();
    }
    cluster.run("local start --dir .").expect_code(0);
    assert_eq!(cluster.get_balance(2), "1000000.00");
}

#[test]
fn node_whose_key_has_changed_in_the_era_installs_late() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    remove_directories(&cluster, &DATA_DIRECTORIES[1..]);
    run_plan(&cluster, "backup --last-command 0").expect_code(0);
    start_era(&cluster, &[1, 2, 3], "");
    let _nodes = [1, 2, 3].map(|node| NodeProcess::spawn(&cluster, node));
    (cluster.run_as_bank(1, "account balance --timeout 60s")).expect_code(0);
    cluster.run("keygen --output new.key").expect_code(0);
    execute_command(&cluster, "set-node-key --node 0 --public-key new.key.pub").expect_code(0);
    fs::rename(
        cluster.get_path("new.key"),
        cluster.get_path("node-0/node.key"),
    )
    .unwrap();
    install_record(&cluster, 0).expect_code(0);
    let _node = NodeProcess::spawn(&cluster, 0);
    (cluster.run(&format!("status --wait 2m {CLUSTER}"))).expect_code(0);
}

#[test]
fn node_that_has_missed_an_era_confirms_the_next_record() {
    let cluster = Fixture::start_cluster(4);
    let old_file = cluster.read_file("cluster.toml");
    create_backup(&cluster);
    send_transfer(&cluster, 1);
    cluster.get_balance(2);
    remove_directories(&cluster, &DATA_DIRECTORIES[1..]);
    run_plan(&cluster, "backup --last-command 0").expect_code(0);
    start_era(&cluster, &[1, 2, 3], "");
    fs::rename(
        cluster.get_path("record.json"),
        cluster.get_path("era-1.json"),
    )
    .unwrap();
    let arguments = "backup --last-command 1 --command era-1.json";
    let new_file = cluster.read_file("cluster.toml");
    cluster.write_file("cluster.toml", &old_file);
    run_plan(&cluster, arguments).expect_error(2, "the cluster file lacks era 1");

    cluster.write_file("cluster.toml", &new_file);
    run_plan(&cluster, arguments).expect_code(0);
    start_era(&cluster, &[0, 1, 2], "");
}
