//! One party's machine: a directory into which the system paths are mapped, with its own shell
//! variables and service manager. Parties exchange only the files that a test copies.

use std::cell::RefCell;
use std::fs;
use std::os::unix::process::CommandExt as _;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process_group};

use super::service::Service;
use crate::fixture::Run;

const SYSTEM_DIRECTORIES: [&str; 4] = ["/var/lib", "/srv", "/etc/systemd/system", "/usr/local/bin"];

#[derive(Clone)]
pub struct Environment {
    pub root: PathBuf,
    pub http_port: u16,
}

impl Environment {
    pub fn map_paths(&self, text: &str) -> String {
        (SYSTEM_DIRECTORIES.iter()).fold(text.to_owned(), |text, directory| {
            text.replace(directory, &format!("{}{directory}", self.root.display()))
        })
    }

    pub fn build_command(&self, script: &str) -> Command {
        let (root, package) = (self.root.display(), env!("CARGO_MANIFEST_DIR"));
        let stand_ins = format!("{package}/tests/cli/procedures/stand-ins");
        let system_path = std::env::var("PATH").unwrap();
        let mut command = Command::new("bash");
        command
            .args(["-euo", "pipefail", "-c", &self.map_paths(script)])
            .current_dir(self.root.join("home"))
            .stdin(Stdio::null())
            .env_clear()
            .env(
                "PATH",
                format!("{stand_ins}:{root}/usr/local/bin:{system_path}"),
            )
            .env("MACHINE_ROOT", &self.root)
            .env("DIMORA_BINARY", env!("CARGO_BIN_EXE_dimora"))
            .env("HTTP_ADDRESS", format!("127.0.0.1:{}", self.http_port));
        command
    }
}

pub struct Machine {
    pub environment: Environment,
    pub service: Service,
    /// The assignments that the user's shell has executed.
    assignments: RefCell<String>,
}

impl Machine {
    pub fn new(root: PathBuf, http_port: u16) -> Self {
        for directory in SYSTEM_DIRECTORIES.iter().chain(&["/home/deploy", "/run"]) {
            fs::create_dir_all(root.join(&directory[1..])).unwrap();
        }
        let unit = include_str!("../../../../../deploy/dimora.service");
        fs::write(root.join("home/deploy/dimora.service"), unit).unwrap();
        let environment = Environment { root, http_port };
        Self {
            service: Service::spawn(environment.clone()),
            environment,
            assignments: RefCell::default(),
        }
    }

    /// `path` is a system path, or is relative to the user's directory.
    pub fn get_path(&self, path: &str) -> PathBuf {
        let home = self.environment.root.join("home");
        home.join(self.environment.map_paths(path))
    }

    pub fn read_file(&self, path: &str) -> String {
        fs::read_to_string(self.get_path(path)).unwrap()
    }

    pub fn send_file(&self, path: &str, receiver: &Machine, receiver_path: &str) {
        assert!(
            Path::new(path).extension() != Some("key".as_ref()),
            "{path} is a secret"
        );
        let mut command = Command::new("cp");
        command.arg("-rT").arg(self.get_path(path));
        assert!(
            command
                .arg(receiver.get_path(receiver_path))
                .status()
                .unwrap()
                .success()
        );
    }

    pub fn set_variable(&self, name: &str, value: impl std::fmt::Display) {
        *self.assignments.borrow_mut() += &format!("export {name}={value}\n");
    }

    pub fn run(&self, script: &str) -> Run {
        self.run_and_kill(script, None)
    }

    /// Kills all processes of `script` after `kill_delay`. The exit code is then -1, unless they had
    /// finished.
    pub fn run_and_kill(&self, script: &str, kill_delay: Option<Duration>) -> Run {
        let script = format!("{}{script}", self.assignments.borrow());
        let mut command = self.environment.build_command(&script);
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        let child = command.process_group(0).spawn().unwrap();
        if let Some(delay) = kill_delay {
            std::thread::sleep(delay);
            kill_process_group(Pid::from_child(&child), Signal::KILL).unwrap();
        }
        child.wait_with_output().unwrap().into()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if std::thread::panicking()
            && let Ok(log) = fs::read_to_string(self.environment.root.join("run/node.log"))
        {
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(15)..].join("\n");
            eprintln!("{}:\n{tail}", self.environment.root.display());
        }
    }
}
