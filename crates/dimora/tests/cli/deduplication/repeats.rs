//! Follows the advice of each answer literally. None may pay twice, or lose a file.

use std::io::{BufRead as _, BufReader};
use std::os::unix::fs::PermissionsExt as _;
use std::process::Stdio;
use std::time::Duration;

use dimora_gateway::import::generate_dated_id;
use dimora_gateway::time::format_time;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, format_id};
use crate::gateway::fixture::{Gateway, read_body};

const BANK_1: &str = "--cluster cluster.toml --key banks/bank-1.key";
const ID_OF_1987: &str = "0081d3c4-a9e2-7f10-b45c-6e0d9a3f8b21";

pub fn build_message(created_at: &str, amount: &str, creditor: &str) -> String {
    format!(
        "<FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>{created_at}</CreDtTm></GrpHdr>\
         <CdtTrfTxInf><PmtId><UETR>{}</UETR></PmtId>\
         <IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt><Cdtr><Nm>{creditor}</Nm></Cdtr>\
         <CdtrAgt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf>\
         </FIToFICstmrCdtTrf>",
        format_id(1)
    )
}

/// Returns the options that the last advice in `stderr` adds to the same command.
fn extract_retry_options(stderr: &str) -> String {
    let (_, advice) = stderr.rsplit_once("the same command with ").expect(stderr);
    let words: Vec<_> = advice.split_whitespace().take(2).collect();
    words.join(" ")
}

#[test]
fn transfer_dated_before_the_id_window_is_paid_by_no_interface() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let old_time = dimora_client::read_wall_clock().saturating_sub(Duration::from_hours(8 * 24));
    let (old_id, old_date) = (generate_dated_id(old_time), format_time(old_time));
    let header = "id,payee,amount,currency,date\n";
    for (content, created_at) in [
        (build_message(&old_date, "1", "Ann"), None),
        (format!("{header}A,bank-2,1,EUR,{old_date}\n"), None),
        (format!("{header}{old_id},bank-2,1,EUR,\n"), None),
        (format!("{header}{ID_OF_1987},bank-2,1,EUR,\n"), None),
        (format!("{header}A,bank-2,1,EUR,\n"), Some(&old_date)),
    ] {
        fixture.write_file("copy", &content);
        let option = created_at.map_or(String::new(), |time| format!("--created-at {time}"));
        (fixture.run_as_bank(1, &format!("transfer import copy {option}")))
            .expect_error(3, "look for each such transfer in the statement");
        let query = created_at.map_or(String::new(), |time| format!("?created_at={time}"));
        let response = gateway.send_request("POST", &format!("/v1/files{query}"), &[], &content);
        assert!(read_body(response, 200).contains("created_too_long_ago"));
    }
    for options in [
        format!("--id {old_id}"),
        format!("--id {ID_OF_1987}"),
        format!("--id A --created-at {old_date}"),
    ] {
        let run = fixture.run_as_bank(
            1,
            &format!("transfer send --to bank-2 --amount 1 {options}"),
        );
        assert!(!run.stderr.contains("same command"), "{run:?}");
        assert_eq!(run.expect_json(3)["reason"], "created_too_long_ago");
    }
    assert_eq!(fixture.get_balance(2), "1000000.00");

    let appended = format!("{header}A,bank-2,1,EUR,{old_date}\nB,bank-2,20,EUR,\n");
    fixture.write_file("copy", &appended);
    fixture
        .run_as_bank(1, "transfer import copy")
        .expect_code(3);
    assert_eq!(fixture.get_balance(2), "1000020.00");
    fixture.write_file("copy", &format!("{header}A,bank-2,1,EUR,{old_date}\n"));
    for _ in 0..2 {
        (fixture.run_as_bank(1, "transfer import copy --allow-old-file")).expect_code(0);
        assert_eq!(fixture.get_balance(2), "1000021.00");
    }
}

#[test]
fn hash_with_the_bits_of_an_old_version_7_id_is_paid_by_every_interface() {
    let fixture = Fixture::start_cluster(4);
    let [first, second, third] =
        [1, 2, 3].map(|it| format!("{}{it}", &ID_OF_1987.replace('-', "")[..31]));
    let send = format!("transfer send --to bank-2 --amount 1 --id {first} --timeout 60s");
    fixture.run_as_bank(1, &send).expect_code(0);
    let row = format!("id,payee,amount,currency\n{second},bank-2,1.00,EUR\n");
    fixture.write_file("row.csv", &row);
    (fixture.run_as_bank(1, "transfer import row.csv --timeout 60s")).expect_code(0);
    let body = json!({ "id": third, "payee": "bank-2", "amount": "1", "currency": "EUR" });
    Gateway::start(&fixture, 1).post_json("/v1/transfers", &body, 200);
    assert_eq!(fixture.get_balance(2), "1000003.00");
}

#[test]
fn date_with_a_counter_is_an_id_and_a_cut_uuid_is_none() {
    let fixture = Fixture::start_cluster(4);
    let send = |id| {
        let command = format!("transfer send --to bank-2 --amount 1 --id {id} --timeout 60s");
        fixture.run_as_bank(1, &command)
    };
    send("20270109-1030-0001-01").expect_code(0);
    send("3f2b8c1e-5d4a-4e6f-9a7b").expect_error(2, "UUID");
}

#[test]
fn every_interface_reads_an_id_and_a_reference_alike() {
    let fixture = Fixture::start_cluster(4);
    let reference = " Cafe\u{301}\u{a0}7\n\tMay ";
    let row = format!("id,payee,amount,currency,reference\nINV-7,bank-2,5,EUR,\"{reference}\"\n");
    fixture.write_file("row.csv", &row);
    fixture
        .run_as_bank(1, "transfer import row.csv")
        .expect_code(0);

    let body = json!({ "id": "INV-7", "payee": "bank-2", "amount": "5", "currency": "EUR", "reference": reference });
    let answer = Gateway::start(&fixture, 1).post_json("/v1/transfers", &body, 200);
    assert_eq!(answer["is_duplicate"], true);
    let send =
        format!("transfer send --to bank-2 --amount 5 --id INV-7 --json {BANK_1} --reference");
    let output = fixture
        .build_command(&send)
        .arg(reference)
        .output()
        .unwrap();
    let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        (&answer["status"], &answer["is_duplicate"]),
        (&json!("settled"), &json!(true))
    );
    let shown = fixture.run_as_bank(1, "transfer show INV-7").expect_json(0);
    assert_eq!(shown["id"], answer["id"]);
    assert_eq!(fixture.get_balance(2), "1000005.00");
}

#[test]
fn reused_uetr_with_another_creditor_is_a_conflict() {
    let fixture = Fixture::start_cluster(4);
    let now = format_time(dimora_client::read_wall_clock());
    let import = |bank, creditor| {
        fixture.write_file("message.xml", &build_message(&now, "5", creditor));
        fixture.run(&format!(
            "transfer import message.xml --cluster cluster.toml --key banks/bank-{bank}.key"
        ))
    };
    for (creditor, code, status) in [
        ("Ann", 0, "ACSC"),
        ("Ben", 4, "PDNG"),
        ("Ben", 4, "PDNG"),
        ("Ann", 0, "ACSC"),
    ] {
        let run = import(1, creditor).expect_code(code);
        assert!(run.stdout.contains(&format!("<TxSts>{status}<")), "{run:?}");
    }
    assert_eq!(fixture.get_balance(2), "1000005.00");
}

#[test]
fn conflict_has_the_first_outcome_and_advises_no_new_payment() {
    let fixture = Fixture::start_cluster(4);
    let (id, now) = (format_id(1), format_time(dimora_client::read_wall_clock()));
    let send = |amount| {
        fixture.run_as_bank(
            1,
            &format!("transfer send --to bank-2 --amount {amount} --id {id}"),
        )
    };
    let first = send(5).expect_json(0);
    fixture.write_file("message.xml", &build_message(&now, "6", "Ann"));
    let import = fixture.run_as_bank(1, "transfer import message.xml");
    for (run, pointer) in [(send(6), ""), (import, "/transfers/0")] {
        assert!(
            !run.stderr.contains("same command") && !run.stderr.contains("new id"),
            "{run:?}"
        );
        let answer = run.expect_json(4).pointer(pointer).unwrap().clone();
        assert_eq!(
            [&answer["status"], &answer["first_status"]],
            ["conflict", "settled"]
        );
        assert_eq!(answer["height"], first["height"]);
        assert!(
            answer["message"]
                .as_str()
                .unwrap()
                .contains("do not pay again")
        );
    }
    let shown = fixture
        .run_as_bank(1, &format!("transfer show {id}"))
        .expect_json(0);
    assert_eq!(shown["amount"], "5.00");
    assert_eq!(fixture.get_balance(2), "1000005.00");
}

#[test]
fn rejected_row_is_paid_once_under_a_new_id() {
    let fixture = Fixture::start_cluster(4);
    let header = "id,payee,amount,currency\n";
    fixture.write_file(
        "all.csv",
        &format!("{header}A,bank-2,1,EUR\nB,bank-2,9000000,EUR\n"),
    );
    (fixture.run_as_bank(1, "transfer import all.csv")).expect_error(1, "give it a new id");
    execute_command(&fixture, "fund --bank bank-1 --amount 20000000+EUR").expect_code(0);
    fixture.write_file("rest.csv", &format!("{header}B2,bank-2,9000000,EUR\n"));
    fixture
        .run_as_bank(1, "transfer import rest.csv")
        .expect_code(0);
    fixture
        .run_as_bank(1, "transfer import all.csv")
        .expect_code(1);
    assert_eq!(fixture.get_balance(2), "10000001.00");
}

#[test]
fn advice_after_an_outage_or_a_signal_pays_once() {
    let fixture = Fixture::start_cluster(4);
    (0..4).for_each(|node| fixture.signal_node(node, Signal::STOP));
    let mut retries = Vec::new();
    for (amount, signal) in [(1, Signal::HUP), (10, Signal::KILL)] {
        let send = format!("transfer send --to bank-2 --amount {amount}");
        let mut command = fixture.build_command(&format!("{send} {BANK_1}"));
        let command = command.stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut line = String::new();
        BufReader::new(child.stderr.as_mut().unwrap())
            .read_line(&mut line)
            .unwrap();
        kill_process(Pid::from_child(&child), signal).unwrap();
        assert_eq!(
            child.wait().unwrap().code(),
            (signal == Signal::HUP).then_some(3)
        );
        retries.push(format!("{send} {}", extract_retry_options(&line)));
    }
    let send = "transfer send --to bank-2 --amount 100 --id INV-8 --receipt receipt.json";
    (fixture.run_as_bank(1, &format!("{send} --timeout 500ms")))
        .expect_error(3, "same command again");
    retries.push(send.to_owned());
    fixture.write_file(
        "row.csv",
        "id,payee,amount,currency\nINV-9,bank-2,1000,EUR\n",
    );
    let import = "transfer import row.csv --report status.csv";
    (fixture.run_as_bank(1, &format!("{import} --timeout 500ms")))
        .expect_error(3, "same command again");
    retries.push(import.to_owned());

    (0..4).for_each(|node| fixture.signal_node(node, Signal::CONT));
    fixture
        .run("status --cluster cluster.toml --wait 60s")
        .expect_code(0);
    for retry in retries.iter().chain(&retries) {
        fixture.run_as_bank(1, retry).expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1001111.00");
    assert!(fixture.read_file("status.csv.1").contains(",unknown,"));
    assert!(fixture.read_file("status.csv").contains(",settled,"));
}

#[test]
fn refusal_of_a_former_key_is_unknown_and_not_retryable() {
    let fixture = Fixture::start_cluster(4);
    let send = "transfer send --to bank-2 --amount 5 --id INV-1";
    fixture.run_as_bank(1, send).expect_code(0);
    let gateway = Gateway::start(&fixture, 1);
    let stale_file = fixture.read_file("cluster.toml");
    fixture
        .run("keygen --output banks/bank-9.key")
        .expect_code(0);
    execute_command(
        &fixture,
        "set-bank-key --bank bank-1 --public-key banks/bank-9.key.pub",
    )
    .expect_code(0);
    fixture.write_file("stale.toml", &stale_file);

    let run = fixture.run(&format!(
        "{send} --json --cluster stale.toml --key banks/bank-1.key"
    ));
    assert!(run.stderr.contains("remove the cause"), "{run:?}");
    assert_eq!(run.expect_json(3)["status"], "unknown");
    let body = json!({ "id": "INV-1", "payee": "bank-2", "amount": "5", "currency": "EUR" });
    assert_eq!(
        gateway.post_json("/v1/transfers", &body, 403)["status"],
        "unknown"
    );
    let answer = gateway.post_json("/v1/bulk-transfers", &json!({ "transfers": [body] }), 403);
    assert_eq!(
        [&answer["status"], &answer["transfers"][0]["status"]],
        ["unknown"; 2]
    );
    let resolution = json!({ "payer": "bank-2", "id": "INV-2", "decision": "accept" });
    assert_eq!(
        gateway.post_json("/v1/resolutions", &resolution, 403)["status"],
        "unknown"
    );
    gateway.get_json("/v1/accounts", 403);

    let answer = fixture.run_as_bank(9, send).expect_json(0);
    assert_eq!(answer["is_duplicate"], true);
    assert_eq!(fixture.get_balance(2), "1000005.00");
}

#[test]
fn receipts_and_reports_are_private_and_overwrite_nothing() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file("row.csv", "id,payee,amount,currency\nA,bank-2,1,EUR\n");
    let send = "transfer send --to bank-2 --amount 1 --receipt";
    let commands = [
        (send, "receipt.json"),
        ("transfer import row.csv --report", "status.csv"),
    ];
    for (command, path) in commands {
        fixture
            .run_as_bank(1, &format!("{command} {path}"))
            .expect_code(0);
        let metadata = fixture.get_path(path).metadata().unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    }
    fixture.write_file("row.csv", "id,payee,amount,currency\nB,bank-2,1,EUR\n");
    for path in ["banks/bank-1.key", "receipt.json", "status.csv"] {
        let content = fixture.read_file(path);
        for (command, _) in commands {
            (fixture.run_as_bank(1, &format!("{command} {path}"))).expect_error(2, "it exists");
        }
        assert_eq!(fixture.read_file(path), content);
    }
    assert_eq!(fixture.get_balance(2), "1000002.00");
}

#[test]
fn uetr_that_was_first_sent_without_customers_is_a_conflict() {
    let fixture = Fixture::start_cluster(4);
    let send = format!("transfer send --to bank-2 --amount 5 --id {}", format_id(1));
    fixture.run_as_bank(1, &send).expect_code(0);
    let now = format_time(dimora_client::read_wall_clock());
    fixture.write_file("message.xml", &build_message(&now, "5", "Ben"));
    let report = fixture
        .run_as_bank(1, "transfer import message.xml")
        .expect_json(4);
    let fields = ["reason", "first_status"].map(|name| &report["transfers"][0][name]);
    assert_eq!(fields, ["customers_unknown", "settled"]);
    assert_eq!(fixture.get_balance(2), "1000005.00");
}
