//! The command line and the gateway refuse a cursor of another history.

use std::process::Command;

use serde_json::Value;

use crate::fixture::Fixture;
use crate::gateway::fixture::Gateway;

fn send_credits(fixture: &Fixture, count: usize) {
    for _ in 0..count {
        let send = "transfer send --to bank-2 --amount 10 --timeout 60s";
        fixture.run_as_bank(1, send).expect_code(0);
    }
}

fn read_cursor(fixture: &Fixture, command: &str) -> String {
    let output = fixture.run_as_bank(2, command).expect_json(0);
    output["cursor"].as_str().unwrap().to_owned()
}

/// Returns the gateway's error, after all four readers have refused `cursor` with `cause`.
fn expect_refusal(fixture: &Fixture, cursor: &str, cause: &str, http_status: u16) -> Value {
    for command in ["account watch --count 1", "account statement"] {
        let access = "--cluster cluster.toml --key banks/bank-2.key";
        (fixture.run(&format!("{command} --cursor {cursor} {access}"))).expect_error(2, cause);
    }
    let gateway = Gateway::start(fixture, 2);
    let error = gateway.get_json(
        &format!("/v1/accounts/EUR/statement?cursor={cursor}"),
        http_status,
    );
    let mut events = gateway.watch_credits("", &[("last-event-id", cursor)]);
    let (name, _, data) = events.nth(1).unwrap();
    assert_eq!((name.as_str(), &data), ("failure", &error));
    error
}

#[test]
fn cursor_of_another_cluster_is_refused() {
    let cursor = {
        let fixture = Fixture::start_cluster(4);
        send_credits(&fixture, 1);
        read_cursor(&fixture, "account watch --count 1")
    };
    let fixture = Fixture::start_cluster(4);
    send_credits(&fixture, 2);
    let error = expect_refusal(&fixture, &cursor, "another cluster", 400);
    assert_eq!(error["error"], "invalid_request");
}

#[test]
fn cursor_is_refused_after_all_nodes_return_to_copied_directories() {
    let fixture = Fixture::start_cluster(4);
    let restart_after = |script: &str| {
        fixture.run("local stop --dir .").expect_code(0);
        let mut shell = Command::new("sh");
        shell
            .args(["-ec", script])
            .current_dir(fixture.get_path("."));
        assert!(shell.status().unwrap().success());
        fixture.run("local start --dir .").expect_code(0);
    };
    send_credits(&fixture, 1);
    let kept_cursor = read_cursor(&fixture, "account watch --count 1");
    restart_after("mkdir copy; cp -a node-? copy");
    send_credits(&fixture, 1);
    let lost_cursor = read_cursor(&fixture, "account statement");
    restart_after("rm -r node-?; mv copy/node-? .");
    send_credits(&fixture, 2);

    let error = expect_refusal(&fixture, &lost_cursor, "rolled back", 409);
    assert_eq!(error["error"], "rolled_back");
    let statement = format!("account statement --cursor {kept_cursor}");
    let page = fixture.run_as_bank(2, &statement).expect_json(0);
    assert_eq!(page["entries"][0]["sequence"], 2);
}
