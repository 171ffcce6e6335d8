//! One node over its lifetime in a run, which may span several processes.

use std::fs::{self, OpenOptions};
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use dimora_types::{Height, ReplicaStatus, Role};
use rustix::process::Signal;

use crate::child::ChildProcess;
use crate::node::{NodeCommand, NodeFaults, NodeReport, NodeSetup};
use crate::process_usage::ProcessUsage;
use crate::report::NodeUsage;
use crate::thread_usage::ThreadMeter;

const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
/// A status that is older than this is from a node that is paused or deadlocked.
const MAX_STATUS_AGE: Duration = Duration::from_secs(1);
/// A voting node has rejoined once it has executed all but this many of the cluster's blocks.
const MAX_REJOINED_LAG: Height = 50;

struct Incarnation {
    process: ChildProcess,
    reports: Receiver<NodeReport>,
    status: Option<(Instant, Box<ReplicaStatus>)>,
    has_voted: bool,
    /// The start of a process that began during the load, until it has rejoined.
    rejoining_since: Option<Instant>,
    is_suspended: bool,
    usage: ProcessUsage,
    sent_bytes: u64,
}

pub struct NodeProcess {
    setup: NodeSetup,
    log_path: PathBuf,
    incarnation: Option<Incarnation>,
    /// The totals of the processes that have ended, less what was used before the load.
    past_usage: NodeUsage,
    initial_sent_bytes: u64,
    /// Set during the load.
    thread_meter: Option<ThreadMeter>,
}

impl NodeProcess {
    pub fn new(index: usize, setup: NodeSetup, log_path: PathBuf) -> Self {
        let past_usage = NodeUsage {
            index,
            ..NodeUsage::default()
        };
        Self {
            setup,
            log_path,
            incarnation: None,
            past_usage,
            initial_sent_bytes: 0,
            thread_meter: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.incarnation.is_some()
    }

    /// Returns true if the current process has been voting at some time.
    pub fn has_voted(&self) -> bool {
        self.incarnation.as_ref().is_some_and(|it| it.has_voted)
    }

    pub fn get_status(&self) -> Option<&ReplicaStatus> {
        let (received_at, status) = self.incarnation.as_ref()?.status.as_ref()?;
        (received_at.elapsed() < MAX_STATUS_AGE).then_some(status)
    }

    /// Extends `rejoin_ms` until the node votes near `cluster_height`.
    pub fn measure_rejoin(&mut self, cluster_height: Height) {
        let has_rejoined = self.get_status().is_some_and(|status| {
            status.role == Role::Voting && status.block_height + MAX_REJOINED_LAG >= cluster_height
        });
        if let Some(incarnation) = &mut self.incarnation
            && let Some(start) = incarnation.rejoining_since
        {
            let longest_ms = self.past_usage.rejoin_ms.get_or_insert(0.0);
            *longest_ms = longest_ms.max(start.elapsed().as_millis() as f64);
            incarnation.rejoining_since.take_if(|_| has_rejoined);
        }
    }

    /// Does nothing if the node is running.
    pub fn start(&mut self) -> Result<()> {
        if self.is_running() {
            return Ok(());
        }
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(&self.log_path)?;
        let (sender, reports) = mpsc::channel();
        let mut process = ChildProcess::spawn(&["node".as_ref()], log.into(), move |it| {
            drop(sender.send(it))
        })?;
        process.send_command(&self.setup);
        let usage = ProcessUsage::default();
        self.incarnation = Some(Incarnation {
            process,
            reports,
            status: None,
            has_voted: false,
            rejoining_since: self.thread_meter.is_some().then(Instant::now),
            is_suspended: false,
            usage,
            sent_bytes: 0,
        });
        Ok(())
    }

    /// The faults stay in force across restarts.
    pub fn set_faults(&mut self, faults: NodeFaults) {
        if faults != self.setup.faults {
            self.setup.faults = faults.clone();
            if let Some(incarnation) = &mut self.incarnation {
                incarnation
                    .process
                    .send_command(&NodeCommand::SetFaults(faults));
            }
        }
    }

    pub fn reset_links(&mut self) {
        if let Some(incarnation) = &mut self.incarnation {
            incarnation.process.send_command(&NodeCommand::ResetLinks);
        }
    }

    pub fn set_suspended(&mut self, is_suspended: bool) {
        if let Some(incarnation) = self
            .incarnation
            .as_mut()
            .filter(|it| it.is_suspended != is_suspended)
        {
            incarnation.is_suspended = is_suspended;
            incarnation.process.send_signal(if is_suspended {
                Signal::STOP
            } else {
                Signal::CONT
            });
        }
    }

    /// Suspends the process, and waits until its system calls in progress have returned.
    pub fn suspend_and_wait(&mut self) {
        self.set_suspended(true);
        while self
            .incarnation
            .as_ref()
            .is_some_and(|it| it.process.has_running_thread())
        {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Returns at once, so that several nodes can fail at the same moment. Call
    /// [`Self::wait_for_exit`] next.
    pub fn send_kill(&mut self, power_loss_seed: Option<u64>) {
        self.measure_usage();
        let Some(Incarnation { process, .. }) = &mut self.incarnation else {
            return;
        };
        match power_loss_seed {
            Some(seed) => {
                process.send_command(&NodeCommand::CutPower { seed });
                process.send_signal(Signal::CONT);
            }
            None => process.send_signal(Signal::KILL),
        }
    }

    pub fn wait_for_exit(&mut self) -> Result<()> {
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while self.is_running() && self.poll_exit().is_none() {
            if Instant::now() > deadline {
                bail!(
                    "node {} has not exited after {EXIT_TIMEOUT:?}",
                    self.past_usage.index
                );
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Returns the exit status once, when the process has ended.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        let status = self.incarnation.as_mut()?.process.poll_exit()?;
        self.past_usage = self.get_total_usage();
        (self.incarnation, self.initial_sent_bytes) = (None, 0);
        Some(status)
    }

    /// Returns the next report other than a status.
    pub fn poll_report(&mut self) -> Option<NodeReport> {
        let incarnation = self.incarnation.as_mut()?;
        loop {
            let report = incarnation.reports.try_recv().ok()?;
            let NodeReport::Status { status, sent_bytes } = report else {
                return Some(report);
            };
            incarnation.has_voted |= status.role == Role::Voting;
            (incarnation.status, incarnation.sent_bytes) =
                (Some((Instant::now(), status)), sent_bytes);
        }
    }

    /// Returns the resident memory in MiB.
    pub fn measure_usage(&mut self) -> f64 {
        let Some(incarnation) = &mut self.incarnation else {
            return 0.0;
        };
        incarnation.usage = incarnation
            .process
            .read_usage()
            .unwrap_or(incarnation.usage);
        if let Some(meter) = &mut self.thread_meter {
            meter.add_sample(&incarnation.process.read_thread_times());
        }
        incarnation.usage.rss_mib
    }

    /// Leaves the CPU time and the traffic so far out of the totals.
    pub fn reset_usage(&mut self) {
        self.measure_usage();
        if let Some(incarnation) = &self.incarnation {
            (self.past_usage.cpu_s, self.initial_sent_bytes) =
                (-incarnation.usage.cpu_s, incarnation.sent_bytes);
            self.thread_meter = Some(ThreadMeter::start(&incarnation.process.read_thread_times()));
        }
    }

    /// Ends the measurement of the threads, which began `duration` ago with [`Self::reset_usage`].
    pub fn finish_thread_usage(&mut self, duration: Duration) {
        self.measure_usage();
        if let Some(meter) = self.thread_meter.take() {
            self.past_usage.threads = meter.list_usages(duration);
        }
    }

    pub fn get_total_usage(&self) -> NodeUsage {
        let mut total = self.past_usage.clone();
        if let Some(Incarnation {
            usage, sent_bytes, ..
        }) = &self.incarnation
        {
            total.cpu_s = ((total.cpu_s + usage.cpu_s) * 100.0).round() / 100.0;
            total.peak_rss_mib = total.peak_rss_mib.max(usage.peak_rss_mib);
            total.sent_bytes += sent_bytes.saturating_sub(self.initial_sent_bytes);
        }
        total
    }

    pub fn read_last_log_lines(&self) -> String {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join(" | ")
    }
}
