//! `examples/wire_client.py` follows `docs/wire-format.md`, and uses Python's own TLS.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::admin::execute_command;
use crate::fixture::{Fixture, Run, format_id, wait_until};
use crate::node_replacement::{kill_node, start_all_nodes};

/// Bank 1 pays bank 2. The client asks node 0 first.
fn run_client(cluster: &Fixture, file_name: &str, id: u32, money: &str) -> Run {
    let output = Command::new("python3")
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/wire_client.py"))
        .args([file_name, "banks/bank-1.key"].map(|name| cluster.get_path(name)))
        .args(["--payer", "1", "--payee", "2", money, &format_id(id)])
        .output();
    output.unwrap().into()
}

#[test]
#[ignore = "needs the Python package `cryptography`; .ci/run installs it and runs this test"]
fn python_client_pays_across_a_node_key_change() {
    let cluster = Fixture::start_cluster(4);
    let genesis = cluster.read_file("cluster.toml");
    cluster.write_file("genesis.toml", &genesis);
    let pay = |id, money| run_client(&cluster, "genesis.toml", id, money);
    let first = pay(1, "12.50 EUR").expect_json(0);
    assert_eq!(pay(2, "9000000 EUR").expect_json(1)["code"], 1);
    pay(3, "1.005 EUR").expect_error(2, "too many decimals");

    cluster.run("keygen --output new.key").expect_code(0);
    let action = "set-node-key --node 0 --public-key new.key.pub";
    let height = &execute_command(&cluster, action).expect_json(0)["height"];
    wait_until("node 0 stops under its old key", || {
        (cluster.read_file("node-0/node.log")).contains("replaced this node's key")
    });
    let [new_key, node_key] = ["new.key", "node-0/node.key"].map(|name| cluster.get_path(name));
    fs::rename(new_key, node_key).unwrap();
    start_all_nodes(&cluster);
    let view = cluster.get_status()["view"].as_u64().unwrap();
    wait_until("the view ends", || {
        let primary = &cluster.get_status()["master_primary"];
        cluster.run(&format!("node handover --config node-{primary}/node.toml"));
        cluster.get_status()["view"].as_u64() > Some(view)
    });
    let action = format!("revoke-node-key --node 0 --last-height {height} --last-view {view}");
    execute_command(&cluster, &action).expect_code(0);

    kill_node(&cluster, 3);
    wait_until("node 0 serves a receipt under its new key", || {
        let run = pay(1, "12.50 EUR");
        let is_served_by_first_node = run.stderr.is_empty();
        let repeat: Value = run.expect_json(0);
        assert_eq!(repeat["is_duplicate"], true);
        assert_eq!(repeat["height"], first["height"]);
        is_served_by_first_node && repeat["signers"][0] == json!(0)
    });
    assert_eq!(pay(1, "1.00 EUR").expect_json(4)["status"], "conflict");

    // The control: node 1 answers at the address of node 0, and is not taken for it.
    let addresses: Vec<_> = (genesis.lines().filter(|line| line.starts_with("address"))).collect();
    cluster.write_file("wrong.toml", &genesis.replace(addresses[0], addresses[1]));
    let run = run_client(&cluster, "wrong.toml", 4, "0.25 EUR").expect_code(0);
    assert!(run.stderr.contains("key is not pinned"), "{}", run.stderr);
    assert_eq!(cluster.get_balance(2), "1000012.75");
}

#[test]
#[ignore = "needs the Python package `cryptography`; .ci/run installs it and runs this test"]
fn python_client_follows_a_second_bank_key_and_two_eras() {
    let cluster = Fixture::start_cluster(4);
    cluster.write_file("genesis.toml", &cluster.read_file("cluster.toml"));
    let pay = |id| run_client(&cluster, "genesis.toml", id, "1.00 EUR").expect_json(0);
    cluster.run("keygen --output new.key").expect_code(0);
    let action = "add-bank-key --bank bank-3 --public-key new.key.pub";
    execute_command(&cluster, action).expect_code(0);
    let first = pay(1);
    for (id, action) in [(2, "suspend-bank"), (3, "resume-bank")] {
        execute_command(&cluster, &format!("{action} --bank bank-3")).expect_code(0);
        cluster.get_balance(2);
        cluster.run("local stop --dir .").expect_code(0);
        cluster.run("local resume --dir .").expect_code(0);
        assert_eq!(pay(id)["is_duplicate"], false);
    }
    assert_eq!(pay(1)["height"], first["height"]);
    assert_eq!(cluster.get_balance(2), "1000003.00");
}
