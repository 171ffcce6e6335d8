//! A node reports an update that its ledger has lost, as after all nodes went back to older copies.

use std::fs;
use std::process::Command;

use dimora_ledger::testing::derive_test_key;
use dimora_types::{AdminAction, BankId, Outcome, Problem, SecretKey, Submitter};

use crate::fixture::{Cluster, wait_until};

const UPDATES_NAME: &str = "cluster-updates";

/// Returns true if the ledger has executed the command, and false if it has rejected it.
async fn replace_bank_key(cluster: &Cluster, sequence: u64, bank: u32) -> bool {
    let action = AdminAction::SetBankKey {
        bank: BankId(bank),
        public_key: SecretKey::from_seed([9; 32]).public_key(),
    };
    let operator_key = derive_test_key(Submitter::Operator(0));
    let mut operator = cluster.connect(0, operator_key).await;
    let receipt = operator
        .submit(cluster.spec.sign_command(sequence, action))
        .await;
    matches!(receipt.unwrap().outcome(), Outcome::Admin(Ok(_)))
}

/// Returns a stopped cluster that has lost command 1, and the file of updates that holds it.
async fn lose_command() -> (Cluster, Vec<u8>) {
    let mut cluster = Cluster::start().await;
    let paths = [0, 1, 2, 3].map(|index| cluster.build_config(index).data_directory);
    (0..4).for_each(|index| cluster.stop_node(index));
    for path in &paths {
        let mut copy = Command::new("cp");
        copy.arg("-a").arg(path).arg(path.with_extension("copy"));
        assert!(copy.status().unwrap().success());
    }
    (0..4).for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready().await;
    assert!(replace_bank_key(&cluster, 1, 1).await);
    let updates_path = paths[0].join(UPDATES_NAME);
    wait_until("node 0 stores the update", async || updates_path.exists()).await;

    (0..4).for_each(|index| cluster.stop_node(index));
    let updates = fs::read(&updates_path).unwrap();
    for path in &paths {
        fs::remove_dir_all(path).unwrap();
        fs::rename(path.with_extension("copy"), path).unwrap();
    }
    (cluster, updates)
}

async fn expect_problem(mut cluster: Cluster, updates: Vec<u8>) {
    fs::write(
        cluster.build_config(0).data_directory.join(UPDATES_NAME),
        updates,
    )
    .unwrap();
    (0..4).for_each(|index| cluster.start_node(index));
    wait_until("the status names the update", async || {
        let status = cluster.get_node(0).get_status();
        status
            .problems
            .contains(&Problem::UnexecutedUpdate { sequence: 1 })
    })
    .await;
}

#[tokio::test]
async fn update_that_the_ledger_has_not_executed_is_a_problem() {
    let (cluster, updates) = lose_command().await;
    expect_problem(cluster, updates).await;
}

#[tokio::test]
async fn update_whose_number_another_command_has_taken_is_a_problem() {
    let (mut cluster, updates) = lose_command().await;
    (0..4).for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready().await;
    assert!(replace_bank_key(&cluster, 1, 2).await);
    (0..4).for_each(|index| cluster.stop_node(index));
    expect_problem(cluster, updates).await;
}

#[tokio::test]
async fn update_whose_number_the_ledger_has_rejected_is_a_problem() {
    const UNKNOWN_BANK: u32 = 9999;
    let (mut cluster, updates) = lose_command().await;
    (0..4).for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready().await;
    assert!(!replace_bank_key(&cluster, 1, UNKNOWN_BANK).await);
    assert!(replace_bank_key(&cluster, 2, 2).await);
    (0..4).for_each(|index| cluster.stop_node(index));
    expect_problem(cluster, updates).await;
}
