//! What a restored base keeps besides the balances.

use super::{DATA_DIRECTORIES, create_backup, remove_directories};
use crate::administration::commands::CLUSTER;
use crate::fixture::Fixture;
use crate::import::dates::{
    run_until_settled, start_cluster_with_short_id_window, wait_for_id_expiry,
};
use crate::statements::pruned_entries::advance_time;
use crate::storage::released_formats::{assert_statements_unchanged, copy_format};

fn wait_for_history(cluster: &Fixture) {
    (cluster.run(&format!("status --wait 2m --history {CLUSTER}"))).expect_code(0);
}

#[test]
fn marker_and_closed_statement_survive_the_loss_of_all_disks() {
    let cluster = start_cluster_with_short_id_window();
    let send_undated = || cluster.run_as_bank(1, "transfer send --to bank-2 --amount 1 --id A");
    run_until_settled(send_undated);
    wait_for_id_expiry(&cluster);
    let export = format!(
        "account statement --from 2001-01-01 --to {}",
        advance_time(&cluster)
    );
    let statement = cluster.run_as_bank(1, &export).expect_json(0);
    assert_eq!(statement["entries"].as_array().unwrap().len(), 2);
    create_backup(&cluster);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    (cluster.run("local resume --dir . --backup backup --last-command 0")).expect_code(0);

    assert_eq!(send_undated().expect_json(4)["reason"], "id_reused");
    assert_eq!(cluster.get_balance(2), "1000001.00");
    wait_for_history(&cluster);
    let later_statement = cluster.run_as_bank(1, &export).expect_json(0);
    assert_eq!(later_statement["entries"], statement["entries"]);
}

#[test]
fn ledger_of_a_release_resumes_without_having_run_the_current_rules() {
    for format in [2, 3] {
        let cluster = copy_format(format);
        for name in ["node-1/data", "node-3/data"] {
            std::fs::remove_dir_all(cluster.get_path(name)).unwrap();
        }
        (cluster.run("local resume --dir . --backup backup --last-command 0")).expect_code(0);
        wait_for_history(&cluster);
        assert_statements_unchanged(&cluster);
        (cluster.run_as_bank(1, "transfer send --to bank-2 --amount 0.01")).expect_code(0);
    }
}
