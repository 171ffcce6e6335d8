//! The status page's data and `dimora status` during a change of a node's key.

use std::fs;

use serde_json::Value;

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, wait_until};

fn fetch_json(cluster: &Fixture, node: u64, path: &str) -> Value {
    let config: toml::Table = cluster
        .read_file(&format!("node-{node}/node.toml"))
        .parse()
        .unwrap();
    let url = format!("http://{}{path}", config["http_address"].as_str().unwrap());
    let request = ureq::get(url).config().proxy(None).build();
    serde_json::from_str(&request.call().unwrap().body_mut().read_to_string().unwrap()).unwrap()
}

#[test]
fn key_change_is_shown_as_unfinished_and_evidence_under_the_new_key_is_listed() {
    let cluster = Fixture::start_cluster(4);
    cluster.run("keygen --output new.key").expect_code(0);
    execute_command(&cluster, "set-node-key --node 1 --public-key new.key.pub").expect_code(0);
    wait_until("node 1 stops under its old key", || {
        (cluster.read_file("node-1/node.log")).contains("replaced this node's key")
    });
    fs::rename(
        cluster.get_path("new.key"),
        cluster.get_path("node-1/node.key"),
    )
    .unwrap();
    wait_until("all nodes vote", || {
        cluster.run("local start --dir .");
        cluster.get_status()["voting_node_count"] == 4
    });
    assert_eq!(
        cluster.get_status()["problems"][0]["kind"],
        "unfinished_key_change"
    );
    let problems = &fetch_json(&cluster, 2, "/api/overview")["problems"];
    assert!(
        problems
            .to_string()
            .contains("the key change of node 1 is unfinished"),
        "{problems}"
    );

    wait_until("node 2 lists a handover of node 1", || {
        let primary = &cluster.get_status()["master_primary"];
        cluster.run(&format!("node handover --config node-{primary}/node.toml"));
        let ends = fetch_json(&cluster, 2, "/api/replacements");
        let mut ends = ends.as_array().unwrap().iter();
        ends.any(|end| end["verdict"]["old_primary"] == 1 && end["kind"] == "handover")
    });
}
