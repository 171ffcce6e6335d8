//! A machine's service manager. It runs the installed unit's `ExecStart`, restarts it as the unit
//! says, and executes the jobs that the `systemctl` stand-in puts into `run/`.

use std::fs::{self, File};
use std::process::Child;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use super::machine::Environment;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Shorter than the unit's `RestartSec`, so that the node is up for more of the steps.
const RESTART_DELAY: Duration = Duration::from_millis(200);

/// Dropping it kills the node.
pub struct Service {
    /// Each message asks for a reboot, and carries the channel that is closed after it.
    reboots: Option<Sender<Sender<()>>>,
    thread: Option<JoinHandle<()>>,
}

impl Service {
    pub fn spawn(environment: Environment) -> Self {
        let (reboots, requests) = mpsc::channel();
        let mut manager = Manager {
            environment,
            node: None,
            start_at: None,
        };
        let thread = std::thread::spawn(move || {
            loop {
                match requests.recv_timeout(POLL_INTERVAL) {
                    Ok(_completion) => manager.reboot_machine(),
                    Err(RecvTimeoutError::Timeout) => manager.run_jobs(),
                    Err(RecvTimeoutError::Disconnected) => return manager.stop_node(Signal::KILL),
                }
            }
        });
        Self {
            reboots: Some(reboots),
            thread: Some(thread),
        }
    }

    /// Kills the node and drops the queued jobs. The node starts again if the unit is enabled.
    pub fn reboot_machine(&self) {
        let (completion, closure) = mpsc::channel();
        self.reboots.as_ref().unwrap().send(completion).unwrap();
        closure.recv().unwrap_err();
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.reboots = None;
        // A panic of the thread has already failed the job or the reboot that caused it.
        let _ = self.thread.take().unwrap().join();
    }
}

struct Manager {
    environment: Environment,
    node: Option<Child>,
    start_at: Option<Instant>,
}

impl Manager {
    const JOBS: [&str; 3] = ["stop", "restart", "start"];

    fn run_jobs(&mut self) {
        if let Some(status) = self.node.as_mut().and_then(|node| node.try_wait().unwrap()) {
            let final_code = self
                .read_setting("RestartPreventExitStatus")
                .parse()
                .unwrap();
            let is_restarted = !status.success() && status.code() != Some(final_code);
            self.node = None;
            self.start_at = is_restarted.then(|| Instant::now() + RESTART_DELAY);
        }
        for job in Self::JOBS {
            let path = self.environment.root.join(format!("run/{job}.job"));
            if !path.exists() {
                continue;
            }
            if job != "start" {
                self.stop_node(Signal::TERM);
            }
            if job != "stop" {
                self.start_node();
            }
            fs::remove_file(path).unwrap();
        }
        if self.start_at.is_some_and(|time| time <= Instant::now()) {
            self.start_node();
        }
    }

    fn reboot_machine(&mut self) {
        self.stop_node(Signal::KILL);
        let directory = self.environment.root.join("run");
        for job in Self::JOBS {
            // Most jobs are not queued.
            let _ = fs::remove_file(directory.join(format!("{job}.job")));
        }
        self.start_at = directory.join("enabled").exists().then(Instant::now);
    }

    fn start_node(&mut self) {
        self.start_at = None;
        if self.node.is_none() {
            let path = self.environment.root.join("run/node.log");
            let log = File::options()
                .append(true)
                .create(true)
                .open(path)
                .unwrap();
            let script = format!("exec {}", self.read_setting("ExecStart"));
            let mut command = self.environment.build_command(&script);
            command.stdout(log.try_clone().unwrap()).stderr(log);
            self.node = Some(command.spawn().unwrap());
        }
    }

    fn stop_node(&mut self, signal: Signal) {
        self.start_at = None;
        if let Some(mut node) = self.node.take() {
            kill_process(Pid::from_child(&node), signal).unwrap();
            node.wait().unwrap();
        }
    }

    fn read_setting(&self, name: &str) -> String {
        let path = (self.environment.root).join("etc/systemd/system/dimora.service");
        let unit = fs::read_to_string(path).unwrap();
        let mut settings = unit.lines().filter_map(|line| line.split_once('='));
        settings.find(|(key, _)| *key == name).unwrap().1.to_owned()
    }
}
