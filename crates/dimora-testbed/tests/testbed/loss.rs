//! Runs whose links carry real IP packets.

use std::process::Command;

use crate::{Fixture, assert_cannot_run};

const LOSSY_NETWORK: &str =
    "network = { nodes_per_region = [4], rtt_ms = [[2]], loss_percent = 3 }";

fn can_create_tun_devices() -> bool {
    let mut command = Command::new("unshare");
    command.args("--map-root-user --net ip tuntap add mode tun".split(' '));
    command.output().is_ok_and(|it| it.status.success())
}

/// Returns the report, or `None` on a host without namespaces, which must refuse the run.
fn run_with_packets(fixture: &Fixture) -> Option<serde_json::Value> {
    if can_create_tun_devices() {
        return Some(fixture.run_scenario("--dir run", 0));
    }
    assert_cannot_run(&fixture.run_command("run scenario.toml"), "need");
    None
}

fn read_first_node_log(fixture: &Fixture) -> String {
    std::fs::read_to_string(fixture.get_path("run/node-0/node.log")).unwrap()
}

#[test]
fn lossy_links_without_bbr_add_connections_and_lose_no_transfer() {
    let keys =
        "network = { nodes_per_region = [4], rtt_ms = [[20]], loss_percent = 3, lacks_bbr = true }";
    let fixture = Fixture::new(6, keys, "");
    let Some(report) = run_with_packets(&fixture) else {
        return;
    };
    assert_eq!(report["transfers"]["unanswered"], 0);
    let log = read_first_node_log(&fixture);
    assert!(log.contains("so it uses several connections"), "{log}");
    assert!(!log.contains("without opening every stripe"), "{log}");
}

#[test]
fn connection_in_back_off_is_replaced() {
    let keys =
        "event = [{ at_s = 0, until_s = 3, kind = 'link', nodes = 'all', loss_percent = 100 }]";
    let fixture = Fixture::new(4, keys, "");
    if run_with_packets(&fixture).is_some() {
        let log = read_first_node_log(&fixture);
        assert!(log.contains("has stopped acknowledging packets"), "{log}");
    }
}

#[test]
fn loss_drops_its_share_of_packets_and_no_transfer() {
    let Some(report) = run_with_packets(&Fixture::new(3, LOSSY_NETWORK, "")) else {
        return;
    };
    let dropped_percent = report["forwarder"]["dropped_percent"].as_f64().unwrap();
    assert!((1.5..4.5).contains(&dropped_percent), "{report}");
    assert_eq!(report["transfers"]["unanswered"], 0);
}

#[test]
fn link_event_that_drops_every_packet_stalls_the_ledger_until_it_ends() {
    let keys = "
        event = [{ at_s = 0, until_s = 3, kind = 'link', nodes = 'all', loss_percent = 100 }]
        expect = { goodput_window_s = [1, 2.9] }";
    let Some(report) = run_with_packets(&Fixture::new(4, keys, "")) else {
        return;
    };
    assert_eq!(report["goodput_per_s"], 0.0);
    assert_eq!(report["transfers"]["unanswered"], 0);
}

#[test]
fn loss_without_the_namespace_tools_exits_with_2() {
    let fixture = Fixture::new(1, LOSSY_NETWORK, "");
    let mut command = fixture.build_command("run scenario.toml");
    let output = command.env("PATH", "/nonexistent").output().unwrap();
    assert_cannot_run(&output, "need a network namespace");
}
