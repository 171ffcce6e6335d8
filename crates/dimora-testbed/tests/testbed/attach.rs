//! Runs against nodes that the testbed has prepared but not started.

use std::fs;
use std::net::TcpListener;

use dimora_node::{Hooks, Node, NodeConfig};

use crate::Fixture;

#[test]
fn attached_runs_play_disjoint_groups_of_banks() {
    let fixture = Fixture::new(2, "", "");
    // These ports are below the ephemeral range, so no outgoing connection takes one meanwhile.
    let addresses = (9_600..10_000).map(|port| format!("127.0.0.1:{port}"));
    let unused = addresses.filter(|address| TcpListener::bind(address).is_ok());
    let addresses = unused.take(4).collect::<Vec<_>>().join(",");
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
