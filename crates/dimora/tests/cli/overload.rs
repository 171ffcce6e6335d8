//! The gateway and the import, while every node refuses most of what the bank sends.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use crate::fixture::Fixture;
use crate::gateway_fixture::{Gateway, read_body};
use crate::import::build_cent_payments;

/// Each of the four nodes takes one request per second from each bank.
fn start_limited_cluster() -> Fixture {
    let fixture = Fixture::start_cluster(4);
    fixture.run("local stop --dir .").expect_code(0);
    for node in 0..4 {
        let name = format!("node-{node}/node.toml");
        let config = fixture.read_file(&name) + "\n[bank_limits]\nwrites_per_s = 1\n";
        fixture.write_file(&name, &config);
    }
    fixture.run("local start --dir .").expect_code(0);
    fixture
}

#[test]
fn gateway_answers_429_with_retry_after_and_each_retried_payment_settles_once() {
    const MIN_SENDER_COUNT: usize = 12;
    const MAX_SENDER_COUNT: usize = 300;
    let fixture = start_limited_cluster();
    let gateway = Gateway::start(&fixture, 1);
    let has_refusal = AtomicBool::new(false);
    let send_until_settled = &|index: usize| {
        let payment =
            json!({"id": format!("P{index}"), "payee": "bank-2", "amount": "1", "currency": "EUR"});
        for _ in 0..60 {
            let response = gateway.send_request("POST", "/v1/transfers", &[], &payment.to_string());
            if response.status() == 200 {
                return;
            }
            assert_eq!(response.headers()["retry-after"], "1");
            let report: Value = serde_json::from_str(&read_body(response, 429)).unwrap();
            assert_eq!(
                (&report["status"], &report["reason"]),
                (&json!("unknown"), &json!("overloaded"))
            );
            has_refusal.store(true, Ordering::Relaxed);
            thread::sleep(Duration::from_secs(1));
        }
        panic!("payment {index} was refused 60 times");
    };
    let mut sender_count = 0;
    thread::scope(|scope| {
        // Payments that arrive together share one request, so a slow host needs more to reach the limit.
        while sender_count < MIN_SENDER_COUNT || !has_refusal.load(Ordering::Relaxed) {
            assert!(sender_count < MAX_SENDER_COUNT, "no payment was refused");
            scope.spawn(move || send_until_settled(sender_count));
            sender_count += 1;
            thread::sleep(Duration::from_millis(100));
        }
    });
    let expected_balance = format!("{}.00", 1_000_000 + sender_count);
    assert_eq!(fixture.get_balance(2), expected_balance);
}

#[test]
fn import_slows_down_and_completes() {
    let fixture = start_limited_cluster();
    fixture.write_file("payments.csv", &build_cent_payments(16_000));
    let import = "transfer import payments.csv --cluster cluster.toml --key banks/bank-1.key";
    fixture.run(import).expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000160.00");
}
