//! What a bank's operations need of the gateway: a second token, a log, metrics, readiness and pages.

use rustix::process::Signal;
use serde_json::json;

use crate::fixture::{Fixture, wait_until};
use crate::gateway_fixture::{Gateway, read_body};

#[test]
fn read_only_token_cannot_pay_and_monitoring_has_no_payment_data() {
    let fixture = Fixture::start_cluster(4);
    let options = "--key banks/bank-1.key --read-token-file read.token --access-log access.log";
    let mut gateway = Gateway::start_with_options(&fixture, options);
    let payment = json!({"id": "PRIVATE", "payee": "bank-2", "amount": "1", "currency": "EUR"});
    gateway.post_json("/v1/transfers", &payment, 200);
    gateway.token = fixture.read_file("read.token").trim().to_owned();
    for path in ["transfers", "bulk-transfers", "files", "resolutions"] {
        assert_eq!(
            gateway.post_json(&format!("/v1/{path}"), &payment, 403)["error"],
            "read_only_token"
        );
    }
    gateway.get_json("/PRIVATE", 404);
    gateway.get_json("/v1/transfers/PRIVATE?payer=bank-1", 200);
    wait_until("the read is logged", || {
        fixture
            .read_file("access.log")
            .contains("/v1/transfers/{id}")
    });
    let metrics = read_body(gateway.send_request("GET", "/metrics", &[], ""), 200);
    assert!(metrics.contains("dimora_gateway_transfers_total{status=\"settled\"} 1"));
    let output = metrics + &fixture.read_file("access.log");
    for text in ["PRIVATE", "bank-", &gateway.token] {
        assert!(!output.contains(text), "{output}");
    }

    gateway.token = "wrong".to_owned();
    gateway.get_json("/metrics", 401);
    let get_readiness = || gateway.send_request("GET", "/ready", &[], "").status();
    wait_until("the gateway is ready", || get_readiness() == 200);
    (2..4).for_each(|node| fixture.signal_node(node, Signal::KILL));
    wait_until("the gateway is not ready", || get_readiness() == 503);
}

#[test]
fn camt053_pages_are_one_statement_although_entries_arrive() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let send_payment = || {
        drop(
            fixture
                .run_as_bank(1, "transfer send --to bank-2 --amount 1")
                .expect_code(0),
        )
    };
    (0..5).for_each(|_| send_payment());
    let mut query = Some("?format=camt053&page_size=2".to_owned());
    let mut pages = String::new();
    while let Some(text) = query {
        let response =
            gateway.send_request("GET", &format!("/v1/accounts/EUR/statement{text}"), &[], "");
        let link = response.headers().get("link");
        query = link.map(|it| {
            it.to_str()
                .unwrap()
                .split(['<', '>'])
                .nth(1)
                .unwrap()
                .to_owned()
        });
        pages += &read_body(response, 200);
        if let Some(link) = &query {
            for other in [link.replace("size=2", "size=1"), format!("{link}&after=1")] {
                gateway.get_json(&format!("/v1/accounts/EUR/statement{other}"), 400);
            }
        }
        send_payment();
    }
    let list_values = |tag| -> Vec<_> {
        pages
            .split(tag)
            .skip(1)
            .map(|it| it.split('<').next().unwrap())
            .collect()
    };
    assert_eq!(list_values("<NtryRef>"), ["1", "2", "3", "4", "5"]);
    assert_eq!(list_values("<LastPgInd>"), ["false", "false", "true"]);
    let ids = list_values("<Stmt>\n      <Id>");
    assert_eq!(ids, [ids[0]; 3]);
    let codes = list_values("<Cd>")
        .into_iter()
        .filter(|it| it.ends_with("BD"));
    assert!(codes.eq(["OPBD", "ITBD", "ITBD", "ITBD", "ITBD", "CLBD"]));

    let export = "account statement --cluster cluster.toml --key banks/bank-1.key --format camt053 --page-size 4";
    fixture.run(export).expect_error(2, "--output");
    fixture
        .run(&format!("{export} --output day.xml"))
        .expect_code(0);
    assert!(fixture.read_file("day.2.xml").contains("<LastPgInd>true"));
}

#[test]
fn read_only_token_cannot_use_up_the_feeds_of_the_full_token() {
    let fixture = Fixture::start_cluster(4);
    let options = "--key banks/bank-1.key --read-token-file read.token";
    let mut gateway = Gateway::start_with_options(&fixture, options);
    let read_token = fixture.read_file("read.token").trim().to_owned();
    let full_token = std::mem::replace(&mut gateway.token, read_token);
    let _feeds: Vec<_> = (0..32).map(|_| gateway.watch_credits("", &[])).collect();
    gateway.get_json("/v1/credits", 429);
    gateway.token = full_token;
    assert_eq!(gateway.watch_credits("", &[]).next().unwrap().0, "ready");
}
