//! Customer details, instant payments and returns, between two gateways and on the command line.

use std::thread;

use dimora_client::read_wall_clock;
use dimora_gateway::time::{format_time, parse_time};
use serde_json::{Value, json};

use crate::fixture::{Fixture, format_id};
use crate::gateway_fixture::{Gateway, read_body};

fn build_payment(id: &str, creditor: &str) -> Value {
    json!({
        "id": id, "payee": "bank-2", "amount": "10.00", "currency": "EUR",
        "reference": "Confidential_rent", "details": {"Cdtr": {"Nm": creditor}},
    })
}

#[test]
fn only_payer_and_payee_read_the_details_also_after_key_changes() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = [1, 2].map(|bank| Gateway::start(&fixture, bank));
    let names = ["Confidential <Ann> & Co", "Confidential Ben"];
    payer.post_json("/v1/transfers", &build_payment("A", names[0]), 200);
    for bank in [1, 2] {
        let key = fixture.run_as_bank(bank, "account details-key --rotate");
        assert_eq!(key.expect_json(0)["number"], 2);
    }
    payer.post_json("/v1/transfers", &build_payment("B", names[1]), 200);
    let resend = payer.post_json("/v1/transfers", &build_payment("A", names[0]), 200);
    assert_eq!(resend["is_duplicate"], true);
    let conflict = payer.post_json("/v1/transfers", &build_payment("A", names[1]), 409);
    assert_eq!(conflict["first_status"], "settled");

    for (bank, gateway) in [(1, &payer), (2, &payee)] {
        let statement = fixture
            .run_as_bank(bank, "account statement")
            .expect_json(0);
        let mut events = gateway.watch_credits("?debits=true", &[]).skip(1);
        for (index, name) in names.into_iter().enumerate() {
            let entry = events.next().unwrap().2;
            assert_eq!(entry["details"]["Cdtr"]["Nm"], name);
            assert_eq!(entry["reference"], "Confidential_rent");
            assert_eq!(statement["entries"][index], entry);
        }
        let export =
            gateway.send_request("GET", "/v1/accounts/EUR/statement?format=camt053", &[], "");
        assert!(read_body(export, 200).contains("<Nm>Confidential &lt;Ann&gt; &amp; Co</Nm>"));
    }

    // The clear reference shows that the search finds what a node stores. The underscore keeps
    // both references in UTF-8, since the log packs those in the SEPA character set.
    let send = "transfer send --to bank-2 --amount 1 --reference Cleartext_rent";
    fixture.run_as_bank(1, send).expect_code(0);
    let is_stored = |text| {
        let mut search = std::process::Command::new("grep");
        search
            .args(["-rq", text])
            .args((0..4).map(|node| fixture.get_path(&format!("node-{node}"))));
        search.status().unwrap().success()
    };
    assert!(is_stored("Cleartext"));
    assert!(!is_stored("Confidential"));
}

#[test]
fn instant_payment_has_its_deadline_and_ends_with_the_payees_decision() {
    let fixture = Fixture::start_cluster(4);
    let payer =
        Gateway::start_with_options(&fixture, "--key banks/bank-1.key --instant-timeout 10m");
    let payee = Gateway::start(&fixture, 2);
    let mut reservations = payee
        .watch_credits("", &[])
        .filter(|event| event.0 == "reservation");
    for (number, mut decision, expected_text) in [
        (1, json!({"decision": "accept"}), "<TxSts>ACSC</TxSts>"),
        (
            2,
            json!({"decision": "reject", "reason": "AC04"}),
            "<Cd>AC04</Cd>",
        ),
    ] {
        let accepted_at = read_wall_clock();
        let message = include_str!("../../../../examples/instant.xml")
            .replace("2027-01-07T09:00:00Z", &format_time(accepted_at))
            .replace("5b7e1c52-0a94-4d3f-8c61-2e9f7a40b813", &format_id(number));
        let report = thread::scope(|scope| {
            let request = scope.spawn(|| {
                read_body(
                    payer.send_request("POST", "/v1/files?wait_s=50", &[], &message),
                    200,
                )
            });
            let entry = reservations.next().unwrap().2;
            let expires_at = parse_time(entry["expires_at"].as_str().unwrap()).unwrap();
            assert_eq!(expires_at.0 - accepted_at.0, 600_000);
            assert_eq!(
                entry["details"]["CdtrAcct"]["Id"]["IBAN"],
                "DE89370400440532013000"
            );
            decision["payer"] = entry["counterparty"].clone();
            decision["id"] = entry["id"].clone();
            payee.post_json("/v1/resolutions", &decision, 200);
            request.join().unwrap()
        });
        assert!(report.contains(expected_text), "{report}");
    }
    let events: Vec<_> = payer
        .watch_credits("?debits=true", &[])
        .skip(1)
        .take(4)
        .collect();
    let names: Vec<_> = events.iter().map(|event| &event.0).collect();
    assert_eq!(
        names,
        [
            "debit_reservation",
            "debit",
            "debit_reservation",
            "debit_release"
        ]
    );
    assert_eq!(events[3].2["iso_reason"], "AC04");
    assert_eq!(fixture.get_balance(2), "1000500.00");
}

#[test]
fn wait_ends_as_pending_at_its_timeout_and_as_rejected_at_the_deadline() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = [1, 2].map(|bank| Gateway::start(&fixture, bank));
    let mut payment = build_payment("A", "Ann");
    payment["is_two_phase"] = json!(true);
    payer.post_json("/v1/transfers?wait_s=61", &payment, 400);
    payer.post_json("/v1/transfers?wait_s=1", &payment, 202);
    let mut decision =
        json!({"payer": "bank-1", "id": "A", "decision": "reject", "reason": "XX99"});
    payee.post_json("/v1/resolutions", &decision, 400);
    thread::scope(|scope| {
        let lookup = scope.spawn(|| payer.get_json("/v1/transfers/A?wait_s=50", 200));
        decision["reason"] = json!("AC06");
        payee.post_json("/v1/resolutions", &decision, 200);
        assert_eq!(lookup.join().unwrap()["iso_reason"], "AC06");
    });
    let send = "transfer send --to bank-2 --amount 1 --instant --instant-timeout 1s --wait 60s";
    assert_eq!(
        fixture.run_as_bank(1, send).expect_json(1)["reason"],
        "expired"
    );
}

#[test]
fn returns_by_every_interface_together_never_exceed_the_original() {
    let fixture = Fixture::start_cluster(4);
    let id = "c41e9b70-36d2-4f85-b0a9-7d5e13f8a264";
    let send = format!("transfer send --to bank-2 --amount 300 --id {id}");
    fixture.run_as_bank(1, &send).expect_code(0);
    fixture.write_file(
        "return.xml",
        include_str!("../../../../examples/pacs004.xml"),
    );
    for _ in 0..2 {
        fixture
            .run_as_bank(2, "transfer import return.xml --allow-old-file")
            .expect_code(0);
    }
    let gateway = Gateway::start(&fixture, 2);
    let build_return = |amount: &str| {
        json!({
            "id": format!("R-{amount}"), "payee": "bank-1", "amount": amount, "currency": "EUR",
            "return_of": {"id": id, "reason": "AC04"},
        })
    };
    let report = gateway.post_json("/v1/transfers", &build_return("49.51"), 422);
    assert_eq!(report["reason"], "return_too_large");
    gateway.post_json("/v1/transfers", &build_return("49.00"), 200);
    let send = format!("transfer send --to bank-1 --amount 0.50 --return-of {id}");
    assert_eq!(
        fixture.run_as_bank(3, &send).expect_json(1)["reason"],
        "original_not_found"
    );
    fixture.run_as_bank(2, &send).expect_code(0);
    assert_eq!(
        fixture.run_as_bank(2, &send).expect_json(1)["reason"],
        "return_too_large"
    );

    let original = gateway.get_json(&format!("/v1/transfers/{id}?payer=bank-1"), 200);
    assert_eq!(original["returned_amount"], "300.00");
    let statement = fixture.run_as_bank(1, "account statement").expect_json(0);
    assert_eq!(
        statement["entries"][1]["return_of"],
        json!({"id": id, "reason": "AM09"})
    );
    assert_eq!(statement["closing_balance"], "1000000.00");
}

#[test]
fn return_that_names_two_originals_is_refused() {
    let fixture = Fixture::start_cluster(4);
    let uetr = "c41e9b70-36d2-4f85-b0a9-7d5e13f8a264";
    let other_id = "3f2b8c1e5d4a4e6f9a7b0c1d2e3f4a5b";
    for id in [uetr, other_id] {
        let send = format!("transfer send --to bank-2 --amount 300 --id {id}");
        fixture.run_as_bank(1, &send).expect_code(0);
    }
    let export = "account statement --format camt053 --output statement.xml";
    let access = "--cluster cluster.toml --key banks/bank-2.key";
    fixture.run(&format!("{export} {access}")).expect_code(0);
    let statement = fixture.read_file("statement.xml");
    let references = statement.split("<ClrSysRef>").skip(1);
    let hashes: Vec<_> = references.map(|text| &text[..32]).collect();
    let [.., hash, other_hash] = hashes[..] else {
        panic!("expected two entries in {statement}");
    };
    let import_return = |reference: &str| {
        let elements = format!("</OrgnlUETR><OrgnlClrSysRef>{reference}</OrgnlClrSysRef>");
        let message = include_str!("../../../../examples/pacs004.xml");
        fixture.write_file("return.xml", &message.replace("</OrgnlUETR>", &elements));
        fixture.run_as_bank(2, "transfer import return.xml --allow-old-file")
    };
    for reference in [other_id, other_hash] {
        import_return(reference).expect_error(2, "does not identify the transfer with OrgnlUETR");
    }
    assert_eq!(fixture.get_balance(2), "1000600.00");
    for reference in [hash, &uetr.replace('-', ""), "RTGS-4711"] {
        import_return(reference).expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1000349.50");
}
