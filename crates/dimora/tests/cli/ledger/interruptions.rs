//! Reports whose reader pauses, or that a signal ends.

use std::io::Read as _;
use std::process::{Child, Stdio};
use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};

use crate::administration::commands::{CLUSTER, execute_command};
use crate::fixture::Fixture;
use crate::storage::released_formats::copy_format;

/// Returns once the report has begun its output, of which it reads one byte.
fn start_report(fixture: &Fixture, arguments: &str) -> Child {
    let mut command = fixture.build_command(&format!("ledger {arguments} {CLUSTER}"));
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    (process.stdout.as_mut().unwrap().read_exact(&mut [0])).unwrap();
    process
}

#[test]
fn a_signal_leaves_no_copy_of_the_ledger() {
    let fixture = copy_format(4);
    fs::create_dir(fixture.get_path("scratch")).unwrap();
    let count_directories = || fs::read_dir(fixture.get_path("scratch")).unwrap().count();
    for signal in [Signal::TERM, Signal::INT] {
        // The output exceeds a pipe's buffer, so the report cannot end by itself.
        let mut process = start_report(
            &fixture,
            "transfers --json --data backup --scratch-dir scratch",
        );
        assert_eq!(count_directories(), 1);
        kill_process(Pid::from_child(&process), signal).unwrap();
        assert!(!process.wait().unwrap().success());
        assert_eq!(count_directories(), 0);
    }
}

#[test]
fn the_list_of_commands_outlasts_a_reader_that_pauses_beyond_the_timeout() {
    let (command_count, action_count) = (20, 200);
    let fixture = Fixture::start_cluster(4);
    let rows = String::from_iter(
        (1..=action_count).map(|amount| format!("fund,bank-1,{amount}.00,EUR\n")),
    );
    fixture.write_file(
        "actions.csv",
        &format!("action,bank,amount,currency\n{rows}"),
    );
    for _ in 0..command_count {
        execute_command(&fixture, "batch actions.csv").expect_code(0);
    }
    let process = start_report(
        &fixture,
        "commands --format csv --key operators/operator-1.key",
    );
    thread::sleep(Duration::from_secs(11));
    let output = process.wait_with_output().unwrap();
    assert!(output.status.success());
    let line_count = output.stdout.iter().filter(|byte| **byte == b'\n').count();
    assert_eq!(line_count, 1 + command_count * action_count);
}
