//! `examples/pay.py` reports a transfer that may have settled as neither rejected nor invalid.

use std::io::{self, Read as _, Write as _};
use std::net::{Ipv4Addr, Shutdown, TcpListener};
use std::path::Path;
use std::process::{Command, Stdio};

/// Returns the exit code after a mock gateway has sent `responses`, each a status and a body.
fn run_example(responses: &'static [(u16, &'static str)]) -> Option<i32> {
    run_example_with_output(responses, Stdio::null())
}

fn run_example_with_output(
    responses: &'static [(u16, &'static str)],
    stdout: Stdio,
) -> Option<i32> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (status, body) in responses {
            let (mut stream, _) = listener.accept().unwrap();
            stream.read_exact(&mut [0]).unwrap();
            write!(stream, "HTTP/1.0 {status} X\r\n\r\n{body}").unwrap();
            stream.shutdown(Shutdown::Write).unwrap();
            // Closing with unread bytes would reset the connection.
            io::copy(&mut stream, &mut io::sink()).unwrap();
        }
    });
    let token_file = tempfile::NamedTempFile::new().unwrap();
    let output = Command::new("python3")
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/pay.py"))
        .args(["--url", &url, "--token-file"])
        .arg(token_file.path())
        .args(["INV-1", "bank-2", "7.00"])
        .stdout(stdout)
        .output();
    output.unwrap().status.code()
}

#[test]
fn error_is_invalid_input_only_in_the_first_attempt() {
    const UNAUTHORIZED: (u16, &str) = (401, r#"{"error": "unauthorized", "message": "m"}"#);
    assert_eq!(run_example(&[UNAUTHORIZED]), Some(2));
    assert_eq!(
        run_example(&[(504, "<html>timeout</html>"), UNAUTHORIZED]),
        Some(3)
    );
}

#[test]
fn conflict_ends_without_a_retry() {
    let responses = &[(409, r#"{"status": "conflict", "message": "m"}"#)];
    assert_eq!(run_example(responses), Some(4));
}

const SETTLED: (u16, &str) = (200, r#"{"status": "settled", "message": null}"#);

#[test]
fn json_error_page_of_a_proxy_is_retried() {
    let responses = &[
        (502, r#"{"message": "Bad Gateway"}"#),
        (504, r#"{"error": "upstream timeout"}"#),
        (500, r#"{"status": "rejected", "message": "m"}"#),
        (502, "[]"),
        SETTLED,
    ];
    assert_eq!(run_example(responses), Some(0));
}

#[test]
fn failed_output_leaves_the_exit_code_of_the_outcome() {
    let full_device = std::fs::File::create("/dev/full").unwrap();
    let responses = &[SETTLED, (200, r#"{"accounts": []}"#)];
    assert_eq!(
        run_example_with_output(responses, full_device.into()),
        Some(0)
    );
}
