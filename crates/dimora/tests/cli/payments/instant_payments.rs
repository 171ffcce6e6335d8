//! Instant payments, details and returns through JSON and the command line.

use serde_json::{Value, json};

use crate::fixture::Fixture;
use crate::gateway::fixture::Gateway;

fn build_body(id: &str, payee: &str, other_fields: Value) -> Value {
    let mut body = json!({"id": id, "payee": payee, "amount": "10", "currency": "EUR"});
    (body.as_object_mut().unwrap()).extend(other_fields.as_object().unwrap().clone());
    body
}

#[test]
fn json_payer_gets_the_payees_reason_by_every_way_and_returns_are_bounded() {
    let fixture = Fixture::start_cluster(4);
    let payer =
        Gateway::start_with_options(&fixture, "--key banks/bank-1.key --instant-timeout 10m");
    let payee = Gateway::start(&fixture, 2);
    let details = json!({"Cdtr": {"Nm": " Ann "}, "RmtInf": {"Ustrd": "Rent"}});
    let instant = build_body(
        "I1",
        "bank-2",
        json!({"is_instant": true, "details": details}),
    );
    let rejected = std::thread::scope(|scope| {
        let waiting = scope.spawn(|| payer.post_json("/v1/transfers?wait_s=60", &instant, 422));
        let (name, _, entry) = payee.watch_credits("", &[]).nth(1).unwrap();
        assert_eq!(name, "reservation");
        assert_eq!(
            entry["details"],
            json!({"Cdtr": {"Nm": "Ann"}, "RmtInf": {"Ustrd": ["Rent"]}})
        );
        assert!(entry["expires_at"].as_str() > entry["time"].as_str());
        let decision =
            json!({"payer": "bank-1", "id": "I1", "decision": "reject", "reason": "AC04"});
        assert_eq!(
            payee.post_json("/v1/resolutions", &decision, 200)["iso_reason"],
            "AC04"
        );
        waiting.join().unwrap()
    });
    let (name, _, release) = payer.watch_credits("?debits=true", &[]).nth(2).unwrap();
    assert_eq!(name, "debit_release");
    let bulk = payer.post_json("/v1/bulk-transfers", &json!({"transfers": [instant]}), 200);
    for report in [
        &rejected,
        &release,
        &bulk["transfers"][0],
        &payer.post_json("/v1/transfers?receipt=true", &instant, 422),
        &payer.get_json("/v1/transfers/I1?wait_s=60", 200),
    ] {
        assert_eq!(
            [&report["reason"], &report["iso_reason"]],
            ["rejected_by_payee", "AC04"]
        );
    }

    payer.post_json("/v1/transfers", &build_body("P1", "bank-2", json!({})), 200);
    let build_return = |id| {
        build_body(
            id,
            "bank-1",
            json!({"return_of": {"id": "P1", "reason": "AC06"}}),
        )
    };
    payee.post_json("/v1/transfers", &build_return("R1"), 200);
    assert_eq!(
        payee.post_json("/v1/transfers", &build_return("R2"), 422)["reason"],
        "return_too_large"
    );
    let original = payer.get_json("/v1/transfers/P1", 200);
    assert_eq!(original["returned_amount"], "10.00");
    let (_, _, credit) = payer
        .watch_credits("", &[])
        .find(|it| it.0 == "credit")
        .unwrap();
    assert_eq!(
        credit["return_of"],
        json!({"id": original["id"], "reason": "AC06"})
    );

    for (fields, cause) in [
        (
            json!({"details": {"Cdtr": {"Name": "Ann"}}}),
            "details: Cdtr.Name is not",
        ),
        (json!({"details": {"Cdtr": {"Nm": 5}}}), "details.Cdtr.Nm"),
        (
            json!({"details": {"RmtInf": {"Ustrd": vec!["x".repeat(140); 30]}}}),
            "the limit is 4096",
        ),
        (
            json!({"return_of": {"id": "P1"}, "is_instant": true}),
            "return_of: a return is",
        ),
        (
            json!({"return_of": {"id": "P1", "reason": "ac"}}),
            "return_of.reason",
        ),
    ] {
        let error = payer.post_json("/v1/transfers", &build_body("X", "bank-2", fields), 400);
        assert!(
            error["message"].as_str().unwrap().contains(cause),
            "{error}"
        );
    }
}

#[test]
fn command_waits_for_the_decision_and_returns_a_payment() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file("details.json", r#"{"Cdtr": {"Nm": "Ann"}}"#);
    let send = "transfer send --to bank-2 --amount 10 --instant --instant-timeout 10m --details details.json";
    for (id, decision, code) in [("I1", "accept", 0), ("I2", "reject --reason AC04", 1)] {
        let outcome = std::thread::scope(|scope| {
            let waiting = scope.spawn(|| {
                fixture.run_as_bank(
                    1,
                    &format!("{send} --id {id} --wait 60s --receipt {id}.json"),
                )
            });
            let count = if id == "I1" { 1 } else { 3 };
            let feed = fixture.run_as_bank(2, &format!("account watch --count {count}"));
            let entry: Value = serde_json::from_str(feed.stdout.lines().last().unwrap()).unwrap();
            assert_eq!(
                [&entry["kind"], &entry["details"]["Cdtr"]["Nm"]],
                ["reservation", "Ann"]
            );
            (fixture.run_as_bank(2, &format!("transfer {decision} {id} --from bank-1")))
                .expect_code(0);
            waiting.join().unwrap().expect_json(code)
        });
        assert_eq!(outcome["iso_reason"], json!((code == 1).then_some("AC04")));
        let receipt = fixture.run(&format!("verify receipt {id}.json --cluster cluster.toml"));
        assert!(
            receipt
                .expect_code(0)
                .stdout
                .contains(outcome["status"].as_str().unwrap())
        );
    }
    let repeat = fixture.run_as_bank(1, &format!("{send} --id I2"));
    assert_eq!(repeat.expect_json(1)["iso_reason"], "AC04");

    let send_return = |amount| {
        let options = "--to bank-1 --return-of I1 --return-reason AC06";
        fixture.run_as_bank(2, &format!("transfer send --amount {amount} {options}"))
    };
    send_return(7).expect_code(0);
    assert_eq!(send_return(7).expect_json(1)["reason"], "return_too_large");
    let original = fixture.run_as_bank(1, "transfer show I1").expect_json(0);
    assert_eq!(original["returned_amount"], "7.00");
    let debits = fixture
        .run_as_bank(1, "account watch --debits --count 4")
        .stdout;
    assert!(debits.lines().last().unwrap().contains("AC04"), "{debits}");
}
