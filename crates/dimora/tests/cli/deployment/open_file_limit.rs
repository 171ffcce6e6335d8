//! A node under a low limit on open files.

use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use dimora_transport::{Channel, Dialer, Endpoint, TcpConnector};
use dimora_types::{ClientMessage, ClusterFile, NodeId, SecretKey};
use rustix::process::Signal;

use crate::fixture::{Fixture, wait_until};

/// The minimum for 4 nodes, of which the connections may take 80.
const FILE_LIMIT: u32 = 848;

pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn build_node_command(cluster: &Fixture, file_limit: u32) -> Command {
    let mut command = Command::new("sh");
    let script =
        format!("ulimit -n {file_limit} && exec \"$0\" node run --config node-3/node.toml");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_dimora")]);
    command.current_dir(cluster.get_path(""));
    command
}

/// Returns the numbers of the TCP sockets and of all descriptors of a process. The others depend on its threads.
#[cfg(target_os = "linux")]
fn count_descriptors(process_id: u32) -> (usize, usize) {
    let entries = std::fs::read_dir(format!("/proc/{process_id}/fd")).unwrap();
    let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    let is_tcp = |path: &&std::path::PathBuf| {
        let mut protocol = [0; 32];
        let result = rustix::fs::getxattr(*path, "system.sockprotoname", &mut protocol);
        result.is_ok() && protocol.starts_with(b"TCP")
    };
    (paths.iter().filter(is_tcp).count(), paths.len())
}

/// Linux only, since it counts the node's descriptors in `/proc`.
#[cfg(target_os = "linux")]
#[test]
fn connections_leave_a_node_the_files_that_its_storage_needs() {
    const INDEX_FILE_COUNT: usize = 280;
    let cluster = Fixture::start_cluster(4);
    cluster.signal_node(3, Signal::KILL);
    wait_until("node 3 is down", || {
        cluster.get_status()["voting_node_count"] == 3
    });
    let output = build_node_command(&cluster, 160).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        message.contains("open files is 160, and a node needs at least 848"),
        "{message}"
    );

    let mut command = build_node_command(&cluster, FILE_LIMIT);
    let mut node = Process(command.stderr(Stdio::null()).spawn().unwrap());
    cluster
        .run("status --cluster cluster.toml --wait 60s")
        .expect_code(0);
    let config: toml::Table = cluster.read_file("node-3/node.toml").parse().unwrap();
    let status = cluster.get_status();
    let addresses = [
        status["nodes"][3]["address"].as_str(),
        config["http_address"].as_str(),
    ];
    let mut connections = Vec::new();
    for address in addresses.iter().cycle().take(400) {
        connections.push(TcpStream::connect(address.unwrap()).unwrap());
    }
    cluster
        .run("status --cluster cluster.toml --wait 60s")
        .expect_code(0);
    let (tcp_count, file_count) = count_descriptors(node.0.id());
    assert!((1..80).contains(&tcp_count), "{tcp_count} TCP sockets");
    assert!(
        file_count + 2 * INDEX_FILE_COUNT < FILE_LIMIT as usize,
        "{file_count} open files"
    );
    assert!(node.0.try_wait().unwrap().is_none());
}

#[tokio::test]
async fn idle_connections_of_some_banks_lock_nobody_out() {
    let cluster = Fixture::start_cluster(4);
    cluster.signal_node(3, Signal::KILL);
    wait_until("node 3 is down", || {
        cluster.get_status()["voting_node_count"] == 3
    });
    let _node = Process(
        build_node_command(&cluster, FILE_LIMIT)
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    cluster
        .run("status --cluster cluster.toml --wait 60s")
        .expect_code(0);
    let file = ClusterFile::from_toml(&cluster.read_file("cluster.toml")).unwrap();
    let endpoints = Endpoint::list_for_node(&file, NodeId(3));
    let connect = async |key_path: &str| {
        let key = Arc::new(SecretKey::from_text(&cluster.read_file(key_path)).unwrap());
        let dialer = Dialer::new(*file.cluster_id(), key, Arc::new(TcpConnector));
        dialer
            .connect_any(&endpoints, Channel::Client, 1024)
            .await
            .unwrap()
    };

    let mut earlier = connect("operators/operator-1.key").await;
    let mut idle_connections = Vec::new();
    for bank in (1..=3).cycle().take(3 * 32) {
        idle_connections.push(connect(&format!("banks/bank-{bank}.key")).await);
    }
    let mut later = connect("operators/operator-2.key").await;
    for connection in [&mut earlier, &mut later] {
        connection
            .writer
            .write_message(&ClientMessage::Ping)
            .await
            .unwrap();
        connection.reader.read_frame().await.unwrap();
    }
    assert!(idle_connections[0].reader.read_frame().await.is_err());
}
