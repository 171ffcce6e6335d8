//! `verify ledger` and `backup` on the data of real nodes.

use std::fs;
use std::os::unix::fs::MetadataExt;

use crate::fixture::{Fixture, wait_until};

#[test]
fn a_running_nodes_backup_verifies_and_restores() {
    let fixture = Fixture::start_cluster(4);
    let run = |arguments: &str| fixture.run(&format!("{arguments} --cluster cluster.toml"));
    let send = || {
        fixture
            .run_as_bank(1, "transfer send --to bank-2 --amount 12.50")
            .expect_code(0)
    };
    send();
    wait_until("node 0 stores the transfer", || {
        run("verify ledger node-0/data --json").expect_json(0)["transfer_count"] != 0
    });
    run("backup create node-0/data backup").expect_code(0);
    run("backup create node-0/data backup").expect_code(0);
    run("backup create node-0/data banks").expect_error(2, "must be empty");
    run("backup restore backup node-0/data").expect_error(2, "in use by another process");
    send();

    fixture.run("local stop --dir .").expect_code(0);
    fs::remove_dir_all(fixture.get_path("node-0/data")).unwrap();
    run("backup restore backup node-0/data").expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    wait_until("node 0 has caught up", || {
        let report = run("verify ledger node-0/data --json").expect_json(0);
        report["transfer_count"].as_u64() >= Some(2)
    });
    assert_eq!(fixture.get_balance(2), "1000025.00");

    let segment_path = fixture.get_path("backup/segment-000000000001.log");
    let mut bytes = fs::read(&segment_path).unwrap();
    bytes[200] ^= 1;
    fs::write(&segment_path, bytes).unwrap();
    run("verify ledger backup").expect_error(1, "segment-000000000001.log is damaged");
    run("backup restore backup restored").expect_error(1, "is damaged");
    assert!(!fixture.get_path("restored").exists());
    for directory in ["backup", "node-0/data"] {
        let path = fixture.get_path(directory);
        let files = fs::read_dir(&path).unwrap().map(|it| it.unwrap().path());
        // A running node may remove a file meanwhile.
        for metadata in files.chain([path]).filter_map(|it| it.metadata().ok()) {
            assert_eq!(metadata.mode() & 0o077, 0, "{directory}");
        }
    }
    run("verify ledger banks").expect_error(2, "holds no log segment");
    run("verify ledger absent").expect_error(2, "cannot open directory absent");
}
