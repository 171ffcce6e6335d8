//! Long requests and responses of the gateway, with callers that stall and proxies in between.

use std::io::{BufRead as _, BufReader, Read as _, Write as _};
use std::net::TcpStream;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::fixture::{Fixture, wait_until};
use crate::gateway::fixture::Gateway;

const PAYMENT_FILE: &str = "id,payee,amount,currency\nA,bank-2,1.00,EUR\n";

fn start_request(gateway: &Gateway, request_line: &str, body_length: usize) -> TcpStream {
    let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
    write_head(&mut stream, gateway, request_line, body_length);
    stream
}

fn write_head(stream: &mut TcpStream, gateway: &Gateway, request_line: &str, body_length: usize) {
    let token = &gateway.token;
    let headers = format!("authorization: Bearer {token}\r\ncontent-length: {body_length}");
    write!(stream, "{request_line}\r\nhost: test\r\n{headers}\r\n\r\n").unwrap();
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
fn connections_outlast_an_outage_and_each_gets_its_answers() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let address = gateway.url.trim_start_matches("http://");
    let mut streams = [(); 200].map(|()| BufReader::new(TcpStream::connect(address).unwrap()));
    let mut send_transfers = || {
        for (index, stream) in streams.iter_mut().enumerate() {
            let body = json!({ "id": format!("T{index}"), "payee": "bank-2", "amount": "1", "currency": "EUR" }).to_string();
            write_head(
                stream.get_mut(),
                &gateway,
                "POST /v1/transfers HTTP/1.1",
                body.len(),
            );
            stream.get_mut().write_all(body.as_bytes()).unwrap();
        }
        streams.each_mut().map(read_status)
    };
    (0..4).for_each(|node| fixture.signal_node(node, Signal::STOP));
    let statuses = send_transfers();
    (0..4).for_each(|node| fixture.signal_node(node, Signal::CONT));
    assert_eq!(statuses, [504; 200]);
    wait_until("all settle", || send_transfers() == [200; 200]);
    assert_eq!(fixture.get_balance(2), "1000200.00");
}

/// Reads one whole response, and returns its HTTP status.
fn read_status(stream: &mut BufReader<TcpStream>) -> u16 {
    let lines = stream.lines().map(Result::unwrap);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let length = (head.iter()).find_map(|line| line.strip_prefix("content-length: "));
    let length = length.expect("the connection is open").parse().unwrap();
    stream.read_exact(&mut vec![0; length]).unwrap();
    head[0].split(' ').nth(1).unwrap().parse().unwrap()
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

/// The body is read from a file after the import has ended, and a shutdown waits only for permits.
#[test]
fn response_over_http_1_0_holds_its_permit_until_it_is_read() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    // The report repeats each id, so it exceeds the socket's buffers.
    let rows = (0..400).map(|index| format!("R{index:x>50000},bank-2,0.01,EUR\n"));
    let file = "id,payee,amount,currency\n".to_owned() + &rows.collect::<String>();
    let mut responses = [(); 4].map(|()| {
        let mut stream = start_request(&gateway, "POST /v1/files HTTP/1.0", file.len());
        stream.write_all(file.as_bytes()).unwrap();
        stream
    });
    for response in &mut responses {
        let mut status_line = [0; 12];
        response.read_exact(&mut status_line).unwrap();
        assert_eq!(&status_line, b"HTTP/1.0 200");
    }
    let send_import = || gateway.send_request("POST", "/v1/files", &[], "").status();
    assert_eq!(send_import(), 429);
    std::io::copy(&mut responses[0], &mut std::io::sink()).unwrap();
    wait_until("the permit is free", || send_import() == 400);
}

#[test]
fn shutdown_ends_an_import_with_a_status_for_every_row() {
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

#[test]
fn shutdown_cancels_the_id_lookups_of_an_import() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    (0..4).for_each(|node| fixture.signal_node(node, Signal::STOP));
    let file = "id,payee,amount,currency\n42,bank-2,1.00,EUR\n";
    let address = gateway.url.trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).unwrap();
    let request_header = format!(
        "POST /v1/files HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {}\r\n\
         Content-Length: {}\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n",
        gateway.token,
        file.len()
    );
    stream.write_all(request_header.as_bytes()).unwrap();
    // The interim response shows that the handler has started.
    stream.read_exact(&mut [0]).unwrap();
    stream.write_all(file.as_bytes()).unwrap();
    kill_process(Pid::from_child(&gateway.process), Signal::TERM).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    (0..4).for_each(|node| fixture.signal_node(node, Signal::CONT));
    let expected = "not sent, because the gateway is shutting down";
    assert!(response.contains(expected), "{response}");
}

#[test]
fn every_poll_of_a_feed_advances() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let poll_feed = |cursor: &str| {
        let events = gateway.watch_credits(&format!("?wait_s=0&cursor={cursor}"), &[]);
        let (name, cursor, _) = events.last().unwrap();
        (name, cursor)
    };
    (fixture.run_as_bank(1, "transfer send --to bank-2 --amount 1")).expect_code(0);
    let (name, cursor) = poll_feed("start");
    assert!(
        name == "cursor" && cursor.starts_with("EUR:1-"),
        "{name} {cursor}"
    );
    (fixture.run_as_bank(2, "transfer send --to bank-1 --amount 1")).expect_code(0);
    let (name, cursor) = poll_feed(&cursor);
    assert_eq!(name, "credit");
    assert_eq!(poll_feed(&cursor), ("ready".to_owned(), cursor));
}
