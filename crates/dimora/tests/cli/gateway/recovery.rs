//! A gateway keeps what it needs from its callers, and recovers by itself from a fault that has ended.

use std::fs;
use std::io::{Read as _, Write as _};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::fixture::{Fixture, wait_until};
use crate::gateway::fixture::{Gateway, read_body};

const FILE_LIMIT: usize = 200;

fn start_with_file_limit(fixture: &Fixture) -> Gateway {
    let options = "--json --listen 127.0.0.1:0 --cluster cluster.toml --key banks/bank-1.key";
    let script = format!("ulimit -n {FILE_LIMIT} && exec \"$0\" gateway {options}");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_dimora")]);
    Gateway::start_command(fixture, command.current_dir(fixture.get_path(".")))
}

/// Returns the open connection, or `None` if the gateway closes it without a response.
fn request_health(gateway: &Gateway, token: &str) -> Option<TcpStream> {
    let mut stream = TcpStream::connect(gateway.url.strip_prefix("http://").unwrap()).unwrap();
    let request =
        format!("GET /health HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream
        .set_read_timeout(Some(Duration::from_secs(60)))
        .unwrap();
    stream.write_all(request.as_bytes()).ok()?;
    stream.read_exact(&mut [0]).ok().map(|()| stream)
}

fn is_ready(gateway: &Gateway) -> bool {
    let response = gateway.send_request("GET", "/ready", &[], "");
    let status = response.status().as_u16();
    read_body(response, status);
    status == 200
}

#[test]
fn callers_leave_descriptors_for_the_connections_to_the_nodes() {
    let fixture = Fixture::start_cluster(4);
    let gateway = start_with_file_limit(&fixture);
    wait_until("the gateway is ready", || is_ready(&gateway));
    (0..4).for_each(|node| fixture.signal_node(node, Signal::KILL));
    let open_connection = |_| request_health(&gateway, &gateway.token);
    let connections: Vec<_> = (0..FILE_LIMIT / 2).filter_map(open_connection).collect();
    // The connection of `is_ready` has the last slot.
    assert_eq!(connections.len(), FILE_LIMIT / 2 - 1);

    fixture.run("local start --dir .").expect_code(0);
    wait_until("the gateway is ready again", || is_ready(&gateway));
}

#[test]
fn callers_without_a_token_evict_only_each_other() {
    let fixture = Fixture::start_cluster(4);
    let gateway = start_with_file_limit(&fixture);
    let mut first = request_health(&gateway, &gateway.token).unwrap();
    let open_connection = |_| request_health(&gateway, "wrong").unwrap();
    let _connections: Vec<_> = (0..FILE_LIMIT).map(open_connection).collect();
    let body = json!({"id": "A-1", "payee": "bank-2", "amount": "1", "currency": "EUR"});
    gateway.post_json("/v1/transfers", &body, 200);

    let request = b"GET /health HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
    first.write_all(request).unwrap();
    let mut responses = String::new();
    first.read_to_string(&mut responses).unwrap();
    assert_eq!(responses.matches("200 OK").count(), 2, "{responses}");
}

#[test]
fn details_key_is_registered_once_its_secret_can_be_written() {
    let fixture = Fixture::start_cluster(4);
    let start = |bank| {
        let options = format!("--key banks/bank-{bank}.key --details-secret secrets/{bank}.secret");
        Gateway::start_with_options(&fixture, &options)
    };
    let (polled, _unpolled) = (start(1), start(2));
    assert!(!is_ready(&polled));

    fs::create_dir(fixture.get_path("secrets")).unwrap();
    wait_until("the first gateway is ready", || is_ready(&polled));
    wait_until("the second gateway has made its key", || {
        fixture.get_path("secrets/2.secret").exists()
    });
}

#[test]
fn lines_that_the_access_log_refuses_are_counted() {
    let fixture = Fixture::start_cluster(4);
    let gateway =
        Gateway::start_with_options(&fixture, "--key banks/bank-1.key --access-log /dev/full");
    wait_until("a dropped line is counted", || {
        let metrics = read_body(gateway.send_request("GET", "/metrics", &[], ""), 200);
        let mut lines = metrics.lines();
        lines.any(|line| line.contains("dropped_lines_total ") && !line.ends_with(" 0"))
    });
}
