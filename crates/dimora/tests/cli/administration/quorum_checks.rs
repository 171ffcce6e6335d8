//! Only a node that takes part in quorums counts toward the margin, in `status` and before a key change.

use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::Instant;
use std::{fs, io};

use dimora_types::KEY_LEASE_DURATION;
use serde_json::{Value, json};
use tokio::io::copy_bidirectional;
use tokio::runtime::Runtime;

use crate::administration::commands::{
    CLUSTER, create_command, create_signed_command, execute_command, run_as_operator,
};
use crate::administration::node_replacement::{end_view, kill_node, start_all_nodes};
use crate::fixture::{Fixture, allocate_ports, wait_until};
use crate::storage::lost_directories::start_nodes;

/// Forwards connections from `address` to `port`, until the runtime is dropped.
fn start_proxy(address: &str, port: u16) -> Runtime {
    let (runtime, listener) = (Runtime::new().unwrap(), TcpListener::bind(address).unwrap());
    listener.set_nonblocking(true).unwrap();
    runtime.spawn(async move {
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut server =
                    tokio::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
                client.set_nodelay(true).and(server.set_nodelay(true))?;
                copy_bidirectional(&mut client, &mut server).await?;
                io::Result::Ok(())
            });
        }
    });
    runtime
}

/// Returns a cluster whose node 3 gets nothing from its peers, but reaches them and the operators.
fn start_cluster_with_one_way_partition() -> Fixture {
    let cluster = Fixture::start_cluster(4);
    let status = cluster.get_status();
    let (address, port) = (
        status["nodes"][3]["address"].as_str().unwrap(),
        allocate_ports(1),
    );
    let text = cluster.read_file("cluster.toml");
    cluster.run("local stop --dir .").expect_code(0);
    cluster.write_file("peers.toml", &text);
    cluster.write_file(
        "cluster.toml",
        &text.replace(address, &format!("127.0.0.1:{port}")),
    );
    for node in 0..3 {
        let name = format!("node-{node}/node.toml");
        cluster.write_file(
            &name,
            &cluster
                .read_file(&name)
                .replace("cluster.toml", "peers.toml"),
        );
    }
    let proxy = start_proxy(address, port);
    start_all_nodes(&cluster);
    drop(proxy);
    assert!(TcpStream::connect(address).is_err());
    cluster
}

pub fn read_metrics(cluster: &Fixture, node: u64) -> String {
    let config: toml::Table = cluster
        .read_file(&format!("node-{node}/node.toml"))
        .parse()
        .unwrap();
    let url = format!(
        "http://{}/metrics",
        config["http_address"].as_str().unwrap()
    );
    ureq::get(url)
        .call()
        .unwrap()
        .body_mut()
        .read_to_string()
        .unwrap()
}

#[test]
fn node_that_receives_nothing_is_no_margin() {
    let cluster = start_cluster_with_one_way_partition();
    wait_until("the ledger flows without a margin", || {
        let status = cluster.get_status();
        status["state"] == "flowing" && status["quorum_margin"] == 0
    });
    wait_until("the peers count 3 voting nodes", || {
        read_metrics(&cluster, 0).contains("\ndimora_voting_nodes 3")
    });
    let run = cluster.run(&format!("status {CLUSTER} --wait 2s --json"));
    let node = &run.expect_json(3)["nodes"][3];
    assert_eq!(
        (&node["role"], &node["is_voting"]),
        (&"voting".into(), &Value::Bool(false))
    );
}

#[test]
fn key_change_is_not_sent_while_another_node_receives_nothing() {
    let cluster = start_cluster_with_one_way_partition();
    cluster.run("keygen --output new.key").expect_code(0);
    execute_command(&cluster, "set-node-key --node 1 --public-key new.key.pub")
        .expect_error(2, "other nodes vote, where the ledger needs 3");
}

#[test]
fn key_change_is_checked_against_the_state_after_every_earlier_command() {
    let cluster = Fixture::start_cluster(7);
    kill_node(&cluster, 6);
    for node in [1, 2] {
        cluster
            .run(&format!("keygen --output new-{node}.key"))
            .expect_code(0);
    }
    let first = create_command(&cluster, "set-node-key --node 1 --public-key new-1.key.pub");
    let action = "set-node-key --node 2 --public-key new-2.key.pub";
    cluster
        .run(&format!(
            "admin create {CLUSTER} --sequence 2 -o second.json {action}"
        ))
        .expect_code(0);
    for name in [&first, "second.json"] {
        for operator in [1, 2] {
            run_as_operator(&cluster, operator, &format!("sign {name}")).expect_code(0);
        }
    }
    run_as_operator(&cluster, 1, "submit second.json")
        .expect_error(2, "only under the next number, 1");
    run_as_operator(&cluster, 1, &format!("submit {first} --timeout 60s")).expect_code(0);
    run_as_operator(&cluster, 1, "submit second.json").expect_error(2, "where the ledger needs 5");
    cluster
        .run_as_bank(1, "transfer send --to bank-2 --amount 1 --timeout 60s")
        .expect_code(0);
}

#[test]
fn key_changes_while_a_repaired_node_awaits_the_lane_of_an_absent_one() {
    let cluster = Fixture::start_cluster(7);
    wait_until("node 1 has executed a block", || {
        cluster.get_status()["nodes"][1]["block_height"].as_u64() > Some(0)
    });
    kill_node(&cluster, 6);
    kill_node(&cluster, 1);
    fs::remove_dir_all(cluster.get_path("node-1/data")).unwrap();
    let _process = start_nodes(&cluster, [1]);
    // A recovery takes about 1,050 blocks, at the disk's speed, so the timeout is for each 128 of them.
    let get_node = || cluster.get_status()["nodes"][1].clone();
    let is_repaired =
        |node: &Value| node["is_voting"] == true && node["recovering_lanes"] == json!([6]);
    let is_done = (1..=48).any(|step| {
        let mut node = Value::Null;
        wait_until("node 1 advances", || {
            node = get_node();
            is_repaired(&node) || node["block_height"].as_u64() >= Some(128 * step)
        });
        is_repaired(&node)
    });
    assert!(is_done, "{}", get_node());
    cluster.run("keygen --output new.key").expect_code(0);
    let name = create_signed_command(&cluster, "set-node-key --node 2 --public-key new.key.pub");
    run_as_operator(&cluster, 1, &format!("submit {name} --timeout 60s")).expect_code(0);
}

/// Replaces the key of node 1, which stays down, and returns the command that revokes the old one.
fn replace_key_of_stopped_node(cluster: &Fixture) -> String {
    cluster.run("keygen --output new.key").expect_code(0);
    let name = create_signed_command(cluster, "set-node-key --node 1 --public-key new.key.pub");
    let run = run_as_operator(cluster, 1, &format!("submit {name} --timeout 60s"));
    let height = &run.expect_json(0)["height"];
    wait_until("the ledger flows without node 1", || {
        let status = cluster.get_status();
        status["state"] == "flowing" && status["master_primary"] != 1
    });
    let view = end_view(cluster);
    let action = format!("revoke-node-key --node 1 --last-height {height} --last-view {view}");
    create_signed_command(cluster, &action)
}

#[test]
fn revocation_is_not_sent_while_f_nodes_may_have_missed_the_replacement() {
    let cluster = Fixture::start_cluster(4);
    let name = replace_key_of_stopped_node(&cluster);
    fs::rename(
        cluster.get_path("new.key"),
        cluster.get_path("node-1/node.key"),
    )
    .unwrap();
    start_all_nodes(&cluster);
    kill_node(&cluster, 2);
    wait_until("the ledger flows without node 2", || {
        cluster.run_as_bank(1, "account balance").code == 0
    });
    run_as_operator(&cluster, 1, &format!("submit {name}"))
        .expect_error(2, "3 must know that node 1 has a new key");
    let submit = format!("submit {name} --allow-absent-nodes --timeout 60s");
    run_as_operator(&cluster, 1, &submit).expect_code(0);
}

#[test]
fn revocation_waits_for_the_key_lease_of_an_absent_node() {
    let cluster = Fixture::start_cluster(7);
    kill_node(&cluster, 6);
    let name = replace_key_of_stopped_node(&cluster);
    let started_at = Instant::now();
    run_as_operator(&cluster, 1, &format!("submit {name} --timeout 60s")).expect_code(0);
    assert!(started_at.elapsed() >= KEY_LEASE_DURATION);
}
