//! A report is whole or says that it is not, and all sources agree on what is in it.

use serde_json::{Value, json};

use super::reports::{OFFLINE, ONLINE, read_ledger, select_fields, wait_for_directory};
use crate::administration::commands::{CLUSTER, execute_command, run_as_operator};
use crate::fixture::{Fixture, format_id};
use crate::iso20022::fixture::{
    PAYEE, build_pacs008, build_payment, build_recall, format_uetr, start_gateways,
};
use crate::storage::released_formats::copy_format;

fn read_stream(fixture: &Fixture) -> Value {
    let height = &read_ledger(fixture, ONLINE, "positions")["height"];
    let run = fixture.run(&format!(
        "ledger watch --to-height {height} {CLUSTER} {ONLINE}"
    ));
    let parse_line = |line| serde_json::from_str::<Value>(line).unwrap();
    let lines = run.expect_code(0).stdout;
    (lines
        .lines()
        .map(parse_line)
        .filter(|line| line["kind"] != "close"))
    .collect()
}

#[test]
fn a_backup_refuses_a_period_that_it_has_only_in_part() {
    let fixture = copy_format(4);
    let day = read_ledger(&fixture, "--data backup", "positions")["day"].clone();
    let day = format!("--day {}", day.as_str().unwrap());
    for name in ["transfers", "commands"] {
        let all_rows = read_ledger(&fixture, "--data backup", name);
        assert!(all_rows[name][10].is_object());
        for period in [&day, "--to 2026-01-01"] {
            let run = fixture.run(&format!("ledger {name} {period} --data backup {CLUSTER}"));
            run.expect_error(2, "the source ends within the period");
            let arguments = format!("{name} {period} --allow-partial");
            assert_eq!(read_ledger(&fixture, "--data backup", &arguments), all_rows);
        }
        for date in ["2020-01-01", "2030-01-01"] {
            let run = fixture.run(&format!(
                "ledger {name} --day {date} --data backup {CLUSTER}"
            ));
            run.expect_error(2, "is no business day");
        }
    }
}

#[test]
fn a_date_before_a_ledger_without_business_days_is_refused() {
    let fixture = copy_format(3);
    let run = fixture.run(&format!(
        "ledger transfers --day 2020-01-01 --data backup {CLUSTER}"
    ));
    run.expect_error(2, "precedes the ledger");
}

#[test]
fn every_source_lists_a_command_that_came_too_early() {
    let fixture = Fixture::start_cluster(4);
    let create =
        format!("admin create {CLUSTER} --sequence 4 -o early.json suspend-bank --bank bank-1");
    fixture.run(&create).expect_code(0);
    for operator in [1, 2] {
        run_as_operator(&fixture, operator, "sign early.json").expect_code(0);
    }
    run_as_operator(&fixture, 1, "submit early.json").expect_code(1);
    execute_command(&fixture, "fund --bank bank-1 --amount 7+EUR").expect_code(0);
    wait_for_directory(&fixture);

    let fields = "sequence status reason description digest height";
    let stream = read_stream(&fixture);
    let expected = select_fields(&json!([stream[1], stream[0]]), fields);
    assert_eq!(expected[1][0], 4);
    for source in [ONLINE, OFFLINE] {
        let commands = &read_ledger(&fixture, source, "commands")["commands"];
        assert_eq!(select_fields(commands, fields), expected, "{source}");
    }
}

#[test]
fn no_source_lists_a_recall_as_a_payment() {
    let fixture = Fixture::start_cluster(4);
    let [payer, _payee] = start_gateways(&fixture);
    let payment = build_pacs008(&build_payment(1, PAYEE, ""));
    assert_eq!(payer.send_transaction(&payment), "ACSC");
    assert_eq!(
        payer.send_transaction(&build_recall(&format_uetr(1))),
        "ACTC"
    );
    wait_for_directory(&fixture);

    let stream = read_stream(&fixture);
    assert_eq!(
        select_fields(&stream, "kind return_of"),
        json!([["transfer", null], ["notice", format_id(1)]])
    );
    let search = format!("transfers --id {}", stream[1]["id"].as_str().unwrap());
    for source in [ONLINE, OFFLINE] {
        for arguments in ["transfers", "transfers --bank bank-1"] {
            let rows = &read_ledger(&fixture, source, arguments)["transfers"];
            assert_eq!(select_fields(rows, "id"), json!([[format_id(1)]]));
        }
        assert_eq!(
            read_ledger(&fixture, source, &search)["transfers"],
            json!([])
        );
    }
}
