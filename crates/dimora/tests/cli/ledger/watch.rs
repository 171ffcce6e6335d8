//! `dimora ledger watch`.

use std::io::{BufRead as _, BufReader};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::administration::commands::{CLUSTER, execute_command, run_as_operator};
use crate::fixture::{Fixture, Run, format_id, wait_until};
use crate::ledger::reports::{OFFLINE, ONLINE, read_ledger, select_fields, wait_for_directory};
use crate::storage::released_formats::start_format;

pub const AUDITOR: &str = "--key auditor.key --timeout 60s";

pub fn register_auditor(fixture: &Fixture) {
    fixture.run("keygen --output auditor.key").expect_code(0);
    execute_command(fixture, "register-auditor --public-key auditor.key.pub").expect_code(0);
}

/// Runs the command up to a block that includes every outcome with a receipt.
pub fn run_watch(fixture: &Fixture, arguments: &str) -> Run {
    let height = &read_ledger(fixture, ONLINE, "positions")["height"];
    fixture.run(&format!(
        "ledger watch {CLUSTER} --to-height {height} {arguments}"
    ))
}

/// Omits the close of a day, which depends on the time of the test.
pub fn read_lines(fixture: &Fixture, arguments: &str) -> Value {
    let stdout = run_watch(fixture, arguments).expect_code(0).stdout;
    let lines = stdout
        .lines()
        .map(|it| serde_json::from_str::<Value>(it).unwrap());
    lines.filter(|line| line["kind"] != "close").collect()
}

fn send(fixture: &Fixture, payer: u32, arguments: &str) -> Run {
    fixture.run_as_bank(payer, &format!("transfer send {arguments}"))
}

#[test]
fn stream_has_each_outcome_once_and_continues_from_every_cursor() {
    let fixture = Fixture::start_cluster(4);
    register_auditor(&fixture);
    let payment = format!(
        "--to bank-2 --amount 10 --id {} --reference a\"b",
        format_id(1)
    );
    send(&fixture, 1, &payment).expect_code(0);
    send(&fixture, 1, &payment).expect_code(0);
    send(&fixture, 1, &payment.replace("10", "11")).expect_code(4);
    send(&fixture, 3, "--to bank-2 --amount 9000000").expect_code(1);
    let id = format_id(2);
    let reservation = format!("--to bank-3 --amount 4 --id {id} --two-phase --expires-in 1h");
    send(&fixture, 2, &reservation).expect_code(0);
    for _ in 0..2 {
        (fixture.run_as_bank(3, &format!("transfer accept {id} --from bank-2"))).expect_code(0);
    }
    fixture.run("keygen --output new.key").expect_code(0);
    fixture.write_file(
        "batch.csv",
        "action,bank,public_key,amount,currency,reference\nregister-bank,New,new.key.pub,,,\n\
         fund,New,,7,EUR,RTGS-1\nwithdraw,bank-1,,1,EUR,\n",
    );
    execute_command(&fixture, "batch batch.csv").expect_code(0);
    execute_command(&fixture, "withdraw --bank bank-1 --amount 9000000+EUR").expect_code(1);
    run_as_operator(&fixture, 2, "submit command-2.json").expect_code(0);
    run_as_operator(&fixture, 2, "submit command-3.json").expect_code(1);
    send(
        &fixture,
        1,
        "--to New --amount 5 --two-phase --expires-in 5s --reference late",
    )
    .expect_code(0);
    wait_until("the reservation has expired", || {
        fixture.run_as_bank(1, "account balance").expect_json(0)[0]["reserved"] == "0.00"
    });
    wait_for_directory(&fixture);
    let [streamed_rows, entry_rows] = [ONLINE, OFFLINE]
        .map(|source| read_ledger(&fixture, source, "transfers")["transfers"].take());
    assert_eq!(entry_rows.as_array().unwrap().len(), 5);
    assert_eq!(streamed_rows, entry_rows);
    fixture.signal_node(0, Signal::KILL);

    let lines = read_lines(&fixture, AUDITOR);
    assert_eq!(
        select_fields(&lines, "kind status payee bank amount reference"),
        json!([
            ["command", "executed", null, null, null, null],
            ["transfer", "settled", "bank-2", null, "10.00", "a\"b"],
            ["transfer", "rejected", "bank-2", null, "9000000.00", ""],
            ["transfer", "pending", "bank-3", null, "4.00", ""],
            ["transfer", "settled", "bank-3", null, "4.00", ""],
            ["command", "executed", null, null, null, null],
            ["action", null, null, null, null, null],
            ["funding", null, null, "New", "7.00", "RTGS-1"],
            ["withdrawal", null, null, "bank-1", "1.00", null],
            ["command", "rejected", null, null, null, null],
            ["transfer", "pending", "New", null, "5.00", "late"],
            ["transfer", "rejected", "New", null, "5.00", "late"],
        ])
    );
    assert_eq!(lines[2]["reason"], "insufficient_funds");
    assert_eq!(lines[11]["reason"], "expired");
    assert_eq!(read_lines(&fixture, ONLINE), lines);
    let lines = lines.as_array().unwrap();
    for (index, line) in lines.iter().enumerate() {
        let arguments = format!("{AUDITOR} --cursor {}", line["cursor"].as_str().unwrap());
        assert_eq!(read_lines(&fixture, &arguments), json!(lines[index + 1..]));
    }
    let height = &lines[1]["height"];
    run_watch(&fixture, &format!("{AUDITOR} --cursor {height}:0:1")).expect_error(2, "rolled back");
    run_watch(&fixture, &format!("{AUDITOR} --cursor 7")).expect_error(2, "expected the `cursor`");
}

#[test]
fn only_a_current_auditor_reads_the_stream_and_it_reads_nothing_else() {
    let fixture = Fixture::start_cluster(4);
    let refusal = "not the current key of an auditor or an operator";
    fixture.run("keygen --output other.key").expect_code(0);
    for key in ["banks/bank-1.key", "node-0/node.key", "other.key"] {
        run_watch(&fixture, &format!("--key {key} --timeout 60s")).expect_error(2, refusal);
    }
    register_auditor(&fixture);
    execute_command(
        &fixture,
        "set-bank-key --bank bank-1 --public-key auditor.key.pub",
    )
    .expect_code(1);
    (fixture.run(&format!("account balance {CLUSTER} {AUDITOR}"))).expect_error(2, "unknown key");

    let mut command = fixture.build_command(&format!("ledger watch {CLUSTER} {AUDITOR}"));
    let mut child = (command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn())
    .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);
    send(&fixture, 1, "--to bank-2 --amount 1 --reference before").expect_code(0);
    assert!(lines.any(|line| line.contains("before")));
    execute_command(&fixture, "revoke-auditor --public-key auditor.key.pub").expect_code(0);
    send(&fixture, 1, "--to bank-2 --amount 1 --reference after").expect_code(0);
    assert!(!lines.any(|line| line.contains("after")));
    Run::from(child.wait_with_output().unwrap()).expect_error(2, refusal);
    for action in ["register-auditor", "revoke-auditor"] {
        execute_command(&fixture, &format!("{action} --public-key auditor.key.pub")).expect_code(1);
    }
}

#[test]
fn nodes_derive_the_outcomes_of_blocks_from_an_earlier_release() {
    let fixture = start_format(3);
    // The operators of that cluster have been replaced.
    let current_key = fixture.read_file("operators/operator-2.key");
    fixture.write_file("operators/operator-1.key", &current_key);
    let lines = read_lines(&fixture, ONLINE);
    let is_booked = |line: &&Value| line["kind"] == "transfer" && line["status"] != "rejected";
    let list_rows = |list: &Value| {
        let rows = list
            .as_array()
            .unwrap()
            .iter()
            .filter(is_booked)
            .cloned()
            .collect();
        let rows = select_fields(&rows, "height id payer payee amount status");
        let mut rows: Vec<_> = rows
            .as_array()
            .unwrap()
            .iter()
            .map(Value::to_string)
            .collect();
        rows.sort();
        rows
    };
    wait_for_directory(&fixture);
    let mut transfers = read_ledger(&fixture, OFFLINE, "transfers")["transfers"].take();
    (transfers.as_array_mut().unwrap().iter_mut()).for_each(|row| row["kind"] = json!("transfer"));
    assert!(list_rows(&lines).len() > 10);
    assert_eq!(list_rows(&lines), list_rows(&transfers));
}
