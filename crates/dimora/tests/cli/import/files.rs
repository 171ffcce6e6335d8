//! `transfer import` and statement export.

use std::fs::File;
use std::io::Read as _;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::fixture::{Fixture, Run, wait_until};

const HEADER: &str = "id,payee,amount,currency,reference\n";
const PAYMENTS_CSV: &str = include_str!("../../../../../examples/payments.csv");
const PACS008: &str = include_str!("../../../../../examples/pacs008.xml");
const BANK_1: &str = "--cluster cluster.toml --key banks/bank-1.key";

fn build_cent_payments(count: usize) -> String {
    let rows = (0..count).map(|index| format!("P{index},bank-2,0.01,EUR,\n"));
    std::iter::once(HEADER.to_owned()).chain(rows).collect()
}

#[test]
fn dry_run_needs_no_cluster() {
    let fixture = Fixture::new();
    fixture.write_file("payments.csv", PAYMENTS_CSV);
    let transfers = fixture
        .run("transfer import payments.csv --dry-run --json")
        .expect_json(0);
    let expected = json!({
        "id": "5d0c7a52-91be-4c3f-8a64-2f7e0b9d1c38",
        "payee": "bank-2",
        "amount": "2500.75",
        "currency": "EUR",
        "reference": "Supplier payment",
    });
    assert_eq!(transfers.as_array().unwrap()[2..], [expected]);
    fixture
        .run("transfer import payments.csv")
        .expect_error(2, "--cluster");
    fixture
        .run("transfer import missing.csv --dry-run")
        .expect_error(2, "missing.csv");
}

#[test]
fn files_pay_once_and_appear_in_statements() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file("payments.csv", PAYMENTS_CSV);
    fixture.write_file("pacs008.xml", PACS008);
    for duplicate_count in [0, 3] {
        let report = fixture
            .run_as_bank(1, "transfer import payments.csv")
            .expect_json(0);
        assert_eq!(report["counts"]["settled"], 3);
        assert_eq!(report["counts"]["duplicate"], duplicate_count);
        let run = fixture
            .run(&format!(
                "transfer import pacs008.xml --allow-old-file {BANK_1}"
            ))
            .expect_code(0);
        assert_eq!(run.stdout.matches("<TxSts>ACSC</TxSts>").count(), 2);
        assert_eq!(fixture.get_balance(1), "994906.25");
    }

    let export = |options| {
        fixture
            .run(&format!("account statement {options} {BANK_1}"))
            .expect_code(0)
    };
    let csv = export("--format csv --after 3").stdout;
    assert_eq!(csv.lines().count(), 3, "{csv}");
    assert!(
        csv.ends_with(",bank-3,-80.00,EUR,994906.25,FLOUR-0042,\n"),
        "{csv}"
    );
    let time = csv.lines().nth(1).unwrap().split(',').nth(1).unwrap();
    let page = fixture
        .run_as_bank(1, &format!("account statement --from {time}"))
        .expect_json(0);
    assert_eq!(
        page["entries"].as_array().unwrap().last().unwrap()["sequence"],
        5
    );
    let empty = export("--format camt053 --to 2001-01-01").stdout;
    assert_eq!(
        (
            empty.matches(">1000000.00<").count(),
            empty.contains("<Ntry>")
        ),
        (2, false)
    );
    export("--format camt053 --output statement.xml");
    let xml = fixture.read_file("statement.xml");
    assert_eq!(xml.matches("<Ntry>").count(), 5);
    assert!(
        xml.contains(">1000000.00<") && xml.contains(">994906.25<"),
        "{xml}"
    );

    fixture.write_file(
        "mixed.csv",
        &format!("{HEADER}A,bank-2,5000000,EUR,\nB,bank-2,1,EUR,\n"),
    );
    let run = fixture.run_as_bank(1, "transfer import mixed.csv --report status.csv");
    run.expect_error(1, "row 2: rejected (insufficient_funds)");
    assert!(
        fixture
            .read_file("status.csv")
            .ends_with(",bank-2,1.00,EUR,settled,,false,,\n")
    );
}

#[test]
fn refused_file_pays_nothing() {
    let fixture = Fixture::start_cluster(4);
    let import =
        |options| fixture.run_as_bank(1, &format!("transfer import payments.csv {options}"));
    for (last_row, cause) in [
        ("X,bank-2,1.000,EUR,", "row 2002: amount"),
        ("X,bank-9,1,EUR,", "row 2002: payee \"bank-9\""),
    ] {
        fixture.write_file("payments.csv", &(build_cent_payments(2000) + last_row));
        import("").expect_error(2, cause);
    }
    fixture.write_file("payments.csv", &build_cent_payments(1));
    import("--report payments.csv").expect_error(2, "would overwrite it");
    import("--report missing/status.csv").expect_error(2, "cannot write");
    let before_id_window = SystemTime::now() - Duration::from_secs(8 * 24 * 60 * 60);
    File::open(fixture.get_path("payments.csv"))
        .unwrap()
        .set_modified(before_id_window)
        .unwrap();
    import("").expect_error(2, "--allow-old-file");
    assert_eq!(fixture.get_balance(1), "1000000.00");

    import("--allow-old-file").expect_code(0);
    assert_eq!(fixture.get_balance(1), "999999.99");
}

#[test]
fn killed_import_completes_when_run_again() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file("payments.csv", &build_cent_payments(20_000));
    let mut command =
        fixture.build_command(&format!("transfer import payments.csv --json {BANK_1}"));
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    // The import blocks on the pipe, so it cannot finish before it is killed.
    let mut stdout = child.stdout.take().unwrap();
    stdout.read_exact(&mut [0]).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();

    let counts = &fixture
        .run_as_bank(1, "transfer import payments.csv")
        .expect_json(0)["counts"];
    assert_eq!(counts["settled"], 20_000);
    assert!(
        (1000..20_000).contains(&counts["duplicate"].as_u64().unwrap()),
        "{counts}"
    );
    assert_eq!(fixture.get_balance(2), "1000200.00");

    let csv = fixture
        .run(&format!("account statement --format csv {BANK_1}"))
        .expect_code(0)
        .stdout;
    assert_eq!(csv.lines().count(), 20_001);
}

#[test]
fn import_without_a_cluster_is_unknown_and_stops_sending() {
    let fixture = Fixture::start_cluster(4);
    fixture.run("local stop --dir .").expect_code(0);
    fixture.write_file("payments.csv", &build_cent_payments(9000));
    let report = fixture
        .run_as_bank(1, "transfer import payments.csv --timeout 1s")
        .expect_json(3);
    assert_eq!(report["counts"]["unknown"], 9000);
    // Until a receipt shows the link's speed, only one request is sent.
    assert_ne!(report["transfers"][999]["reason"], "not_sent");
    for index in [1000, 8999] {
        assert_eq!(report["transfers"][index]["reason"], "not_sent");
    }
}

#[test]
fn interrupted_import_reports_its_progress() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file("payments.csv", &build_cent_payments(50_000));
    let mut command =
        fixture.build_command(&format!("transfer import payments.csv --json {BANK_1}"));
    let mut child = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let output = child.wait_with_output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(3), "{stderr}");
    assert!(
        stderr.contains("interrupted after") && !stderr.contains("after 50000"),
        "{stderr}"
    );
}

#[test]
fn dry_run_lists_the_ignored_columns() {
    let fixture = Fixture::new();
    fixture.write_file(
        "row.csv",
        "id,payee,amount,currency,Contact person,lot\nA,bank-2,1,EUR,Ann,7\n",
    );
    let run = fixture.run("transfer import row.csv --dry-run --ignore-column lot");
    let expected = r#"Ignored columns: ["Contact person", "lot"]"#;
    assert!(run.expect_code(0).stdout.contains(expected));
}

#[test]
fn json_result_is_one_line() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file("payments.csv", PAYMENTS_CSV);
    for option in ["--dry-run", ""] {
        let run = fixture.run_as_bank(1, &format!("transfer import payments.csv {option}"));
        assert_eq!(run.expect_code(0).stdout.lines().count(), 1);
    }
}

#[test]
fn import_is_unknown_after_a_hangup_or_a_closed_pipe() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file("payments.csv", &build_cent_payments(20_000));
    let start_import = |launcher: &str| {
        let arguments = format!("transfer import payments.csv --json --timeout 60s {BANK_1}");
        let mut command = Command::new("env");
        command
            .args([launcher, env!("CARGO_BIN_EXE_dimora")])
            .args(arguments.split(' '));
        let command = command
            .current_dir(fixture.get_path("."))
            .stdout(Stdio::piped());
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        // The import blocks on the pipe, so it cannot finish before the test goes on.
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        child
    };
    for (launcher, code) in [("--default-signal=HUP", 3), ("--ignore-signal=HUP", 0)] {
        let child = start_import(launcher);
        kill_process(Pid::from_child(&child), Signal::HUP).unwrap();
        assert_eq!(child.wait_with_output().unwrap().status.code(), Some(code));
    }
    let mut child = start_import("--default-signal=HUP");
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    wait_until("the import ends while its output is not read", || {
        child.try_wait().unwrap().is_some()
    });
    assert_eq!(child.wait().unwrap().code(), Some(3));
    let mut child = start_import("--default-signal=HUP");
    child.stdout = None;
    Run::from(child.wait_with_output().unwrap()).expect_error(3, "same command again");
}

#[test]
fn signal_ends_an_import_whose_standard_error_is_blocked_too() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file("payments.csv", &build_cent_payments(20_000));
    let (mut reader, writer) = std::io::pipe().unwrap();
    let arguments = format!("transfer import payments.csv --json --timeout 60s {BANK_1}");
    let mut command = fixture.build_command(&arguments);
    let command = command.stdout(writer.try_clone().unwrap()).stderr(writer);
    let mut child = command.spawn().unwrap();
    reader.read_exact(&mut [0]).unwrap();
    // The first results exceed the pipe's buffer, which is full by the end of this command.
    fixture.get_balance(2);
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    wait_until("the import ends", || child.try_wait().unwrap().is_some());
    assert_eq!(child.wait().unwrap().code(), Some(3));
}

/// SIGKILL runs no destructor, like the forced exit of an import whose standard error is blocked.
#[test]
#[should_panic(expected = "the report's temporary file remains")]
fn killed_import_leaves_no_temporary_file() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file("payments.csv", &build_cent_payments(20_000));
    std::fs::create_dir(fixture.get_path("reports")).unwrap();
    let arguments = "transfer import payments.csv --json --report reports/a.csv --timeout 60s";
    let mut command = fixture.build_command(&format!("{arguments} {BANK_1}"));
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    // The import blocks on the pipe, so it cannot commit its report.
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    let entries = std::fs::read_dir(fixture.get_path("reports")).unwrap();
    assert_eq!(entries.count(), 0, "the report's temporary file remains");
}

#[test]
fn signal_during_the_id_lookups_exits_with_3() {
    let fixture = Fixture::start_cluster(4);
    (0..4).for_each(|node| fixture.signal_node(node, Signal::STOP));
    fixture.write_file("payments.csv", &format!("{HEADER}42,bank-2,1.00,EUR,\n"));
    let arguments = format!("transfer import payments.csv --timeout 100s {BANK_1}");
    let mut command = fixture.build_command(&arguments);
    let child = command.stderr(Stdio::piped()).spawn().unwrap();
    let status_path = format!("/proc/{}/status", child.id());
    wait_until("the import handles SIGTERM", || {
        let status = std::fs::read_to_string(&status_path).unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:"));
        let mask = u128::from_str_radix(mask.unwrap().trim(), 16).unwrap();
        mask >> (Signal::TERM.as_raw() - 1) & 1 == 1
    });
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    let run = Run::from(child.wait_with_output().unwrap());
    (0..4).for_each(|node| fixture.signal_node(node, Signal::CONT));
    run.expect_error(3, "nothing was sent");
}
