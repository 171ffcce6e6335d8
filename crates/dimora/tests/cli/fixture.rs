//! Runs the binary in a temporary directory, with or without a local cluster in it.

use std::cell::RefCell;
use std::fs;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

#[derive(Debug)]
pub struct Run {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl From<Output> for Run {
    fn from(output: Output) -> Self {
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        Self {
            code: output.status.code().unwrap_or(-1),
            stdout,
            stderr,
        }
    }
}

impl Run {
    #[track_caller]
    pub fn expect_code(self, code: i32) -> Self {
        assert_eq!(self.code, code, "{self:#?}");
        self
    }

    #[track_caller]
    pub fn expect_json(self, code: i32) -> Value {
        let run = self.expect_code(code);
        serde_json::from_str(&run.stdout).unwrap_or_else(|error| panic!("{error}: {run:#?}"))
    }

    #[track_caller]
    pub fn expect_error(self, code: i32, cause: &str) {
        let run = self.expect_code(code);
        assert!(run.stderr.contains(cause), "expected {cause:?}: {run:#?}");
    }
}

/// Dropping it stops the local cluster, if there is one, and deletes the directory.
pub struct Fixture {
    directory: TempDir,
}

impl Fixture {
    pub fn new() -> Self {
        Self {
            directory: TempDir::new().unwrap(),
        }
    }

    pub fn start_cluster(node_count: u16) -> Self {
        let (fixture, port) = (Self::new(), allocate_ports(2 * node_count));
        let options = format!("--nodes {node_count} --banks 3 --base-port {port}");
        fixture
            .run(&format!("local start --dir . {options}"))
            .expect_code(0);
        fixture
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, content: &str) {
        fs::write(self.get_path(name), content).unwrap();
    }

    /// `arguments` are split at whitespace.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_dimora"));
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .env_clear();
        command
    }

    pub fn run(&self, arguments: &str) -> Run {
        self.build_command(arguments).output().unwrap().into()
    }

    /// Runs a command with `--json`, the cluster file and the key of `bank-<number>`.
    pub fn run_as_bank(&self, number: u32, arguments: &str) -> Run {
        self.run(&format!(
            "{arguments} --json --cluster cluster.toml --key banks/bank-{number}.key"
        ))
    }

    pub fn get_balance(&self, number: u32) -> String {
        let accounts = self.run_as_bank(number, "account balance").expect_json(0);
        assert_eq!(accounts[0]["currency"], "EUR");
        accounts[0]["balance"].as_str().unwrap().to_owned()
    }

    pub fn get_status(&self) -> Value {
        serde_json::from_str(&self.run("status --cluster cluster.toml --json").stdout).unwrap()
    }

    pub fn signal_node(&self, node: u64, signal: Signal) {
        let pid = self
            .read_file(&format!("node-{node}/node.pid"))
            .trim()
            .parse()
            .unwrap();
        kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if self.get_path("cluster.toml").exists() {
            self.run("local stop --dir .");
        }
    }
}

/// Returns the first of `count` free ports, at most 31, that no other test gets. They are below the
/// ephemeral range, which starts at 16,384 on some hosts, so no outgoing connection takes one while
/// a node is down.
pub fn allocate_ports(count: u16) -> u16 {
    const BLOCK_PORT_COUNT: u16 = 32;
    thread_local! {
        /// A listener on a block's last port reserves it, across processes, until the test ends.
        static RESERVATIONS: RefCell<Vec<TcpListener>> = const { RefCell::new(Vec::new()) };
    }
    assert!(count < BLOCK_PORT_COUNT, "{count} ports exceed a block");
    let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let mut bases = (10_240..16_384).step_by(BLOCK_PORT_COUNT.into());
    let reserve_block = |base: u16| {
        let reservation = bind_port(base + BLOCK_PORT_COUNT - 1)?;
        // A listener that only probed would stay open in any child that another test is spawning.
        let is_closed = |port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err();
        let is_free = (base..base + count).all(is_closed);
        is_free.then_some((base, reservation))
    };
    let (base, reservation) = bases.find_map(reserve_block).expect("no free ports");
    RESERVATIONS.with_borrow_mut(|reservations| reservations.push(reservation));
    base
}

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub fn format_id(number: u32) -> String {
    format!("00000000-0000-4000-8000-{number:012}")
}
