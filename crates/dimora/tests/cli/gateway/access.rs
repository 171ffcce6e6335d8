//! TLS, the read-only token, readiness, metrics and the access log.

use std::io::{Read as _, Write as _};
use std::net::TcpStream;
use std::sync::Arc;

use dimora_gateway::time::format_time;
use dimora_types::Timestamp;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::fixture::{Fixture, wait_until};
use crate::gateway::fixture::{Gateway, read_body};

#[test]
fn read_only_token_cannot_pay_and_no_record_has_payment_data() {
    let fixture = Fixture::start_cluster(4);
    let options = "--key banks/bank-1.key --read-token-file read.token --access-log access.log";
    let mut gateway = Gateway::start_with_options(&fixture, options);
    let body = json!({"id": "SECRET-1", "payee": "bank-2", "amount": "1", "currency": "EUR"});
    gateway.post_json("/v1/transfers", &body, 200);
    gateway.token = fixture.read_file("read.token").trim().to_owned();
    assert_eq!(
        gateway.get_json("/v1/transfers/SECRET-1", 200)["status"],
        "settled"
    );
    for path in [
        "/v1/transfers",
        "/v1/bulk-transfers",
        "/v1/resolutions",
        "/v1/files",
    ] {
        assert_eq!(
            gateway.post_json(path, &body, 403)["error"],
            "read_only_token"
        );
    }
    assert_eq!(
        gateway.post_message("", "", 403).get_text("RjctgPtyRsn"),
        "read_only_token"
    );
    gateway.get_json("/SECRET-2?id=SECRET-3", 404);

    let _feed = gateway.watch_credits("", &[]);
    let metrics = read_body(gateway.send_request("GET", "/metrics", &[], ""), 200);
    for line in [
        "ready 1",
        r#"transfers_total{status="settled"} 1"#,
        r#"requests_total{method="POST",route="/v1/transfers",status="403"} 1"#,
        r#"limit_used{limit="read_only_streams"} 1"#,
        r#"limit_used{limit="streams"} 0"#,
    ] {
        assert!(
            metrics.contains(&format!("dimora_gateway_{line}\n")),
            "{line}: {metrics}"
        );
    }
    wait_until("the log is written", || {
        fixture.read_file("access.log").contains("/metrics")
    });
    let log = fixture.read_file("access.log");
    let records: Vec<Value> = log
        .lines()
        .map(|it| serde_json::from_str(it).unwrap())
        .collect();
    let select_fields = |it: &Value| json!([it["token"], it["route"], it["status"]]);
    assert_eq!(
        select_fields(&records[0]),
        json!(["full", "/v1/transfers", 200])
    );
    assert_eq!(
        select_fields(&records[1]),
        json!(["read_only", "/v1/transfers/{id}", 200])
    );
    assert!(!(log + &metrics).contains("SECRET"));

    let start = "gateway --cluster cluster.toml --key banks/bank-1.key --read-token-file banks/bank-1.token";
    fixture.run(start).expect_error(2, "the same token");
}

#[test]
fn gateway_is_ready_only_while_a_payment_could_settle() {
    let fixture = Fixture::start_cluster(4);
    let mut gateway = Gateway::start(&fixture, 1);
    gateway.token.clear();
    let wait_for_status = |status: u16| {
        wait_until("the readiness changes", || {
            gateway.send_request("GET", "/ready", &[], "").status() == status
        });
    };
    wait_for_status(200);
    (0..2).for_each(|node| fixture.signal_node(node, Signal::KILL));
    wait_for_status(503);
    let error = gateway.get_json("/ready", 503);
    assert_eq!(error["message"], "ask with a token for the cause");
    read_body(gateway.send_request("GET", "/health", &[], ""), 200);
    fixture.run("local start --dir .").expect_code(0);
    wait_for_status(200);
}

#[test]
fn gateway_serves_only_tls_with_a_certificate() {
    let fixture = Fixture::start_cluster(4);
    let [identity, other] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["localhost".into()]).unwrap());
    fixture.write_file("tls.pem", &identity.cert.pem());
    fixture.write_file("tls.key", &identity.signing_key.serialize_pem());
    fixture.write_file("other.key", &other.signing_key.serialize_pem());
    let options = "--key banks/bank-1.key --tls-cert tls.pem --tls-key";
    for (key, cause) in [
        ("other.key", "with this key"),
        ("tls.pem", "no valid PEM private key"),
    ] {
        (fixture.run(&format!("gateway --cluster cluster.toml {options} {key}")))
            .expect_error(2, cause);
    }
    let gateway = Gateway::start_with_options(&fixture, &format!("{options} tls.key"));
    let address = gateway.url.strip_prefix("https://").unwrap();
    let request = format!(
        "GET /v1/accounts HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer {}\r\n\r\n",
        gateway.token
    );

    let mut plain_stream = TcpStream::connect(address).unwrap();
    plain_stream.write_all(request.as_bytes()).unwrap();
    let mut answer = Vec::new();
    // The gateway may reset the connection.
    let _ = plain_stream.read_to_end(&mut answer);
    assert!(!answer.starts_with(b"HTTP"));

    let mut roots = rustls::RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let config = rustls::ClientConfig::builder_with_provider(provider.into());
    let config =
        (config.with_safe_default_protocol_versions().unwrap()).with_root_certificates(roots);
    let config = Arc::new(config.with_no_client_auth());
    let connection = rustls::ClientConnection::new(config, "localhost".try_into().unwrap());
    let mut stream =
        rustls::StreamOwned::new(connection.unwrap(), TcpStream::connect(address).unwrap());
    stream.write_all(request.as_bytes()).unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    assert!(
        answer.starts_with("HTTP/1.1 200") && answer.contains("1000000.00"),
        "{answer}"
    );
}

#[test]
fn read_only_token_has_its_own_limit_of_time_bounds() {
    let fixture = Fixture::start_cluster(4);
    let options = "--key banks/bank-1.key --read-token-file read.token";
    let mut gateway = Gateway::start_with_options(&fixture, options);
    let read_token = fixture.read_file("read.token").trim().to_owned();
    let full_token = std::mem::replace(&mut gateway.token, read_token);
    let build_path = |from_ms, to_ms| {
        let [from, to] = [from_ms, to_ms].map(|it| format_time(Timestamp(it)));
        format!("/v1/accounts/EUR/statement?from={from}&to={to}")
    };
    // A reversed period counts too, and needs no block.
    for index in 0..4096 {
        gateway.get_json(&build_path(2 * index + 1, 2 * index), 400);
    }
    gateway.get_json(&build_path(0, 1), 200);
    let new_period = build_path(0, 10_000);
    assert_eq!(gateway.get_json(&new_period, 403)["error"], "pin_limit");
    gateway.token = full_token;
    gateway.get_json(&new_period, 200);
}
