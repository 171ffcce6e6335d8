//! A `ledger watch` that runs during a resumption.

use std::fs::File;
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{create_backup, remove_directories};
use crate::administration::commands::CLUSTER;
use crate::fixture::{Fixture, wait_until};
use crate::ledger::reports::ONLINE;

struct WatchProcess(Child);

impl WatchProcess {
    fn start(cluster: &Fixture) -> Self {
        let create_file = |name| File::create(cluster.get_path(name)).unwrap();
        let mut command = cluster.build_command(&format!("ledger watch {CLUSTER} {ONLINE}"));
        command.stdout(create_file("watch.out"));
        command.stderr(create_file("watch.err"));
        Self(command.spawn().unwrap())
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    fn expect_rollback(&mut self, cluster: &Fixture) {
        wait_until("the watch exits", || self.0.try_wait().unwrap().is_some());
        let stderr = cluster.read_file("watch.err");
        assert_eq!(self.0.wait().unwrap().code(), Some(2), "{stderr}");
        assert!(stderr.contains("rolled back"), "{stderr}");
    }
}

impl Drop for WatchProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns the height of the transfer.
fn send_transfer(cluster: &Fixture, reference: &str) -> u64 {
    let arguments = format!("transfer send --to bank-2 --amount 1 --reference {reference}");
    let report = cluster.run_as_bank(1, &arguments).expect_json(0);
    report["height"].as_u64().unwrap()
}

fn list_printed_references(cluster: &Fixture) -> Vec<String> {
    let output = cluster.read_file("watch.out");
    let lines = (output.lines()).filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let references = lines.filter_map(|line| line["reference"].as_str().map(str::to_owned));
    references.collect()
}

fn wait_for_references(cluster: &Fixture, expected: &[&str]) {
    wait_until("the watch has printed the transfers", || {
        list_printed_references(cluster).len() >= expected.len()
    });
    assert_eq!(list_printed_references(cluster), expected);
}

/// Returns a watch that has printed a transfer which is not in the backup.
fn start_watch_past_backup(cluster: &Fixture) -> WatchProcess {
    let watch = WatchProcess::start(cluster);
    send_transfer(cluster, "kept");
    wait_for_references(cluster, &["kept"]);
    create_backup(cluster);
    send_transfer(cluster, "lost");
    wait_for_references(cluster, &["kept", "lost"]);
    watch
}

pub fn resume_from_backup(cluster: &Fixture) {
    let names = ["node-0/data", "node-1/data", "node-2/data", "node-3/data"];
    remove_directories(cluster, &names);
    (cluster.run("local resume --dir . --backup backup --last-command 0")).expect_code(0);
}

#[test]
fn watch_fails_after_a_rollback_on_an_idle_ledger() {
    let cluster = Fixture::start_cluster(4);
    let mut watch = start_watch_past_backup(&cluster);
    resume_from_backup(&cluster);
    watch.expect_rollback(&cluster);
}

#[test]
fn watch_fails_after_a_rollback_once_the_ledger_has_regained_the_height() {
    let cluster = Fixture::start_cluster(4);
    let mut watch = start_watch_past_backup(&cluster);
    watch.send_signal(Signal::STOP);
    let lost_height = send_transfer(&cluster, "unread");
    resume_from_backup(&cluster);
    while send_transfer(&cluster, "new") <= lost_height {}
    watch.send_signal(Signal::CONT);
    watch.expect_rollback(&cluster);
    assert_eq!(list_printed_references(&cluster), ["kept", "lost"]);
}

#[test]
fn watch_continues_after_a_resumption_that_loses_no_block() {
    let cluster = Fixture::start_cluster(4);
    let _watch = WatchProcess::start(&cluster);
    send_transfer(&cluster, "before");
    wait_for_references(&cluster, &["before"]);
    remove_directories(&cluster, &["node-2/data", "node-3/data"]);
    cluster.run("local resume --dir .").expect_code(0);
    send_transfer(&cluster, "after");
    wait_for_references(&cluster, &["before", "after"]);
}
