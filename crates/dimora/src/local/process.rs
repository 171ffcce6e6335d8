//! The process of one local node.
//!
//! `node.pid` is locked for as long as the process lives, because the process inherits the locked
//! file as its standard input. So a stale pid, which another program may have by now, is never
//! signalled.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write as _};
use std::os::unix::process::CommandExt as _;
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::{Context as _, Result, bail};
use dimora_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};

use super::layout::Layout;

pub(super) struct NodeProcess {
    node: NodeId,
    config_path: PathBuf,
    pid_path: PathBuf,
    log_path: PathBuf,
}

impl NodeProcess {
    pub fn new(layout: &Layout, node: NodeId) -> Self {
        let [config_path, pid_path, log_path] = ["node.toml", "node.pid", "node.log"]
            .map(|name| layout.get_node_directory(node).join(name));
        Self {
            node,
            config_path,
            pid_path,
            log_path,
        }
    }

    /// Returns the locked pid file, or `None` if the node is running.
    fn lock_pid_file(&self) -> io::Result<Option<File>> {
        let file = File::options()
            .create(true)
            .append(true)
            .read(true)
            .open(&self.pid_path)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    pub fn spawn_if_down(&self) -> Result<Option<Child>> {
        let spawn = || {
            let Some(mut pid_file) = self.lock_pid_file()? else {
                return Ok(None);
            };
            pid_file.set_len(0)?;
            let log = File::options()
                .create(true)
                .append(true)
                .open(&self.log_path)?;
            let child = Command::new(std::env::current_exe()?)
                .args(["node", "run", "--config"])
                .arg(std::path::absolute(&self.config_path)?)
                .stdin(pid_file.try_clone()?)
                .stdout(log.try_clone()?)
                .stderr(log)
                // Ctrl-C in this terminal must not reach the node.
                .process_group(0)
                .spawn()?;
            writeln!(pid_file, "{}", child.id())?;
            io::Result::Ok(Some(child))
        };
        spawn().with_context(|| format!("cannot start {}", self.config_path.display()))
    }

    /// Fails, quoting the end of the log, if `child` has exited.
    pub fn check_running(&self, child: &mut Child) -> Result<()> {
        let Some(status) = child.try_wait()? else {
            return Ok(());
        };
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let last_error = log.rfind("error: ").map(|start| log[start..].trim_end());
        let cause = last_error
            .or(log.lines().next_back())
            .unwrap_or("its log is empty");
        bail!(
            "node {} ended with {status}; {}: {cause}",
            self.node,
            self.log_path.display()
        )
    }

    /// Returns false if the node is not running.
    pub fn send_signal(&self, signal: Signal) -> Result<bool> {
        let send = || {
            if !self.pid_path.exists() || self.lock_pid_file()?.is_some() {
                return Ok(false);
            }
            let pid = fs::read_to_string(&self.pid_path)?.trim().parse::<i32>()?;
            let pid = Pid::from_raw(pid.max(0)).context("the pid is not positive")?;
            match kill_process(pid, signal) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => anyhow::Ok(true),
                Err(error) => Err(error.into()),
            }
        };
        send().with_context(|| format!("cannot signal the process in {}", self.pid_path.display()))
    }

    pub fn remove_pid_file(&self) {
        // A file that remains is harmless, because it is not locked.
        let _ = fs::remove_file(&self.pid_path);
    }
}
