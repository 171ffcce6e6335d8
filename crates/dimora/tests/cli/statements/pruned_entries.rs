//! Statements by date from the CLI and the gateway, on nodes that have pruned earlier entries.

use dimora_node::{Hooks, Node, NodeConfig};
use dimora_storage::Retention;
use serde_json::Value;

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, format_id, wait_until};
use crate::gateway::fixture::Gateway;
use crate::storage::retention::get_oldest_height;

pub fn start_nodes(fixture: &Fixture, retention: Retention) -> [Node; 4] {
    start_nodes_with(fixture, [retention; 4])
}

/// The nodes run in this process, because `node.toml` cannot make the segments small.
fn start_nodes_with(fixture: &Fixture, retentions: [Retention; 4]) -> [Node; 4] {
    let nodes = [0, 1, 2, 3].map(|node| {
        let path = fixture.get_path(&format!("node-{node}/node.toml"));
        let mut config = NodeConfig::load(&path).unwrap();
        config.storage.segment_bytes = 4000;
        config.storage.checkpoint_block_count = 4;
        config.retention = retentions[node];
        Node::start(config, Hooks::default()).unwrap()
    });
    wait_until("all 4 nodes vote", || {
        fixture.get_status()["voting_node_count"] == 4
    });
    nodes
}

pub fn pay(fixture: &Fixture, payer: u32, payee: u32) {
    let send = format!("transfer send --to bank-{payee} --amount 1 --timeout 60s");
    fixture.run_as_bank(payer, &send).expect_code(0);
}

fn read_page(fixture: &Fixture, number: u32, selection: &str) -> Value {
    let run = fixture.run_as_bank(number, &format!("account statement {selection}"));
    run.expect_json(0)
}

/// Returns the time of a new block, which has no entry of bank 2.
pub fn advance_time(fixture: &Fixture) -> String {
    pay(fixture, 3, 1);
    let accounts = fixture.run_as_bank(3, "account balance").expect_json(0);
    let after = accounts[0]["entry_count"].as_u64().unwrap() - 1;
    let page = read_page(fixture, 3, &format!("--after {after}"));
    page["entries"][0]["time"].as_str().unwrap().to_owned()
}

#[test]
fn a_period_needs_none_of_the_pruned_entries() {
    let fixture = Fixture::start_cluster(4);
    execute_command(&fixture, "set-retention --keep-log-mib 0").expect_code(0);
    fixture.run("local stop --dir .").expect_code(0);
    let local_segment_count = 1;
    let nodes = start_nodes(
        &fixture,
        Retention::Prune {
            local_segment_count,
        },
    );
    (0..8).for_each(|_| pay(&fixture, 1, 2));
    wait_until("all 8 entries are pruned", || {
        pay(&fixture, 3, 1);
        let run = fixture.run_as_bank(2, "account statement --after 7");
        run.code != 0 && run.stderr.contains("no longer stores")
    });
    nodes.into_iter().for_each(|node| node.stop().unwrap());
    let _nodes = start_nodes(&fixture, Retention::KeepAll);

    let export = |selection: &str| {
        let access = "--cluster cluster.toml --key banks/bank-2.key";
        fixture.run(&format!(
            "account statement --format camt053 {access} {selection}"
        ))
    };
    let check_period = |selection: &str, entry_count: usize| {
        let page = read_page(&fixture, 2, selection);
        assert_eq!(page["entries"].as_array().unwrap().len(), entry_count);
        assert_eq!(page["opening_balance"], "1000008.00");
        let closing_balance = format!("{}.00", 1_000_008 + entry_count);
        assert_eq!(page["closing_balance"], closing_balance);
        let xml = export(selection).expect_code(0).stdout;
        assert_eq!(xml.matches("<Ntry>").count(), entry_count);
        assert!(xml.contains(">1000008.00<") && xml.contains(&closing_balance));
    };
    let (start, end) = (advance_time(&fixture), advance_time(&fixture));
    check_period(&format!("--from {start}"), 0);
    advance_time(&fixture);
    (0..2).for_each(|_| pay(&fixture, 1, 2));
    check_period(&format!("--from {start}"), 2);
    check_period(&format!("--from {start} --to {end}"), 0);
    let path = format!("/v1/accounts/EUR/statement?from={start}");
    let page = Gateway::start(&fixture, 2).get_json(&path, 200);
    assert_eq!(page["entries"][0]["sequence"], 9);

    for (selection, first_sequence) in [("--from 2020-01-01", 1), ("--after 3", 4), ("", 1)] {
        let run = export(selection);
        let message = format!(
            "no longer stores entries {first_sequence} to 8 of this account; the next usable `after` is 8\n"
        );
        assert!(
            run.code == 3 && run.stdout.is_empty() && run.stderr.ends_with(&message),
            "{run:?}"
        );
    }
    check_period("--from 2020-01-01 --after 8", 2);
    check_period("--after 8", 2);
}

/// A funding stays readable after its block is pruned.
#[test]
fn export_from_a_funding_before_pruned_entries_names_a_usable_start() {
    let fixture = Fixture::start_cluster(4);
    execute_command(&fixture, "set-retention --keep-log-mib 0").expect_code(0);
    fixture.run("local stop --dir .").expect_code(0);
    let local_segment_count = 1;
    let _nodes = start_nodes(
        &fixture,
        Retention::Prune {
            local_segment_count,
        },
    );
    execute_command(&fixture, "fund --bank bank-2 --amount 1+EUR").expect_code(0);
    pay(&fixture, 1, 2);
    wait_until("entry 2 is pruned", || {
        pay(&fixture, 3, 1);
        let run = fixture.run_as_bank(2, "account statement --after 1");
        run.code != 0 && run.stderr.contains("no longer stores")
    });
    let gateway = Gateway::start(&fixture, 2);
    let error = gateway.get_json("/v1/accounts/EUR/statement?format=csv", 503);
    assert!(error.to_string().contains("`after` is 2"), "{error}");
}

#[test]
fn details_that_one_node_holds_are_read_while_another_is_down() {
    let fixture = Fixture::start_cluster(4);
    execute_command(&fixture, "set-retention --keep-log-mib 0").expect_code(0);
    fixture.run("local stop --dir .").expect_code(0);
    let pruning = Retention::Prune {
        local_segment_count: 1,
    };
    let [_holder, stopped_node, _others @ ..] =
        start_nodes_with(&fixture, [Retention::KeepAll, pruning, pruning, pruning]);
    fixture.write_file("details.json", r#"{"Dbtr": {"Nm": "Rossi Bakery"}}"#);
    let id = format_id(1);
    let options = "--amount 1 --two-phase --expires-in 1h --details details.json --timeout 60s";
    let run = fixture.run_as_bank(1, &format!("transfer send --to bank-2 --id {id} {options}"));
    let report: Value = serde_json::from_str(&run.stdout).unwrap();
    let height = report["height"].as_u64().unwrap();
    wait_until("the reservation's block is pruned", || {
        pay(&fixture, 3, 1);
        (1..4).all(|node| get_oldest_height(&fixture, node) > height)
    });
    let accept = format!("transfer accept {id} --from bank-1 --timeout 60s");
    fixture.run_as_bank(2, &accept).expect_code(0);
    stopped_node.stop().unwrap();
    let page = read_page(&fixture, 2, "--after 1");
    assert_eq!(page["entries"][0]["details"]["Dbtr"]["Nm"], "Rossi Bakery");
}
