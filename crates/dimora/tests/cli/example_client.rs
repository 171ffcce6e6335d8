//! `examples/pay.py` reports a transfer that may have settled as neither rejected nor invalid.

use std::io::{self, Read as _, Write as _};
use std::net::{Ipv4Addr, Shutdown, TcpListener};
use std::path::Path;
use std::process::Command;

/// Returns the exit code after a mock gateway has sent `responses`, each a status and a body.
fn run_example(responses: &'static [(u16, &'static str)]) -> Option<i32> {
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
