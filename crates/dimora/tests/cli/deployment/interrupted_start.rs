//! A signal while a node opens its data directory.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt as _;
use std::process::Command;

use rustix::fs::OFlags;
use rustix::process::{Pid, Signal, kill_process};

use crate::deployment::open_file_limit::Process;
use crate::fixture::{Fixture, wait_until};

#[test]
fn a_signal_ends_a_start_that_has_not_finished() {
    let cluster = Fixture::start_cluster(4);
    cluster.run("local stop --dir .").expect_code(0);
    // The start reads this file, and a read of a FIFO lasts while its writer is open.
    let path = cluster.get_path("node-3/data/cluster-updates");
    assert!(
        Command::new("mkfifo")
            .arg(&path)
            .status()
            .unwrap()
            .success()
    );
    for signal in [Signal::TERM, Signal::INT] {
        let mut command = cluster.build_command("node run --config node-3/node.toml");
        let mut node = Process(command.spawn().unwrap());
        let (mut options, mut writer) = (File::options(), None);
        (options.write(true)).custom_flags(OFlags::NONBLOCK.bits() as i32);
        wait_until("the start reads the FIFO", || {
            writer = options.open(&path).ok();
            writer.is_some()
        });
        kill_process(Pid::from_child(&node.0), signal).unwrap();
        wait_until("the node exits", || node.0.try_wait().unwrap().is_some());
        assert_eq!(node.0.wait().unwrap().code(), Some(0));
    }
    std::fs::remove_file(path).unwrap();
}
