//! Statements of consecutive periods have every entry once, or say that they cannot yet.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dimora_client::read_wall_clock;
use dimora_gateway::time::format_time;
use serde_json::json;

use crate::fixture::{Fixture, Run};
use crate::gateway::fixture::Gateway;

fn export_statement(fixture: &Fixture, options: &str) -> Run {
    let bank = "--cluster cluster.toml --key banks/bank-1.key --timeout 60s";
    fixture.run(&format!("account statement {options} {bank}"))
}

fn list_texts<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let elements = xml.split(&format!("<{name}>")).skip(1).collect::<Vec<_>>();
    elements
        .iter()
        .map(|it| it.split('<').next().unwrap())
        .collect()
}

#[test]
fn each_entry_is_in_one_of_consecutive_statements() {
    let fixture = Fixture::start_cluster(4);
    let (gateway, is_stopping) = (Gateway::start(&fixture, 2), AtomicBool::new(false));
    let (mut start, mut sequences) = ("2001-01-01".to_owned(), Vec::<u64>::new());
    let mut export_next = || {
        let run = export_statement(&fixture, &format!("--format camt053 --from {start}"));
        let end = list_texts(&run.stdout, "ToDtTm")
            .first()
            .map(|it| (*it).to_owned());
        sequences.extend(
            list_texts(&run.stdout, "NtryRef")
                .iter()
                .flat_map(|it| it.parse::<u64>()),
        );
        end.map(|end| start = end).ok_or(run)
    };
    let result = std::thread::scope(|scope| {
        for thread in 0..8 {
            let (gateway, is_stopping) = (&gateway, &is_stopping);
            scope.spawn(move || {
                for number in (0..).take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
                    let body = json!({ "id": format!("T{thread}-{number}"), "payee": "bank-1", "amount": "0.01", "currency": "EUR" });
                    gateway.send_request("POST", "/v1/transfers", &[], &body.to_string());
                }
            });
        }
        let result = (0..20).try_for_each(|_| export_next());
        is_stopping.store(true, Ordering::Relaxed);
        result
    });
    result.unwrap();
    (fixture.run_as_bank(2, "transfer send --to bank-1 --amount 1 --timeout 60s")).expect_code(0);
    export_next().unwrap();
    assert!(
        !sequences.is_empty() && sequences.iter().copied().eq(1..=sequences.len() as u64),
        "{sequences:?}"
    );
}

#[test]
fn period_that_has_not_ended_is_awaited_or_marked() {
    let fixture = Fixture::start_cluster(4);
    export_statement(&fixture, "--format csv --to 2999-01-01").expect_error(3, "after ledger time");
    let page = export_statement(&fixture, "--json --to 2999-01-01").expect_json(0);
    assert_eq!(page["is_period_open"], true);
    let xml = export_statement(&fixture, "--format camt053 --to 2999-01-01")
        .expect_code(0)
        .stdout;
    assert!(!list_texts(&xml, "ToDtTm")[0].starts_with("2999"));

    let end = format_time(read_wall_clock().saturating_add(Duration::from_secs(2)));
    let xml = export_statement(&fixture, &format!("--format camt053 --to {end}"))
        .expect_code(0)
        .stdout;
    assert_eq!(list_texts(&xml, "ToDtTm"), [end]);
}

#[test]
fn bound_with_microseconds_keeps_an_entry_on_its_side() {
    let fixture = Fixture::start_cluster(4);
    (fixture.run_as_bank(1, "transfer send --to bank-2 --amount 1")).expect_code(0);
    let page = export_statement(&fixture, "--json").expect_json(0);
    let bound = page["entries"][0]["time"]
        .as_str()
        .unwrap()
        .replace('Z', "999Z");
    let gateway = Gateway::start(&fixture, 1);
    for (option, count) in [("to", 1), ("from", 0)] {
        for page in [
            export_statement(&fixture, &format!("--json --{option} {bound}")).expect_json(0),
            gateway.get_json(&format!("/v1/accounts/EUR/statement?{option}={bound}"), 200),
        ] {
            assert_eq!(page["entries"].as_array().unwrap().len(), count, "{option}");
        }
    }
}
