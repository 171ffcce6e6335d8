//! No command prints a key or a token that it gets in place of another file, or sends one to a proxy.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::Command;

use crate::fixture::Fixture;
use crate::gateway::fixture::Gateway;

#[test]
fn a_secret_file_in_the_wrong_option_is_not_printed() {
    let fixture = Fixture::start_cluster(4);
    let token = Gateway::start(&fixture, 1).token.clone();
    let key_text = fixture.read_file("banks/bank-1.key");
    let key = key_text.trim().rsplit(':').next().unwrap();
    let admin = "admin create --cluster cluster.toml --sequence 1 --output command.json";
    let init = "cluster init --name test --output new.toml";
    for (path, secret) in [("banks/bank-1.key", key), ("banks/bank-1.token", &token)] {
        let node_file = format!("cluster_file = '{path}'\nkey_file = 'a'\ndata_directory = 'b'");
        fixture.write_file("wrong.toml", &node_file);
        for arguments in [
            format!("node run --config {path}"),
            format!("node handover --config {path}"),
            "node run --config wrong.toml".to_owned(),
            format!("status --cluster {path}"),
            format!("transfer import {path} --dry-run"),
            format!("verify receipt {path} --cluster cluster.toml"),
            format!("verify evidence {path} --cluster cluster.toml"),
            format!("admin show {path} --cluster cluster.toml"),
            format!("{init} --nodes {path} --operator operators/operator-1.key"),
            format!("{admin} set-bank-key --bank bank-2 --public-key banks/bank-1.key"),
        ] {
            let run = fixture.run(&arguments);
            assert_ne!(run.code, 0, "{arguments}");
            let output = run.stdout + &run.stderr;
            assert!(!output.contains(&secret[..12]), "{arguments}: {output}");
        }
    }
}

#[test]
fn the_example_client_ignores_the_proxy_variables() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let proxy = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    proxy.set_nonblocking(true).unwrap();
    let output = Command::new("python3")
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/pay.py"))
        .args(["--url", &gateway.url, "--token-file"])
        .arg(fixture.get_path("banks/bank-1.token"))
        .args(["INV-1", "bank-2", "7.00"])
        .env(
            "http_proxy",
            format!("http://{}", proxy.local_addr().unwrap()),
        )
        .env_remove("no_proxy")
        .env_remove("NO_PROXY")
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(proxy.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn keygen_replaces_no_public_key() {
    let fixture = Fixture::new();
    fixture.write_file("bank.key.pub", "earlier");
    (fixture.run("keygen --output bank.key")).expect_error(2, "bank.key.pub exists");
    assert_eq!(fixture.read_file("bank.key.pub"), "earlier");
    assert!(!fixture.get_path("bank.key").exists());
}
