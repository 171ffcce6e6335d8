//! Replaces a node's key and a node's address while a bank keeps paying.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::administration::commands::{CLUSTER, execute_command};
use crate::fixture::{Fixture, allocate_ports, format_id, wait_until};
use crate::gateway::fixture::Gateway;

/// Stops the payments also when the test panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `steps` while bank 1 pays bank 2 with its own copy of the cluster file, `bank.toml`, which
/// nobody replaces. Every
/// payment must settle, exactly once.
fn run_under_load(cluster: &Fixture, steps: impl FnOnce()) {
    let send = "transfer send --cluster bank.toml --key banks/bank-1.key --to bank-2 --amount 1";
    let is_stopped = AtomicBool::new(false);
    cluster.write_file("bank.toml", &cluster.read_file("cluster.toml"));
    let payment_count = std::thread::scope(|scope| {
        let payer = scope.spawn(|| {
            let payments = (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed));
            payments
                .map(|_| cluster.run(&format!("{send} --timeout 60s")).expect_code(0))
                .count()
        });
        let guard = StopGuard(&is_stopped);
        steps();
        drop(guard);
        payer.join().unwrap()
    });
    assert!(payment_count > 0);
    assert_eq!(
        cluster.get_balance(2),
        format!("{}.00", 1_000_000 + payment_count)
    );
}

/// Starts the nodes that are down. A node that is still exiting is started by a later attempt.
pub fn start_all_nodes(cluster: &Fixture) {
    wait_until("all 4 nodes vote", || {
        cluster.run("local start --dir .");
        cluster.get_status()["voting_node_count"] == 4
    });
}

pub fn kill_node(cluster: &Fixture, node: u64) {
    cluster.signal_node(node, Signal::KILL);
    wait_until("the node is down", || {
        cluster.get_status()["nodes"][node as usize]["role"].is_null()
    });
}

#[test]
fn a_node_key_is_replaced_and_revoked_and_history_still_verifies() {
    let cluster = Fixture::start_cluster(4);
    cluster
        .run_as_bank(3, "transfer send --to bank-1 --amount 1 --receipt old.json")
        .expect_code(0);
    let receipt: Value = serde_json::from_str(&cluster.read_file("old.json")).unwrap();
    let node = receipt["certificate"]["replies"][0]["node"]
        .as_u64()
        .unwrap();
    let (wiped_node, killed_node) = ((node + 1) % 4, (node + 2) % 4);

    cluster.write_file("outdated.toml", &cluster.read_file("cluster.toml"));
    let config = cluster.read_file(&format!("node-{node}/node.toml"));
    let outdated_config_path = format!("node-{node}/outdated-node.toml");
    cluster.write_file(
        &outdated_config_path,
        &config.replace("cluster.toml", "outdated.toml"),
    );

    run_under_load(&cluster, || {
        cluster.run("keygen --output new.key").expect_code(0);
        let action = format!("set-node-key --node {node} --public-key new.key.pub");
        let height = &execute_command(&cluster, &action).expect_json(0)["height"];
        wait_until("the node stops under its old key", || {
            cluster
                .read_file(&format!("node-{node}/node.log"))
                .contains("replaced this node's key")
        });
        // The systemd unit relies on this exit code. The first attempts may find the lock held.
        wait_until("a start under the old key exits with 1", || {
            let run = cluster.run(&format!("node run --config {outdated_config_path}"));
            run.code == 1 && run.stderr.contains("replaced this node's key")
        });
        // Without the stored updates only the ledger knows of the change. Any recovery would remove
        // the temporary file.
        let data_path = format!("node-{node}/data");
        cluster.write_file(&format!("{data_path}/cluster-updates"), "");
        cluster.write_file(&format!("{data_path}/checkpoint.tmp"), "unfinished");
        let run = cluster.run(&format!("node run --config {outdated_config_path}"));
        run.expect_error(1, "replaced this node's key");
        assert_eq!(
            cluster.read_file(&format!("{data_path}/checkpoint.tmp")),
            "unfinished"
        );
        fs::rename(
            cluster.get_path("new.key"),
            cluster.get_path(&format!("node-{node}/node.key")),
        )
        .unwrap();
        start_all_nodes(&cluster);

        let view = cluster.get_status()["view"].as_u64().unwrap();
        let revoke = |view| {
            format!("revoke-node-key --node {node} --last-height {height} --last-view {view}")
        };
        let result = execute_command(&cluster, &revoke(view + 100)).expect_json(1);
        assert!(
            result["reason"].as_str().unwrap().contains("last_view"),
            "{result}"
        );
        wait_until("the view ends", || {
            let primary = &cluster.get_status()["master_primary"];
            cluster.run(&format!("node handover --config node-{primary}/node.toml"));
            cluster.get_status()["view"].as_u64() > Some(view)
        });
        execute_command(&cluster, &revoke(view)).expect_code(0);

        // This node fetches the history that the revoked key has signed.
        kill_node(&cluster, wiped_node);
        fs::remove_dir_all(cluster.get_path(&format!("node-{wiped_node}/data"))).unwrap();
        start_all_nodes(&cluster);

        // Every quorum now needs the new key.
        kill_node(&cluster, killed_node);
        cluster
            .run_as_bank(3, "transfer send --to bank-1 --amount 1 --timeout 60s")
            .expect_code(0);
    });

    cluster
        .run(&format!("verify receipt old.json {CLUSTER}"))
        .expect_error(1, "revoked_key");
    let genuine = cluster.read_file("old.json");
    cluster.write_file("altered.json", &genuine.replace("\"1.00\"", "\"9.00\""));
    let renew = format!("receipt renew old.json altered.json --json {CLUSTER}");
    let report = cluster.run(&renew).expect_json(1);
    assert_eq!(report["renewed_count"], 1);
    assert_eq!(report["failures"][0]["file"], "altered.json");
    assert_eq!(cluster.run(&renew).expect_json(1)["unchanged_count"], 1);
    cluster
        .run("verify receipt old.json --cluster bank.toml")
        .expect_code(0);
    cluster.run("local stop --dir .").expect_code(0);
    for node in [node, wiped_node] {
        cluster
            .run(&format!("verify ledger node-{node}/data {CLUSTER}"))
            .expect_code(0);
    }
    cluster
        .run(&format!(
            "verify ledger node-{node}/data --cluster outdated.toml"
        ))
        .expect_error(1, "run `dimora cluster update`");
}

#[test]
fn running_nodes_follow_a_node_to_its_new_address() {
    let cluster = Fixture::start_cluster(4);
    run_under_load(&cluster, || {
        let address = format!("127.0.0.1:{}", allocate_ports(1));
        execute_command(
            &cluster,
            &format!("set-node-address --node 3 --address {address}"),
        )
        .expect_code(0);
        kill_node(&cluster, 3);
        start_all_nodes(&cluster);
        assert_eq!(
            cluster.get_status()["nodes"][3]["address"],
            address.as_str()
        );

        kill_node(&cluster, 1);
        cluster
            .run_as_bank(3, "transfer send --to bank-1 --amount 1 --timeout 60s")
            .expect_code(0);
    });
}

pub fn end_view(cluster: &Fixture) -> u64 {
    let view = cluster.get_status()["view"].as_u64().unwrap();
    wait_until("the view ends", || {
        let primary = &cluster.get_status()["master_primary"];
        cluster.run(&format!("node handover --config node-{primary}/node.toml"));
        cluster.get_status()["view"].as_u64() > Some(view)
    });
    view
}

pub fn replace_key(cluster: &Fixture, node: u64) {
    cluster
        .run(&format!("keygen --output new-{node}.key"))
        .expect_code(0);
    let action = format!("set-node-key --node {node} --public-key new-{node}.key.pub");
    let height = &execute_command(cluster, &action).expect_json(0)["height"];
    let paths = [format!("new-{node}.key"), format!("node-{node}/node.key")];
    fs::rename(cluster.get_path(&paths[0]), cluster.get_path(&paths[1])).unwrap();
    fs::remove_file(cluster.get_path(&format!("new-{node}.key.pub"))).unwrap();
    start_all_nodes(cluster);
    let view = end_view(cluster);
    let action = format!("revoke-node-key --node {node} --last-height {height} --last-view {view}");
    execute_command(cluster, &action).expect_code(0);
}

#[test]
fn banks_need_no_step_while_every_node_key_changes() {
    let cluster = Fixture::start_cluster(4);
    let genesis = cluster.read_file("cluster.toml");
    let gateway = Gateway::start(&cluster, 1);
    for node in 0..4 {
        replace_key(&cluster, node);
        let body = json!({ "id": format_id(node as u32), "payee": "bank-2", "amount": "1.00", "currency": "EUR" });
        assert_eq!(
            gateway.post_json("/v1/transfers", &body, 200)["status"],
            "settled"
        );
    }
    // No key of this file is left, and only the nodes' own copies of the updates lead from it.
    cluster.write_file("bank.toml", &genesis);
    let send = "transfer send --cluster bank.toml --key banks/bank-1.key --to bank-2 --amount 1";
    cluster
        .run(&format!("{send} --timeout 60s --receipt new.json"))
        .expect_code(0);
    cluster
        .run("verify receipt new.json --cluster bank.toml")
        .expect_code(0);
    assert_eq!(cluster.get_balance(2), "1000005.00");
}

#[test]
fn a_key_change_that_would_cost_the_quorum_is_not_sent() {
    let cluster = Fixture::start_cluster(4);
    kill_node(&cluster, 2);
    cluster.run("keygen --output new.key").expect_code(0);
    execute_command(&cluster, "set-node-key --node 3 --public-key new.key.pub")
        .expect_error(2, "only 2 other nodes vote");
    let sequence = format!("admin sequence --json {CLUSTER} --key operators/operator-1.key");
    assert_eq!(cluster.run(&sequence).expect_json(0)["sequence"], 1);
}

#[test]
fn mistyped_addresses_of_every_node_stop_nothing() {
    let cluster = Fixture::start_cluster(4);
    let genesis = cluster.read_file("cluster.toml");
    let unused_port = allocate_ports(4);
    run_under_load(&cluster, || {
        for node in 0..4 {
            let action = format!(
                "set-node-address --node {node} --address 127.0.0.1:{}",
                unused_port + node
            );
            execute_command(&cluster, &action).expect_code(0);
        }
    });
    // The nodes listen where they did, and every link is dialled again.
    cluster.run("local stop --dir .").expect_code(0);
    cluster.write_file("cluster.toml", &genesis);
    start_all_nodes(&cluster);
    execute_command(&cluster, "fund --bank bank-3 --amount 1+EUR").expect_code(0);
    assert_eq!(cluster.get_balance(3), "1000001.00");
}

#[test]
fn the_node_file_overrides_an_address_without_a_quorum() {
    let cluster = Fixture::start_cluster(4);
    cluster.run("local stop --dir .").expect_code(0);
    // Nodes 2 and 3 have moved, and no command has said where.
    let port = allocate_ports(2);
    let get_address = |node: u16| format!("'127.0.0.1:{}'", port + node - 2);
    for node in 0..4 {
        let path = format!("node-{node}/node.toml");
        let mut text = cluster.read_file(&path);
        if node >= 2 {
            text = format!("listen_address = {}\n{text}", get_address(node));
        }
        text += "[peer_addresses]\n";
        for peer in (2..4).filter(|peer| *peer != node) {
            text += &format!("{peer} = {}\n", get_address(peer));
        }
        cluster.write_file(&path, &text);
    }
    let _nodes = [0, 1, 2, 3].map(|node| {
        let mut command =
            cluster.build_command(&format!("node run --config node-{node}/node.toml"));
        crate::deployment::setup::NodeGuard(
            command.stderr(std::process::Stdio::null()).spawn().unwrap(),
        )
    });
    wait_until("the ledger answers", || {
        cluster.run_as_bank(1, "account balance").code == 0
    });
    let action = format!("set-node-address --node 2 --address 127.0.0.1:{port}");
    execute_command(&cluster, &action).expect_code(0);
}

#[test]
fn handover_uses_the_addresses_of_the_node_file() {
    let cluster = Fixture::start_cluster(4);
    let (status, unused_port) = (cluster.get_status(), allocate_ports(4));
    let mut text = cluster.read_file("cluster.toml");
    let get_address = |node: usize| status["nodes"][node]["address"].as_str().unwrap();
    for node in 0..4 {
        let unused_address = format!("127.0.0.1:{}", unused_port + node as u16);
        text = text.replace(get_address(node), &unused_address);
    }
    cluster.write_file("unreachable.toml", &text);
    wait_until("a primary hands over", || {
        let Some(primary) = cluster.get_status()["master_primary"].as_u64() else {
            return false;
        };
        let config = cluster.read_file(&format!("node-{primary}/node.toml"));
        let listen_address = get_address(primary as usize).replace("127.0.0.1", "0.0.0.0");
        let mut config = format!(
            "listen_address = '{listen_address}'\n{}[peer_addresses]\n",
            config.replace("cluster.toml", "unreachable.toml")
        );
        for peer in (0..4).filter(|peer| *peer != primary as usize) {
            config += &format!("{peer} = '{}'\n", get_address(peer));
        }
        let path = format!("node-{primary}/moved.toml");
        cluster.write_file(&path, &config);
        let run = cluster.run(&format!(
            "node handover --config {path} --timeout 30s --json"
        ));
        run.expect_json(0)["was_master"] == true
    });
}
