//! What format 4 stored across a resumption opens whole. `tests/fixtures/write-cluster` wrote the fixture:
//! an era record that rolls a payment back, and repeats a sealed funding and a suspension.

use std::fs;

use super::released_formats::{
    assert_load_settled_once, assert_statements_unchanged, copy_format, run_with_cluster,
    start_format,
};
use crate::fixture::format_id;

const FORMAT: &str = "4-resumed";

#[test]
fn both_eras_replay_to_their_certified_hashes() {
    let fixture = copy_format(FORMAT);
    for directory in ["node-0/data", "node-3/data", "backup"] {
        let run = run_with_cluster(&fixture, &format!("verify ledger {directory}"));
        let report = run.expect_json(0);
        assert!(report["transfer_count"].as_u64() > Some(566), "{report}");
    }
}

#[test]
fn only_the_receipts_after_the_base_are_rolled_back() {
    let fixture = copy_format(FORMAT);
    let verify = |name| run_with_cluster(&fixture, &format!("verify receipt receipts/{name}.json"));
    for name in ["return", "text-id", "command-14", "after-resumption"] {
        verify(name).expect_code(0);
    }
    assert_eq!(
        verify("rolled-back").expect_json(1)["reason"],
        "rolled_back"
    );
}

#[test]
fn a_cluster_file_and_a_cursor_from_before_the_era_continue() {
    let fixture = start_format(FORMAT);
    let current = run_with_cluster(&fixture, "cluster show").expect_json(0);
    fixture.write_file(
        "cluster.toml",
        &fixture.read_file("cluster-before-era.toml"),
    );
    run_with_cluster(&fixture, "cluster update --timeout 60s").expect_code(0);
    assert_eq!(
        run_with_cluster(&fixture, "cluster show").expect_json(0),
        current
    );

    let cursor = fixture.read_file("cursor.txt");
    let watch = format!("account watch --count 1 --cursor {}", cursor.trim());
    assert_eq!(fixture.run_as_bank(2, &watch).expect_json(0)["sequence"], 6);
}

#[test]
fn released_ids_find_their_payments() {
    let fixture = start_format(FORMAT);
    assert_statements_unchanged(&fixture);
    assert_load_settled_once(&fixture);
    let balances = [1, 2, 3].map(|bank| fixture.get_balance(bank));
    for (bank, name) in [(1, "message.xml"), (3, "numeric.csv")] {
        let run = fixture.run_as_bank(bank, &format!("transfer import {name} --allow-old-file"));
        assert_eq!(run.expect_json(0)["counts"]["duplicate"], 1, "{name}");
    }
    let send = |bank, options: &str| fixture.run_as_bank(bank, &format!("transfer send {options}"));
    let (original_id, return_id) = (format_id(9), format_id(10));
    for repeat in [
        send(1, "--id INV-007 --to DIMOZZ02XYZ --amount 7"),
        send(
            3,
            &format!("--id {return_id} --to bank-1 --amount 1 --return-of {original_id}"),
        ),
    ] {
        assert_eq!(repeat.expect_json(0)["is_duplicate"], true);
    }
    let rewrite = send(1, "--id inv-7 --to DIMOZZ02XYZ --amount 7");
    assert_eq!(rewrite.expect_json(4)["reason"], "similar_id");
    assert_eq!([1, 2, 3].map(|bank| fixture.get_balance(bank)), balances);
}

#[test]
fn a_backup_from_before_the_era_restores() {
    let fixture = copy_format(FORMAT);
    fs::remove_dir_all(fixture.get_path("node-3/data")).unwrap();
    run_with_cluster(&fixture, "backup restore backup node-3/data").expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    run_with_cluster(&fixture, "status --wait 60s --history").expect_code(0);
    assert_statements_unchanged(&fixture);
}
