//! End-to-end tests of the `dimora-testbed` binary, on four real node processes at a low load.
//! They check outcomes and exit codes, never speed.

mod attach;
mod faults;
mod loss;
mod preload;
mod presign;
mod usage;

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::sync::{Mutex, PoisonError};

use serde_json::Value;
use tempfile::TempDir;

/// One cluster runs at a time, so that two cores are enough. Under nextest each test has its own
/// process, and `threads-required` in `.config/nextest.toml` serves that purpose.
static CLUSTER_LOCK: Mutex<()> = Mutex::new(());

#[track_caller]
fn assert_cannot_run(output: &Output, expected_message: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{message}");
    assert!(message.contains(expected_message), "{message}");
}

/// A scenario file in a directory of its own, which is also the binary's temporary directory.
struct Fixture {
    directory: TempDir,
}

impl Fixture {
    /// `bank_keys` go into the `[banks]` table, and `top_level_keys` before any table.
    fn new(duration_s: u32, top_level_keys: &str, bank_keys: &str) -> Self {
        let text = format!(
            "{top_level_keys}\ncluster = {{ node_count = 4 }}\n\
             phase = [{{ duration_s = {duration_s}, transfers_per_s = 100, reads_per_s = 20 }}]\n\
             [banks]\ncount = 12\n{bank_keys}"
        );
        let fixture = Self {
            directory: TempDir::new().unwrap(),
        };
        fs::write(fixture.get_path("scenario.toml"), text).unwrap();
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_dimora-testbed"));
        command
            .args(arguments.split_whitespace())
            .current_dir(self.directory.path())
            .env("TMPDIR", self.directory.path());
        command
    }

    fn run_command(&self, arguments: &str) -> Output {
        let _guard = CLUSTER_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        self.build_command(arguments).output().unwrap()
    }

    /// Runs the scenario, asserts its exit code and returns its report.
    fn run_scenario(&self, arguments: &str, expected_code: i32) -> Value {
        let output = self.run_command(&format!(
            "run scenario.toml --report report.json {arguments}"
        ));
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "{stderr}{stdout}"
        );
        serde_json::from_slice(&fs::read(self.get_path("report.json")).unwrap()).unwrap()
    }
}
