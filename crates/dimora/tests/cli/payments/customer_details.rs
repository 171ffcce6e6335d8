//! Customer details between two banks: their delivery, their keys and their repeats.

use std::fs;

use dimora_client::read_wall_clock;
use dimora_gateway::time::format_time;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, format_id, wait_until};
use crate::gateway::fixture::{Gateway, read_body};

const PAYEE_SECRET: &str = "banks/details-2.secret";
const REFERENCE: &str = "Confidential_rent";

fn build_transaction(number: u32, payee: &str, creditor: &str, other_elements: &str) -> String {
    format!(
        "<CdtTrfTxInf><PmtId><EndToEndId>E{number}</EndToEndId><UETR>{}</UETR></PmtId>\
         <IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><Cdtr><Nm>{creditor}</Nm></Cdtr>\
         <CdtrAgt><FinInstnId><BICFI>{payee}</BICFI></FinInstnId></CdtrAgt>\
         <RmtInf><Ustrd>{REFERENCE}</Ustrd>{other_elements}</RmtInf></CdtTrfTxInf>",
        format_id(number)
    )
}

fn build_message(transactions: &str) -> String {
    let now = format_time(read_wall_clock());
    format!(
        "<FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>{now}</CreDtTm></GrpHdr>\
         {transactions}</FIToFICstmrCdtTrf>"
    )
}

fn post_message(gateway: &Gateway, transactions: &str) -> Value {
    let headers = [("accept", "application/json")];
    let body = build_message(transactions);
    let response = gateway.send_request("POST", "/v1/files", &headers, &body);
    serde_json::from_str(&read_body(response, 200)).unwrap()
}

/// Returns the status, the reason and `is_duplicate`.
fn pay_creditor(gateway: &Gateway, number: u32, payee: &str, creditor: &str) -> Value {
    let response = post_message(gateway, &build_transaction(number, payee, creditor, ""));
    let report = &response["transfers"][0];
    json!([report["status"], report["reason"], report["is_duplicate"]])
}

fn build_settled(is_duplicate: bool) -> Value {
    json!(["settled", null, is_duplicate])
}

/// Returns each entry's creditor, or else its `details_error`.
fn list_creditors(fixture: &Fixture, key_number: u32) -> Vec<Value> {
    let page = fixture
        .run_as_bank(key_number, "account statement")
        .expect_json(0);
    let get_creditor = |entry: &Value| match entry.get("details") {
        Some(details) => details["Cdtr"]["Nm"].clone(),
        None => entry["details_error"].clone(),
    };
    let entries = page["entries"].as_array().unwrap();
    entries.iter().map(get_creditor).collect()
}

#[test]
fn only_payer_and_payee_read_the_details_also_after_both_change_their_keys() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = [1, 2].map(|bank| Gateway::start(&fixture, bank));
    let names = ["Confidential &lt;Ann&gt; &amp; Co", "Confidential Ben"];
    assert_eq!(
        pay_creditor(&payer, 1, "DIMOZZ02", names[0]),
        build_settled(false)
    );
    for bank in [1, 2] {
        let key = fixture.run_as_bank(bank, "account details-key --rotate");
        assert_eq!(key.expect_json(0)["number"], 2);
    }
    // The payer's cached keys are stale, and the request has a repeat beside a new payment.
    let both = [1, 2].map(|it| build_transaction(it, "DIMOZZ02", names[it as usize - 1], ""));
    let counts = &post_message(&payer, &both.concat())["counts"];
    assert_eq!([&counts["settled"], &counts["duplicate"]], [2, 1]);
    assert_eq!(
        pay_creditor(&payer, 1, "DIMOZZ02", names[0]),
        build_settled(true)
    );
    assert_eq!(
        pay_creditor(&payer, 1, "DIMOZZ02", names[1]),
        json!(["conflict", "id_conflict", true])
    );
    assert_eq!(fixture.get_balance(2), "1000002.00");

    let expected = ["Confidential <Ann> & Co", names[1]];
    for (name, (_, _, credit)) in expected
        .into_iter()
        .zip(payee.watch_credits("", &[]).skip(1))
    {
        assert_eq!(credit["details"]["Cdtr"]["Nm"], name);
        assert_eq!(credit["reference"], REFERENCE);
    }
    for (bank, gateway) in [(1, &payer), (2, &payee)] {
        assert_eq!(list_creditors(&fixture, bank), expected);
        let export = |format| {
            let path = format!("/v1/accounts/EUR/statement?format={format}");
            read_body(gateway.send_request("GET", &path, &[], ""), 200)
        };
        assert!(export("camt053").contains(&format!("<Nm>{}</Nm>", names[0])));
        assert_eq!(export("csv").matches(REFERENCE).count(), 2);
    }

    // The clear reference shows that the search finds what a node stores.
    let send = "transfer send --to bank-2 --amount 1 --reference Cleartext_rent";
    fixture.run_as_bank(1, send).expect_code(0);
    let is_stored = |text| {
        let directories = (0..4).map(|node| fixture.get_path(&format!("node-{node}")));
        let mut search = std::process::Command::new("grep");
        search.args(["-rq", text]).args(directories);
        search.status().unwrap().success()
    };
    assert!(is_stored("Cleartext"));
    assert!(!is_stored("Confidential"));
}

#[test]
fn payment_to_a_bank_without_a_key_is_rejected_under_its_id() {
    let fixture = Fixture::start_cluster(4);
    fixture
        .run("keygen --output banks/bank-4.key")
        .expect_code(0);
    let register = "register-bank --name New --bic NEWBZZ22 --public-key banks/bank-4.key.pub";
    execute_command(&fixture, register).expect_code(0);
    let payer = Gateway::start(&fixture, 1);
    let pay = |number| pay_creditor(&payer, number, "NEWBZZ22", "Ann");
    // A transfer without details has paid id 3, and a missing key must not hide that.
    let send = format!(
        "transfer send --to New --amount 1 --reference {REFERENCE} --id {}",
        format_id(3)
    );
    fixture.run_as_bank(1, &send).expect_code(0);
    assert_eq!(pay(3), json!(["conflict", "customers_unknown", true]));
    assert_eq!(pay(1), json!(["rejected", "no_details_key", false]));

    let _payee = Gateway::start(&fixture, 4);
    let mut probe_numbers = 100..;
    wait_until("the gateway has registered a key", || {
        pay(probe_numbers.next().unwrap()) == build_settled(false)
    });
    assert_eq!(pay(1), json!(["rejected", "no_details_key", true]));
    assert_eq!(list_creditors(&fixture, 4), [json!(null), json!("Ann")]);
}

#[test]
fn details_outlast_a_lost_file_a_restart_and_a_new_signing_key() {
    let fixture = Fixture::start_cluster(4);
    let pay = |key_number, number, creditor| {
        pay_creditor(
            &Gateway::start(&fixture, key_number),
            number,
            "DIMOZZ02",
            creditor,
        )
    };
    assert_eq!(pay(1, 1, "Ann"), build_settled(false));
    // A second gateway, or a new container, has only the signing key.
    for name in ["banks/details-1.secret", PAYEE_SECRET] {
        fs::remove_file(fixture.get_path(name)).unwrap();
    }
    fixture.run("local stop --dir .").expect_code(0);
    fixture.run("local start --dir .").expect_code(0);
    assert_eq!(pay(1, 1, "Ann"), build_settled(true));
    assert_eq!(list_creditors(&fixture, 2), ["Ann"]);

    for bank in [1, 2] {
        let key = format!("banks/bank-1{bank}.key");
        fixture
            .run(&format!("keygen --output {key}"))
            .expect_code(0);
        let action = format!("set-bank-key --bank bank-{bank} --public-key {key}.pub");
        execute_command(&fixture, &action).expect_code(0);
    }
    assert_eq!(pay(11, 1, "Ann"), build_settled(true));
    assert_eq!(pay(11, 2, "Ben"), build_settled(false));
    assert_eq!(list_creditors(&fixture, 12), ["Ann", "Ben"]);

    for (bank, path) in [(1, "banks/details-1.secret"), (2, PAYEE_SECRET)] {
        let secret = fixture.read_file(path);
        fs::remove_file(fixture.get_path(path)).unwrap();
        let recover = |key_number| {
            let option = format!("--recover-from banks/bank-{key_number}.key");
            fixture.run_as_bank(10 + bank, &format!("account details-key {option}"))
        };
        recover(10 + bank).expect_error(2, "does not derive from");
        assert!(!fixture.get_path(path).exists());
        recover(bank).expect_code(0);
        assert_eq!(fixture.read_file(path), secret);
    }
    assert_eq!(pay(11, 1, "Ann"), build_settled(true));
    assert_eq!(list_creditors(&fixture, 12), ["Ann", "Ben"]);
}

#[test]
fn feed_passes_no_credit_while_its_secret_file_is_outdated() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = [1, 2].map(|bank| Gateway::start(&fixture, bank));
    let old_secret = fixture.read_file(PAYEE_SECRET);
    (fixture.run_as_bank(2, "account details-key --rotate")).expect_code(0);
    let new_secret = fixture.read_file(PAYEE_SECRET);
    fixture.write_file(PAYEE_SECRET, &old_secret);
    assert_eq!(
        pay_creditor(&payer, 1, "DIMOZZ02", "Ann"),
        build_settled(false)
    );

    let read_event = || payee.watch_credits("", &[]).nth(1).unwrap();
    let (name, _, error) = read_event();
    assert_eq!(
        (&*name, &error["error"]),
        ("failure", &json!("details_secret_unusable"))
    );
    fixture.write_file(
        "message.xml",
        &build_message(&build_transaction(1, "DIMOZZ01", "Cy", "")),
    );
    for command in [
        "transfer import message.xml",
        "account details-key --rotate",
    ] {
        (fixture.run_as_bank(2, command)).expect_error(2, "lacks the bank's details key 2");
    }
    fixture.write_file(PAYEE_SECRET, &new_secret);
    assert_eq!(read_event().2["details"]["Cdtr"]["Nm"], "Ann");

    fs::remove_file(fixture.get_path(PAYEE_SECRET)).unwrap();
    (fixture.run_as_bank(2, "account details-key --rotate --force")).expect_code(0);
    assert_eq!(
        pay_creditor(&payer, 2, "DIMOZZ02", "Ben"),
        build_settled(false)
    );
    assert_eq!(list_creditors(&fixture, 2), ["details_key_missing", "Ben"]);
}

#[test]
fn details_that_exceed_one_request_arrive_in_order_without_a_node() {
    const COUNT: u32 = 1100;
    let fixture = Fixture::start_cluster(4);
    let remittance = format!(
        "<Strd><AddtlRmtInf>{}</AddtlRmtInf></Strd>",
        "x".repeat(140)
    )
    .repeat(22);
    let build_item = |it| build_transaction(it, "DIMOZZ02", &format!("Creditor {it}"), &remittance);
    let transactions: String = (1..=COUNT).map(build_item).collect();
    fixture.write_file("message.xml", &build_message(&transactions));
    let report = fixture.run_as_bank(1, "transfer import message.xml --timeout 60s");
    assert_eq!(report.expect_json(0)["counts"]["settled"], COUNT);

    fixture.signal_node(2, Signal::KILL);
    let watch = format!("account watch --count {COUNT} --timeout 60s");
    let output = fixture.run_as_bank(2, &watch).expect_code(0).stdout;
    assert_eq!(output.lines().count(), COUNT as usize);
    for (line, sequence) in output.lines().zip(1..) {
        let credit: Value = serde_json::from_str(line).unwrap();
        let number: u32 = credit["id"].as_str().unwrap()[24..].parse().unwrap();
        assert_eq!(credit["sequence"], sequence);
        assert_eq!(
            credit["details"]["Cdtr"]["Nm"],
            format!("Creditor {number}")
        );
        assert_eq!(
            credit["details"]["RmtInf"]["Strd"]
                .as_array()
                .unwrap()
                .len(),
            22
        );
    }
}

#[test]
fn text_ids_outlast_a_new_signing_key_and_a_missing_secret_is_reported() {
    const PAYER_SECRET: &str = "banks/details-1.secret";
    let fixture = Fixture::start_cluster(4);
    fs::remove_file(fixture.get_path(PAYER_SECRET)).unwrap();
    (fixture.run_as_bank(1, "transfer send --to bank-2 --amount 1 --id INV-1")).expect_code(0);
    (fixture.run("keygen --output banks/bank-11.key")).expect_code(0);
    let action = "set-bank-key --bank bank-1 --public-key banks/bank-11.key.pub";
    execute_command(&fixture, action).expect_code(0);
    let read_text_id = || {
        let page = fixture.run_as_bank(11, "account statement").expect_json(0);
        let entry = &page["entries"][0];
        json!([entry["text_id"], entry["text_id_error"]])
    };
    assert_eq!(read_text_id(), json!(["INV-1", null]));
    fs::remove_file(fixture.get_path(PAYER_SECRET)).unwrap();
    assert_eq!(read_text_id(), json!([null, "details_key_missing"]));
    for (format, expected) in [
        ("csv", ",#details_key_missing"),
        ("camt053", "<Tp>TextIdError</Tp>"),
    ] {
        let access = "--cluster cluster.toml --key banks/bank-11.key";
        let export = fixture.run(&format!("account statement --format {format} {access}"));
        assert!(export.stdout.contains(expected), "{export:?}");
    }
}

#[test]
fn gateway_reads_a_repaired_secret_file_at_once() {
    let fixture = Fixture::start_cluster(4);
    let payer = Gateway::start(&fixture, 1);
    assert_eq!(
        pay_creditor(&payer, 1, "DIMOZZ02", "Ann"),
        build_settled(false)
    );
    (fixture.run_as_bank(2, "account details-key --rotate")).expect_code(0);
    let secret = fixture.read_file(PAYEE_SECRET);
    let lines = secret
        .split_inclusive('\n')
        .filter(|it| !it.starts_with("1 "));
    fixture.write_file(PAYEE_SECRET, &lines.collect::<String>());
    let payee = Gateway::start(&fixture, 2);
    let read_credit = || payee.watch_credits("", &[]).nth(1).unwrap().2;
    assert_eq!(read_credit()["details_error"], "details_key_missing");
    fixture.write_file(PAYEE_SECRET, &secret);
    assert_eq!(read_credit()["details"]["Cdtr"]["Nm"], "Ann");
}
