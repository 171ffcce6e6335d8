//! Everything that a release stored opens whole. `tests/fixtures/write-cluster` wrote the fixture of
//! each format: four nodes that were killed under load, after administration, a node's key change,
//! two replacements and a reservation. From format 2 on, node 1 prunes and node 2 archives.

use std::fmt::Display;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt as _;
use std::process::Command;

use dimora_types::{ClusterFile, NodeId, Proof, SecretKey, Signed};
use dimora_watchdog::EvidenceFile;

use crate::administration::node_replacement::{kill_node, start_all_nodes};
use crate::fixture::{Fixture, allocate_ports, format_id, wait_until};

const FIXTURE_BASE_PORT: u16 = 9300;
/// Both imported files, and six single transfers.
const TRANSFER_COUNT_AT_BACKUP: u64 = 506;

/// Defines, for each of the functions, a module with one test per released format.
macro_rules! test_each_format {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[test]
            fn format_1() {
                super::$name(1);
            }

            #[test]
            fn format_2() {
                super::$name(2);
            }

            #[test]
            fn format_3() {
                super::$name(3);
            }

            #[test]
            fn format_4() {
                super::$name(4);
            }
        }
    )*};
}

test_each_format!(
    ledgers_and_backups_replay_to_their_certified_hashes,
    receipts_and_evidence_verify,
    a_killed_cluster_resumes_and_pays_nothing_twice,
    administration_continues_under_the_last_operators,
    a_backup_restores,
    a_snapshot_restores,
    a_backup_from_before_a_revocation_restores,
);

pub fn copy_fixture() -> Fixture {
    copy_format(1)
}

pub fn start_fixture() -> Fixture {
    start_format(1)
}

/// Copies the fixture in the layout of a local cluster, and moves its nodes to free ports.
pub fn copy_format(format: impl Display) -> Fixture {
    let fixture = Fixture::new();
    let source = format!(
        "{}/tests/fixtures/format-{format}/.",
        env!("CARGO_MANIFEST_DIR")
    );
    let mut copy = Command::new("cp");
    copy.args(["-r", &source]).arg(fixture.get_path("."));
    assert!(copy.status().unwrap().success());
    let base_port = allocate_ports(8);
    for node in 0..4 {
        let [old, new] = [FIXTURE_BASE_PORT, base_port].map(|base| format!(":{}\"", base + node));
        let names = [
            "cluster.toml",
            "cluster-genesis.toml",
            "cluster-before-era.toml",
        ];
        for name in names.iter().filter(|name| fixture.get_path(name).exists()) {
            fixture.write_file(name, &fixture.read_file(name).replace(&old, &new));
        }
        let key = format!("node-{node}/node.key");
        fs::set_permissions(fixture.get_path(&key), Permissions::from_mode(0o600)).unwrap();
        let http_address = format!("127.0.0.1:{}", base_port + 4 + node);
        let arguments = format!("node init --key {key} --dir node-{node} --http {http_address}");
        run_with_cluster(&fixture, &arguments).expect_code(0);
        if let Ok(table) =
            fs::read_to_string(fixture.get_path(&format!("node-{node}/storage.toml")))
        {
            let name = format!("node-{node}/node.toml");
            fixture.write_file(&name, &(fixture.read_file(&name) + &table));
        }
    }
    fixture
}

pub fn start_format(format: impl Display) -> Fixture {
    let fixture = copy_format(format);
    fixture.run("local start --dir .").expect_code(0);
    run_with_cluster(&fixture, "cluster update --timeout 60s").expect_code(0);
    fixture
}

pub fn run_with_cluster(fixture: &Fixture, arguments: &str) -> crate::fixture::Run {
    fixture.run(&format!("{arguments} --json --cluster cluster.toml"))
}

fn read_statement(fixture: &Fixture, bank_number: u32) -> String {
    let access = format!("--cluster cluster.toml --key banks/bank-{bank_number}.key");
    let run = fixture.run(&format!("account statement --format csv {access}"));
    run.expect_code(0).stdout
}

pub fn assert_statements_unchanged(fixture: &Fixture) {
    for number in 1..=4 {
        let mut expected = fixture.read_file(&format!("statements/bank-{number}.csv"));
        // Before format 4 there was no `text_id` column, and no transfer had a note.
        if !expected.contains(",text_id\n") {
            expected = (expected.replace('\n', ",\n")).replacen('\n', "text_id\n", 1);
        }
        let statement = read_statement(fixture, number);
        assert!(statement.starts_with(&expected), "bank {number}");
    }
}

pub fn assert_load_settled_once(fixture: &Fixture) {
    let statement = read_statement(fixture, 3);
    for id in fixture.read_file("settled.txt").lines() {
        assert_eq!(statement.matches(id).count(), 1, "{id}");
    }
}

fn ledgers_and_backups_replay_to_their_certified_hashes(format: u32) {
    let fixture = copy_format(format);
    fixture.write_file(
        "cluster.toml",
        &start_format(format).read_file("cluster.toml"),
    );
    // The pruning node has the second file, and nothing before it.
    let (unpruned_count, archiving_node) = match format {
        1 => (TRANSFER_COUNT_AT_BACKUP, "node-2/data"),
        _ => (200, "node-2/data --archive node-2/archive"),
    };
    for (directory, min_transfer_count) in [
        ("node-0/data", TRANSFER_COUNT_AT_BACKUP),
        ("node-1/data", unpruned_count),
        (archiving_node, TRANSFER_COUNT_AT_BACKUP),
        ("node-3/data", TRANSFER_COUNT_AT_BACKUP),
        ("backup", TRANSFER_COUNT_AT_BACKUP),
        ("snapshot", TRANSFER_COUNT_AT_BACKUP),
        ("backup-before-key-change", 303),
    ] {
        let run = run_with_cluster(&fixture, &format!("verify ledger {directory}"));
        let report = run.expect_json(0);
        let transfer_count = report["transfer_count"].as_u64().unwrap();
        assert!(
            transfer_count >= min_transfer_count,
            "{directory}: {report}"
        );
    }
}

fn receipts_and_evidence_verify(format: u32) {
    let fixture = start_format(format);
    // View 3 ended under `no_progress`, with findings of 503 to 525 ms.
    let view_count = if format < 3 { 2 } else { 4 };
    for view in 0..view_count {
        run_with_cluster(
            &fixture,
            &format!("verify evidence evidence/view-{view}.json"),
        )
        .expect_code(0);
    }
    run_with_cluster(&fixture, "receipt renew receipts").expect_code(0);
    let receipts: Vec<_> = fs::read_dir(fixture.get_path("receipts"))
        .unwrap()
        .collect();
    assert_eq!(receipts.len(), 18);
    for entry in receipts {
        let path = entry.unwrap().path();
        run_with_cluster(&fixture, &format!("verify receipt {}", path.display())).expect_code(0);
    }
}

#[test]
fn a_revoked_key_alone_proves_no_evidence() {
    let fixture = start_fixture();
    let verify = |name: &str| run_with_cluster(&fixture, &format!("verify evidence {name}"));
    let cluster = ClusterFile::from_toml(&fixture.read_file("cluster.toml")).unwrap();
    let key = SecretKey::from_text(&fixture.read_file("node-3-former.key")).unwrap();
    let genuine = fixture.read_file("evidence/view-0.json");
    let mut evidence = serde_json::from_str::<EvidenceFile>(&genuine)
        .unwrap()
        .evidence;
    let Proof::Complaints(complaints) = &mut evidence.proof else {
        panic!("view 0 ended by complaints");
    };
    let complaint = complaints
        .iter_mut()
        .find(|it| it.signer() == NodeId(3))
        .unwrap();
    let mut content = complaint.content().clone();
    content.finding.measured_ms = 60_000;
    *complaint = Signed::sign(content, NodeId(3), &key, cluster.cluster_id()).into();
    let forged = EvidenceFile::new(evidence, cluster.committee()).unwrap();
    fixture.write_file("forged.json", &serde_json::to_string(&forged).unwrap());

    verify("forged.json").expect_error(1, "not what the nodes hold");
    verify("evidence/view-0.json").expect_code(0);
    run_with_cluster(&fixture, "watchdog export 0 --output renewed.json").expect_code(0);
    fixture.run("local stop --dir .").expect_code(0);
    assert_eq!(verify("renewed.json").expect_json(0)["is_attested"], true);
    for name in ["forged.json", "evidence/view-0.json"] {
        assert_eq!(verify(name).expect_json(1)["reason"], "revoked_key");
    }
    verify("evidence/view-1.json").expect_code(0);
}

/// Only node 0 answers at the addresses of the old file, and two nodes must confirm the evidence.
#[test]
fn evidence_is_confirmed_under_the_updates_that_a_stale_file_lacks() {
    let fixture = start_fixture();
    fixture.write_file("old.toml", &fixture.read_file("cluster.toml"));
    for node in 1..4 {
        let run = |arguments: &str| run_with_cluster(&fixture, &format!("admin {arguments}"));
        let (sequence, port) = (11 + node, allocate_ports(1));
        let create = format!(
            "admin create --cluster cluster.toml --sequence {sequence} --output move-{node}.json \
             set-node-address --node {node} --address 127.0.0.1:{port}"
        );
        fixture.run(&create).expect_code(0);
        for (step, operator) in [("sign", 2), ("sign", 4), ("submit", 2)] {
            let key = format!("operators/operator-{operator}.key");
            run(&format!("{step} move-{node}.json --key {key}")).expect_code(0);
        }
        kill_node(&fixture, node);
        start_all_nodes(&fixture);
    }
    let run = fixture.run("verify evidence evidence/view-0.json --cluster old.toml");
    run.expect_code(0);
}

fn a_killed_cluster_resumes_and_pays_nothing_twice(format: u32) {
    let fixture = start_format(format);
    assert_statements_unchanged(&fixture);
    for (file, row_count) in [("first.csv", 300), ("second.csv", 200)] {
        let run = fixture.run_as_bank(1, &format!("transfer import {file} --allow-old-file"));
        assert_eq!(run.expect_json(0)["counts"]["duplicate"], row_count);
    }
    assert_load_settled_once(&fixture);
    let settled_ids = fixture.read_file("settled.txt");
    let send = |bank_number, id: &str, options: &str| {
        fixture.run_as_bank(bank_number, &format!("transfer send --id {id} {options}"))
    };
    let last_id = settled_ids.lines().last().unwrap();
    let repeat = send(3, last_id, "--to bank-1 --amount 0.01").expect_json(0);
    assert_eq!(repeat["is_duplicate"], true);
    let repeat = send(1, &format_id(2), "--to bank-2 --amount 99000000").expect_json(1);
    assert_eq!(repeat["reason"], "insufficient_funds");

    // The reservation was pending at the kill, and its deadline has passed since.
    let reservation = fixture.run_as_bank(2, &format!("transfer show {}", format_id(6)));
    assert_eq!(reservation.expect_json(1)["reason"], "expired");
    let payment = send(4, &format_id(7), "--to bank-2 --amount 95").expect_json(0);
    assert_eq!(payment["is_duplicate"], false);
    assert_eq!(fixture.get_balance(4), "400.00");
    assert_eq!(fixture.get_balance(2), "1000728.50");

    let history = run_with_cluster(&fixture, "watchdog history").expect_json(0);
    let rules = [0, 1].map(|view| history[view]["rule"].as_str());
    assert_eq!(rules, [Some("lag"), Some("handover")]);
}

#[test]
fn a_stored_feed_cursor_of_format_3_continues_after_its_credit() {
    let fixture = start_format(3);
    let cursor = fixture.read_file("cursor.txt");
    let watch = format!("account watch --count 1 --cursor {}", cursor.trim());
    let credit = fixture.run_as_bank(2, &watch).expect_json(0);
    assert_eq!(credit["sequence"], 6);
}

/// These payments have neither a guard nor their customers in the record.
#[test]
fn payments_of_format_3_are_not_paid_again_in_another_form() {
    let fixture = start_format(3);
    let balances = [1, 3].map(|bank| fixture.get_balance(bank));
    let import = |bank, name| {
        let run = fixture.run_as_bank(bank, &format!("transfer import {name} --allow-old-file"));
        run.code
    };
    let message = fixture.read_file("message.xml");
    let other_creditor = message.replace("First Creditor", "Second Creditor");
    fixture.write_file("other-creditor.xml", &other_creditor);

    assert_eq!(import(3, "numeric.csv"), 0);
    let rewritten = fixture.read_file("numeric.csv").replace("17.2,", "17.20,");
    fixture.write_file("rewritten.csv", &rewritten);
    assert_eq!(import(3, "rewritten.csv"), 2);
    assert_eq!(import(1, "other-creditor.xml"), 4);
    let repeat = fixture.run_as_bank(1, "transfer import message.xml --allow-old-file");
    assert_eq!(
        repeat.expect_json(4)["transfers"][0]["reason"],
        "customers_unknown"
    );
    assert_eq!([1, 3].map(|bank| fixture.get_balance(bank)), balances);
}

fn administration_continues_under_the_last_operators(format: u32) {
    let fixture = start_format(format);
    let run = |arguments: &str| run_with_cluster(&fixture, &format!("admin {arguments}"));
    let submit = |file| run(&format!("submit {file} --key operators/operator-2.key"));
    submit("commands/11.json").expect_code(0);
    let mut create = fixture.build_command(
        "admin create --cluster cluster.toml --sequence 12 --output fund.json fund --bank 4",
    );
    create.args(["--amount", "5.00 EUR"]);
    assert!(create.output().unwrap().status.success());
    for operator in [2, 4] {
        run(&format!(
            "sign fund.json --key operators/operator-{operator}.key"
        ))
        .expect_code(0);
    }
    submit("fund.json").expect_code(0);
    assert_eq!(fixture.get_balance(4), "500.00");
}

fn assert_copy_restores(format: u32, directory: &str) {
    let fixture = start_format(format);
    fixture.run("local stop --dir .").expect_code(0);
    fs::remove_dir_all(fixture.get_path("node-1/data")).unwrap();
    run_with_cluster(&fixture, &format!("backup restore {directory} node-1/data")).expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    wait_until("the restored node votes", || {
        fixture.get_status()["voting_node_count"] == 4
    });
    // Without node 2, every quorum needs the restored node.
    fixture.signal_node(2, rustix::process::Signal::KILL);
    assert_statements_unchanged(&fixture);
}

fn a_backup_restores(format: u32) {
    assert_copy_restores(format, "backup");
}

fn a_snapshot_restores(format: u32) {
    assert_copy_restores(format, "snapshot");
}

fn a_backup_from_before_a_revocation_restores(format: u32) {
    assert_copy_restores(format, "backup-before-key-change");
}
