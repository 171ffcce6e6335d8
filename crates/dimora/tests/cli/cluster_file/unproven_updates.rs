//! Cluster files whose updates have no receipts, with and without running nodes.

use std::fs;
use std::process::Stdio;

use dimora_types::ClusterSpec;
use serde_json::Value;

use crate::administration::commands::CLUSTER;
use crate::administration::node_replacement::replace_key;
use crate::deployment::setup::NodeGuard;
use crate::fixture::{Fixture, wait_until};
use crate::storage::released_formats::copy_fixture;

fn read_unproven_digest(fixture: &Fixture) -> String {
    let report = (fixture.run(&format!("cluster show --json {CLUSTER}"))).expect_json(0);
    report["unproven_update_digest"]
        .as_str()
        .unwrap()
        .to_owned()
}

fn rewrite_updates(fixture: &Fixture, name: &str, change: impl FnOnce(&mut ClusterSpec)) {
    let mut spec: ClusterSpec = toml::from_str(&fixture.read_file("cluster.toml")).unwrap();
    change(&mut spec);
    fixture.write_file(name, &toml::to_string(&spec).unwrap());
}

#[test]
fn an_auditor_needs_no_node_and_no_change_to_the_file() {
    let fixture = copy_fixture();
    let original = fixture.read_file("cluster.toml");
    let accept = format!("--accept-updates {}", read_unproven_digest(&fixture));
    let run = |arguments: &str| fixture.run(&format!("{arguments} --json {CLUSTER}"));
    let get_height = |report: &Value, field: &str| report[field].as_u64().unwrap();
    for directory in ["node-3/data", "backup", "snapshot"] {
        let [plain, accepted] =
            ["", &accept].map(|it| run(&format!("verify ledger {directory} {it}")).expect_json(0));
        let ends = [&plain, &accepted]
            .map(|it| get_height(it, "last_height") + get_height(it, "uncertified_block_count"));
        assert_eq!(ends[0], ends[1]);
        let heights = [&plain, &accepted].map(|it| get_height(it, "certified_height"));
        assert!(0 < heights[0] && heights[0] <= heights[1], "{heights:?}");
        let has_same_hash = plain["chain_hash"] == accepted["chain_hash"];
        assert_eq!(has_same_hash, heights[0] == heights[1]);
    }
    let verified = run(&format!("verify ledger backup {accept}")).expect_json(0);
    let restored = run(&format!("backup restore backup accepted {accept}")).expect_json(0);
    assert_eq!(restored["last_height"], verified["certified_height"]);
    run("backup restore backup plain").expect_error(1, "--accept-updates DIGEST");

    let mut unproven_count = 0;
    for entry in fs::read_dir(fixture.get_path("receipts")).unwrap() {
        let verify = format!("verify receipt {}", entry.unwrap().path().display());
        let [plain, accepted] = ["", &accept].map(|it| run(&format!("{verify} {it}")));
        if plain.stdout.contains("unproven_key") {
            plain.expect_error(1, "--accept-updates DIGEST");
            accepted.expect_code(0);
            unproven_count += 1;
        } else {
            assert_eq!(plain.code, accepted.code);
            assert!(plain.code == 0 || plain.stderr.contains("receipt renew"));
        }
    }
    assert!(unproven_count > 0);
    assert_eq!(fixture.read_file("cluster.toml"), original);

    rewrite_updates(&fixture, "cut.toml", |spec| drop(spec.updates.pop()));
    (fixture.run(&format!("verify ledger backup --cluster cut.toml {accept}")))
        .expect_error(2, "not those with the accepted digest");
}

#[test]
fn a_cluster_without_its_first_keys_continues_from_accepted_updates() {
    let fixture = Fixture::start_cluster(4);
    (0..3).for_each(|node| replace_key(&fixture, node));
    fixture.run("local stop --dir .").expect_code(0);
    rewrite_updates(&fixture, "cluster.toml", |spec| {
        spec.updates.iter_mut().for_each(|it| it.receipt = None)
    });
    let original = fixture.read_file("cluster.toml");
    fixture.write_file("bank.toml", &original);
    let digest = read_unproven_digest(&fixture);
    // Every late certificate needs a new key, and a restore must not cut those blocks.
    (fixture.run(&format!("backup create node-1/data backup {CLUSTER}"))).expect_code(0);
    let restore = format!("backup restore backup restored {CLUSTER}");
    fixture
        .run(&restore)
        .expect_error(1, "from an update without a receipt");
    assert!(!fixture.get_path("restored").exists());
    (fixture.run(&format!("{restore} --accept-updates {digest}"))).expect_code(0);
    // Node 0 has a new key and an empty disk, so only the accepted updates name it.
    fs::remove_dir_all(fixture.get_path("node-0/data")).unwrap();
    let _nodes = [0, 1, 2, 3].map(|node| {
        if node > 0 {
            fs::remove_file(fixture.get_path(&format!("node-{node}/data/cluster-updates")))
                .unwrap();
        }
        let path = format!("node-{node}/node.toml");
        let config = format!("accept_updates = '{digest}'\n") + &fixture.read_file(&path);
        fixture.write_file(&path, &config);
        let mut command = fixture.build_command(&format!("node run --config {path}"));
        NodeGuard(command.stderr(Stdio::null()).spawn().unwrap())
    });
    let run = |arguments: &str| fixture.run(&format!("{arguments} --accept-updates {digest}"));
    wait_until("all 4 nodes vote", || {
        let status = run(&format!("status --json {CLUSTER}")).stdout;
        serde_json::from_str::<Value>(&status).unwrap()["voting_node_count"] == 4
    });
    let send = "transfer send --cluster bank.toml --key banks/bank-1.key --amount 1 --to";
    (fixture.run(&format!("{send} bank-2 --timeout 5s"))).expect_error(3, "--accept-updates");
    run(&format!("{send} bank-2 --timeout 60s")).expect_code(0);
    assert_eq!(fixture.read_file("bank.toml"), original);

    // A later update gets a receipt under the accepted keys, and reaches the bank by itself.
    fixture.run("keygen --output new.key").expect_code(0);
    let action = "register-bank --name New --public-key new.key.pub";
    let create = format!("admin create {CLUSTER} --accept-updates {digest} --sequence 7");
    (fixture.run(&format!("{create} -o new.json {action}"))).expect_code(0);
    for arguments in [
        "sign new.json --key operators/operator-1.key",
        "sign new.json --key operators/operator-2.key",
        "submit new.json --key operators/operator-1.key --timeout 60s",
    ] {
        run(&format!("admin {arguments} {CLUSTER}")).expect_code(0);
    }
    wait_until("the bank's file has the update", || {
        run("cluster update --json --cluster bank.toml").expect_json(0)["update_sequence"] == 7
    });
    assert!(fixture.read_file("bank.toml").starts_with(&original));
    run(&format!(
        "{send} New --timeout 60s --receipt new-receipt.json"
    ))
    .expect_code(0);
    run("verify receipt new-receipt.json --cluster bank.toml").expect_code(0);
    assert_eq!(read_unproven_digest(&fixture), digest);
}
