//! Long requests and responses of the gateway, with callers that stall and proxies in between.

use std::io::{Read as _, Write as _};
use std::net::TcpStream;

use crate::fixture::{Fixture, wait_until};
use crate::gateway_fixture::Gateway;

const PAYMENT_FILE: &str = "id,payee,amount,currency\nA,bank-2,1.00,EUR\n";

fn start_request(gateway: &Gateway, request_line: &str, body_length: usize) -> TcpStream {
    let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
    let token = &gateway.token;
    let headers = format!("authorization: Bearer {token}\r\ncontent-length: {body_length}");
    write!(stream, "{request_line}\r\nhost: test\r\n{headers}\r\n\r\n").unwrap();
    stream
}

#[test]
fn uploads_that_stop_midway_free_their_permits() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let uploads = [(); 4].map(|()| {
        let mut stream = start_request(&gateway, "POST /v1/files HTTP/1.1", 1000);
        stream.write_all(PAYMENT_FILE.as_bytes()).unwrap();
        stream
    });
    for mut upload in &uploads {
        let mut status_line = [0; 12];
        let timeout = std::time::Duration::from_secs(60);
        upload.set_read_timeout(Some(timeout)).unwrap();
        upload.read_exact(&mut status_line).unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 400");
    }
    assert_eq!(fixture.get_balance(1), "1000000.00");
    wait_until("a complete upload is paid", || {
        let response = gateway.send_request("POST", "/v1/files", &[], PAYMENT_FILE);
        response.status() == 200
    });
}

#[test]
fn a_response_over_http_1_0_states_its_length() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    for (request, body) in [
        ("POST /v1/files", PAYMENT_FILE),
        ("GET /v1/accounts/EUR/statement?format=csv", ""),
    ] {
        let mut stream = start_request(&gateway, &format!("{request} HTTP/1.0"), body.len());
        stream.write_all(body.as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        let (headers, body) = response.split_once("\r\n\r\n").unwrap();
        assert_eq!(body.lines().count(), 2, "{response}");
        let expected = format!("content-length: {}", body.len());
        assert!(headers.lines().any(|it| it == expected), "{response}");
    }
    let feed = gateway.send_request("GET", "/v1/credits", &[], "");
    assert_eq!(feed.headers()["x-accel-buffering"], "no");
}

#[test]
fn shutdown_ends_an_import_with_a_status_for_every_row() {
    use std::io::Read as _;

    use rustix::process::{Pid, Signal, kill_process};

    const ROW_COUNT: usize = 500_000;
    let fixture = Fixture::start_cluster(4);
    let mut gateway = Gateway::start(&fixture, 1);
    let rows = (0..ROW_COUNT).map(|index| format!("{index},2,0.01\n"));
    let file = "id,payee,amount\n".to_owned() + &rows.collect::<String>();
    // The report exceeds the socket's buffers, so the import waits until it is read.
    let response = gateway.send_request("POST", "/v1/files?currency=EUR", &[], &file);
    let mut reader = response.into_body().into_reader();
    reader.read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&gateway.process), Signal::TERM).unwrap();
    let address = gateway.url.trim_start_matches("http://");
    wait_until("the gateway stops listening", || {
        std::net::TcpStream::connect(address).is_err()
    });
    let mut report = String::new();
    reader.read_to_string(&mut report).unwrap();
    assert_eq!(report.lines().count(), ROW_COUNT + 1);
    assert!(
        report
            .lines()
            .last()
            .unwrap()
            .contains(",unknown,not_sent,")
    );
    assert!(gateway.process.wait().unwrap().success());
}
