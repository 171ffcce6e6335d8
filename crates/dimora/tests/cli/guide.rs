//! Runs the shell blocks of the guides as they are written.

use std::path::Path;
use std::process::Command;

use crate::fixture::{Fixture, allocate_ports};

/// Returns the output of the page's blocks, in which each first text is replaced by the second.
pub fn run_page(name: &str, replacements: &[(&str, String)]) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../docs")
        .join(name);
    let page = std::fs::read_to_string(path).unwrap();
    let blocks = page.split("```sh\n").skip(1);
    let mut script: String = blocks
        .map(|rest| rest.split_once("```").unwrap().0)
        .collect();
    for (text, replacement) in replacements {
        script = script.replace(text, replacement);
    }
    let fixture = Fixture::new();
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_dimora")).parent().unwrap();
    let search_path = format!(
        "{}:{}",
        binary_directory.display(),
        std::env::var("PATH").unwrap()
    );
    // A gateway that outlived a failed script would keep its output open.
    let cleanup = "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n";
    let output = Command::new("bash")
        .args(["-exc", &[cleanup, &script].concat()])
        .env("PATH", search_path)
        .current_dir(fixture.get_path("."))
        .output()
        .unwrap();
    fixture.run("local stop --dir demo");
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success(), "{stdout}\n{stderr}");
    stdout
}

#[test]
fn bank_guide_runs_word_for_word() {
    let stdout = run_page("bank-guide.md", &[]);
    assert!(stdout.contains("Closing balance 999736.50 EUR"), "{stdout}");
    assert!(stdout.contains("(1 started now)"), "{stdout}");
}

#[test]
fn guide_to_messages_runs_on_free_ports() {
    let port = allocate_ports(30);
    // The gateways' ports end in their bank's number.
    let gateway_port_prefix = (port + 8).div_ceil(10);
    let replacements = [
        ("--nodes 4", format!("--nodes 4 --base-port {port}")),
        (":842$", format!(":{gateway_port_prefix}$")),
    ];
    let stdout = run_page("messages.md", &replacements);
    let list_words = |prefix| -> Vec<_> {
        let rests = stdout.split(prefix).skip(1);
        rests
            .filter_map(|rest| rest.split(['<', '\n']).next())
            .collect()
    };
    assert_eq!(
        list_words("<TxSts>"),
        ["ACSP", "ACSC", "ACSC", "ACTC", "ACSC", "ACSC"]
    );
    let mut events = list_words("event: ");
    events.retain(|name| name.contains('.'));
    let expected = "pacs.008 pacs.002 pacs.008 camt.054 camt.056 pacs.002 pacs.004";
    assert_eq!(events.join(" "), expected);
}
