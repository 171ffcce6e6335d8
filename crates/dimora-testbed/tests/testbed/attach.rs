//! Runs against nodes that the testbed has prepared but not started.

use std::fs;
use std::net::TcpListener;
use std::ops::Range;
use std::process::Child;

use dimora_node::{Hooks, Node, NodeConfig};
use rustix::process::{Pid, Signal, kill_process};

use crate::Fixture;

/// `ports` must be below the ephemeral range, so that no outgoing connection takes one meanwhile.
fn list_unused_addresses(ports: Range<u16>) -> String {
    let addresses = ports.map(|port| format!("127.0.0.1:{port}"));
    let unused = addresses.filter(|address| TcpListener::bind(address).is_ok());
    unused.take(4).collect::<Vec<_>>().join(",")
}

#[test]
fn attached_runs_play_disjoint_groups_of_banks() {
    let fixture = Fixture::new(2, "", "");
    let addresses = list_unused_addresses(9_600..9_800);
    let scenario = fs::read_to_string(fixture.get_path("scenario.toml")).unwrap();
    fs::write(
        fixture.get_path("all.toml"),
        scenario.replace("count = 12", "count = 24"),
    )
    .unwrap();
    let output = fixture.run_command(&format!(
        "prepare all.toml --dir cluster --addresses {addresses}"
    ));
    assert!(output.status.success(), "{output:?}");
    let nodes = [0, 1, 2, 3].map(|index| {
        let path = fixture.get_path(&format!("cluster/node-{index}/node.toml"));
        let mut config = NodeConfig::load(&path).unwrap();
        config.http_address = None;
        Node::start(config, Hooks::default()).unwrap()
    });

    for first_bank in [13, 1] {
        let report =
            fixture.run_scenario(&format!("--attach cluster --first-bank {first_bank}"), 0);
        let transfers = &report["transfers"];
        assert!(transfers["settled"].as_u64().unwrap() > 100, "{transfers}");
        assert_eq!(transfers["settled"], transfers["submitted"]);
    }
    let output = fixture.run_command("run scenario.toml --attach cluster --first-bank 14");
    assert_eq!(
        output.status.code(),
        Some(2),
        "bank 25 does not exist: {output:?}"
    );
    for node in nodes {
        node.stop().unwrap();
    }
}

/// Ends its node when a test fails too.
struct TracedNode(Child);

impl Drop for TracedNode {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn traces_hold_every_transfer_and_phase() {
    let fixture = Fixture::new(2, "", "");
    let addresses = list_unused_addresses(9_800..10_000);
    let output = fixture.run_command(&format!(
        "prepare scenario.toml --dir cluster --addresses {addresses}"
    ));
    assert!(output.status.success(), "{output:?}");
    let nodes = [0, 1, 2, 3].map(|index| {
        let config = format!("cluster/node-{index}/node.toml");
        let text = fs::read_to_string(fixture.get_path(&config)).unwrap();
        let text = format!("http_address = \"127.0.0.1:0\"\n{text}");
        fs::write(fixture.get_path(&config), text).unwrap();
        let arguments = format!("trace --config {config} --output {index}.trace");
        TracedNode(fixture.build_command(&arguments).spawn().unwrap())
    });
    let report = fixture.run_scenario("--attach cluster", 0);
    drop(nodes);

    let mut sealed_count = 0;
    for index in 0..4 {
        let trace = fs::read_to_string(fixture.get_path(&format!("{index}.trace"))).unwrap();
        let events: Vec<Vec<_>> = trace.lines().map(|it| it.split(' ').collect()).collect();
        let kinds = "received stored certified proposed committed executed replied progress";
        for kind in kinds.split(' ') {
            assert!(events.iter().any(|it| it[1] == kind), "{index}: no {kind}");
        }
        let seals = events.iter().filter(|it| it[1] == "sealed");
        sealed_count += seals.map(|it| it[3].parse::<u64>().unwrap()).sum::<u64>();
    }
    // A resent request can be sealed twice.
    let settled_count = report["transfers"]["settled"].as_u64().unwrap();
    assert!(settled_count > 100 && sealed_count >= settled_count);
}
