//! The HTTP gateway, in front of a real cluster.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use dimora_gateway::time::format_time;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::fixture::Fixture;
use crate::gateway::fixture::{Gateway, read_body};

const TRANSFERS: &str = "/v1/transfers";

/// Returns a transfer to bank-2, with the fields of `overrides`.
fn build_transfer(id: &str, amount: &str, overrides: Value) -> Value {
    let mut transfer = json!({ "id": id, "payee": "bank-2", "amount": amount, "currency": "EUR" });
    transfer
        .as_object_mut()
        .unwrap()
        .extend(overrides.as_object().unwrap().clone());
    transfer
}

#[test]
fn settled_rejected_and_unknown_stay_apart() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let pay = |id, amount, overrides, status| {
        gateway.post_json(TRANSFERS, &build_transfer(id, amount, overrides), status)
    };
    assert_eq!(pay("A", "12.50", json!({}), 200)["is_duplicate"], false);
    assert_eq!(
        pay("A", "12.5", json!({ "payee": "DIMOZZ02" }), 200)["is_duplicate"],
        true
    );
    assert_eq!(pay("A", "13", json!({}), 409)["reason"], "id_conflict");
    assert_eq!(pay("B", "5000000", json!({}), 422)["iso_reason"], "AM04");
    assert_eq!(
        pay("C", "1", json!({ "created_at": "2001-01-01" }), 409)["status"],
        "unknown"
    );
    assert_eq!(gateway.get_json("/v1/transfers/A", 200)["amount"], "12.50");
    assert_eq!(
        gateway.get_json("/v1/transfers/B", 200)["status"],
        "rejected"
    );
    assert_eq!(
        gateway.get_json("/v1/transfers/C", 404)["status"],
        "unknown"
    );

    let answer = gateway.post_json(
        "/v1/transfers?receipt=true",
        &build_transfer("D", "1", json!({})),
        200,
    );
    fixture.write_file("receipt.json", &answer["receipt"].to_string());
    fixture
        .run("verify receipt receipt.json --cluster cluster.toml")
        .expect_code(0);

    fixture.run("local stop --dir .").expect_code(0);
    assert_eq!(pay("E", "2", json!({}), 504)["status"], "unknown");
    gateway.get_json("/v1/accounts", 503);
    fixture.run("local start --dir .").expect_code(0);
    assert_eq!(pay("E", "2", json!({}), 200)["status"], "settled");
    assert_eq!(
        gateway.get_json("/v1/accounts", 200)["accounts"][0]["balance"],
        "999984.50"
    );
}

#[test]
fn concurrent_callers_each_get_their_own_outcome() {
    let fixture = Fixture::start_cluster(4);
    let gateway = &Gateway::start(&fixture, 1);
    std::thread::scope(|scope| {
        for index in 0..100 {
            scope.spawn(move || {
                let id = crate::fixture::format_id(index);
                let (amount, status) = if index % 2 == 0 {
                    ("1", 200)
                } else {
                    ("5000000", 422)
                };
                let answer =
                    gateway.post_json(TRANSFERS, &build_transfer(&id, amount, json!({})), status);
                assert_eq!(answer["id"], id);
            });
        }
    });
    let (mut after, mut balance, mut entry_count) = (json!(0), json!("1000000.00"), 0);
    while !after.is_null() {
        let page = gateway.get_json(
            &format!("/v1/accounts/EUR/statement?limit=20&after={after}"),
            200,
        );
        assert_eq!(page["opening_balance"], balance);
        entry_count += page["entries"].as_array().unwrap().len();
        (after, balance) = (page["next_after"].clone(), page["closing_balance"].clone());
    }
    assert_eq!((entry_count, balance), (50, json!("999950.00")));
}

#[test]
fn bulk_requests_and_files_report_each_transfer() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let transfers = [
        build_transfer("A", "1", json!({ "is_linked": true })),
        build_transfer("B", "5000000", json!({})),
        build_transfer("C", "2", json!({})),
    ];
    let answer = gateway.post_json(
        "/v1/bulk-transfers",
        &json!({ "transfers": transfers }),
        200,
    );
    let reasons = [0, 1, 2].map(|index| answer["transfers"][index]["reason"].as_str());
    assert_eq!(
        reasons,
        [
            Some("linked_transfer_failed"),
            Some("insufficient_funds"),
            None
        ]
    );

    let post_file = |headers, body| gateway.send_request("POST", "/v1/files", headers, body);
    let pacs008 = include_str!("../../../../../examples/pacs008.xml");
    let wrong_total = pacs008.replace("1330.50", "1330.51");
    assert!(read_body(post_file(&[], &wrong_total), 400).contains("CtrlSum"));
    assert_eq!(
        read_body(
            gateway.send_request("POST", "/v1/files?allow_old_file=true", &[], pacs008),
            200
        )
        .matches("ACSC")
        .count(),
        2
    );
    let csv = "id;payee;amount;currency\nC;bank-2;2,00;EUR";
    let report = read_body(post_file(&[("accept", "application/json")], csv), 200);
    assert_eq!(
        serde_json::from_str::<Value>(&report).unwrap()["counts"]["duplicate"],
        1
    );

    let statement =
        gateway.send_request("GET", "/v1/accounts/EUR/statement?format=camt053", &[], "");
    let xml = read_body(statement, 200);
    assert!(
        xml.contains(">998667.50<") && xml.ends_with("</Document>\n"),
        "{xml}"
    );
}

#[test]
fn credit_feed_resumes_across_a_restart() {
    let fixture = Fixture::start_cluster(4);
    let (payer, mut payee) = (Gateway::start(&fixture, 1), Gateway::start(&fixture, 2));
    payer.post_json(TRANSFERS, &build_transfer("A", "1", json!({})), 200);
    let mut events = payee.watch_credits("?cursor=now", &[]);
    assert_eq!(events.next().unwrap().0, "ready");
    let expires_at =
        dimora_client::read_wall_clock().saturating_add(std::time::Duration::from_secs(600));
    let two_phase = json!({ "is_two_phase": true, "expires_at": format_time(expires_at) });
    payer.post_json(TRANSFERS, &build_transfer("B", "2", two_phase), 202);
    let (name, cursor, entry) = events.next().unwrap();
    assert_eq!(
        (name.as_str(), &entry["amount"]),
        ("reservation", &json!("2.00"))
    );

    kill_process(Pid::from_child(&payee.process), Signal::TERM).unwrap();
    assert_eq!(events.next(), None);
    assert!(payee.process.wait().unwrap().success());
    let payee = Gateway::start(&fixture, 2);
    let build_resolution = |decision| json!({ "payer": "bank-1", "id": "B", "decision": decision });
    payee.post_json("/v1/resolutions", &build_resolution("accept"), 200);
    assert_eq!(
        payee.post_json("/v1/resolutions", &build_resolution("reject"), 409)["status"],
        "settled"
    );
    assert_eq!(
        payee.get_json("/v1/transfers/B?payer=bank-1", 200)["status"],
        "settled"
    );
    let mut events = payee.watch_credits("?cursor=start", &[("last-event-id", &cursor)]);
    let (name, _, entry) = events.nth(1).unwrap();
    assert_eq!(
        (name.as_str(), &entry["balance"]),
        ("credit", &json!("1000003.00"))
    );

    let names: Vec<_> = payee
        .watch_credits("?cursor=EUR:99", &[])
        .map(|event| event.0)
        .collect();
    assert_eq!(names, ["ready", "failure"]);
}

#[test]
fn invalid_and_unauthorized_requests_send_nothing() {
    let fixture = Fixture::start_cluster(4);
    let mut gateway = Gateway::start(&fixture, 1);
    for (overrides, cause) in [
        (json!({ "amount": 12.5 }), "amount: invalid type"),
        (json!({ "amount": "1.005" }), "too many decimals"),
        (json!({ "id": " " }), "id: the value is empty"),
        (json!({ "payee": "bank-9" }), "payee: \"bank-9\""),
        (json!({ "currency": "EURO" }), "currency: "),
        (json!({ "refrence": "x" }), "unknown field `refrence`"),
        (
            json!({ "expires_at": "2027-01-01T10:00:00" }),
            "expires_at: ",
        ),
        (json!({ "is_linked": true }), "is_linked: "),
    ] {
        let invalid = build_transfer("B", "1", overrides);
        let bulk = json!({ "transfers": [build_transfer("A", "1", json!({})), invalid] });
        for (path, body, prefix) in [
            (TRANSFERS, &invalid, ""),
            ("/v1/bulk-transfers", &bulk, "transfers[1]"),
        ] {
            let message = gateway.post_json(path, body, 400)["message"]
                .as_str()
                .unwrap()
                .to_owned();
            assert!(
                message.starts_with(prefix) && message.contains(cause),
                "{message}"
            );
        }
    }
    gateway.token.pop();
    let document = gateway.get_json("/openapi.json", 200);
    let mut paths = document["paths"].as_object().unwrap().clone();
    paths.retain(|path, _| !matches!(path.as_str(), "/health" | "/ready"));
    assert_eq!(paths.len(), 10);
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys() {
            let path = path.replace(['{', '}'], "");
            read_body(
                gateway.send_request(&method.to_uppercase(), &path, &[], ""),
                401,
            );
        }
    }
    assert_eq!(fixture.get_balance(1), "1000000.00");

    let token_file = fixture.get_path("banks/bank-1.token");
    assert_eq!(
        token_file.metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );
    let start = || fixture.run_as_bank(1, "gateway --listen 127.0.0.1:0");
    fixture.write_file("banks/bank-1.token", "short");
    start().expect_error(2, "32 or more");
    fs::set_permissions(token_file, Permissions::from_mode(0o644)).unwrap();
    start().expect_error(2, "chmod 600");
    // The key file is missing, so that a broken guard fails before it could listen.
    let run = fixture.run("gateway --listen 0.0.0.0:0 --cluster cluster.toml --key missing.key");
    run.expect_error(2, "--allow-remote");
}
