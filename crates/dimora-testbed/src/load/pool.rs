//! The runner's side of the generator processes.

use std::process::Stdio;
use std::sync::mpsc::{self, Receiver};
use std::thread::available_parallelism;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use dimora_client::read_wall_clock;
use dimora_node::{get_open_file_limit, raise_open_file_limit};

use super::generator::{GeneratorCommand, GeneratorReport, GeneratorSetup, Presigning};
use super::shards::plan_shards;
use crate::child::ChildProcess;
use crate::clock::RunClock;
use crate::deployment::Deployment;
use crate::history::{AccountSnapshot, History};
use crate::network::Reachability;
use crate::scenario::Scenario;
use crate::thread_usage::{ThreadMeter, ThreadUsage};

const RESERVED_DESCRIPTOR_COUNT: usize = 128;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum BankPlacement {
    /// Each bank is in a region drawn from the seed, behind links that its generator relays.
    Relayed,
    /// The same, behind the runner's packet network.
    Packets,
    /// Banks connect directly, and prefer the nodes of a drawn region.
    Direct,
    /// The same, on a host without nodes. If `region` is given, they prefer its nodes.
    Remote { region: Option<usize> },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Preparing,
    Prepared,
    Ready,
    Drained,
    Stopped,
}

pub struct GeneratorPool {
    processes: Vec<ChildProcess>,
    stages: Vec<Stage>,
    /// By process, from the start of the load.
    thread_meters: Vec<ThreadMeter>,
    reports: Receiver<(usize, GeneratorReport)>,
    pub history: History,
    /// Each account before the load, by the bank's id minus 1.
    openings: Vec<AccountSnapshot>,
}

/// Returns a little more than the mean number of payments.
fn estimate_transfer_count(scenario: &Scenario) -> usize {
    let traffic = scenario.list_traffic().into_iter();
    let counts = traffic.map(|(traffic, window)| traffic.estimate_transfer_count(&window));
    (counts.sum::<f64>() * scenario.load_factor * 1.05) as usize
}

impl GeneratorPool {
    pub fn start(
        scenario: &Scenario,
        deployment: &Deployment,
        placement: BankPlacement,
    ) -> Result<Self> {
        // The children inherit the raised limit.
        raise_open_file_limit();
        let descriptor_count = get_open_file_limit().saturating_sub(RESERVED_DESCRIPTOR_COUNT);
        let max_bank_count = (descriptor_count / scenario.node_count()).max(1);
        let core_count = available_parallelism()?.get();
        let has_local_nodes = !matches!(placement, BankPlacement::Remote { .. });
        let shards = plan_shards(scenario, core_count, has_local_nodes, max_bank_count);
        let presigning = scenario.is_presigned.then(|| Presigning {
            origin: read_wall_clock(),
            thread_count: core_count.div_ceil(shards.len()),
        });
        let (sender, reports) = mpsc::channel();
        let mut processes = Vec::new();
        for (index, shard) in shards.into_iter().enumerate() {
            let sender = sender.clone();
            let forward_report = move |report| drop(sender.send((index, report)));
            let mut process =
                ChildProcess::spawn(&["generator".as_ref()], Stdio::inherit(), forward_report)?;
            process.send_command(&GeneratorSetup {
                scenario_text: scenario.text.clone(),
                load_factor: scenario.load_factor,
                directory: deployment
                    .directory
                    .to_str()
                    .context("--dir is not valid UTF-8")?
                    .to_owned(),
                bank_offset: deployment.bank_offset,
                shard,
                placement,
                presigning,
                preload: deployment.preload,
            });
            processes.push(process);
        }
        let mut history = History::default();
        // Growing a history of gigabytes would copy it while the nodes need the processors.
        let _ = history
            .transfers
            .try_reserve(estimate_transfer_count(scenario));
        let openings = vec![AccountSnapshot::default(); scenario.banks.count as usize];
        Ok(Self {
            stages: vec![Stage::Preparing; processes.len()],
            processes,
            thread_meters: Vec::new(),
            reports,
            history,
            openings,
        })
    }

    /// Takes in the reports that have arrived. Fails if a generator has exited.
    pub fn poll_reports(&mut self) -> Result<()> {
        for (index, report) in self.reports.try_iter() {
            self.stages[index] = match report {
                GeneratorReport::Prepared => Stage::Prepared,
                GeneratorReport::Ready(openings) => {
                    openings
                        .into_iter()
                        .for_each(|(bank, it)| self.openings[bank.0 as usize - 1] = it);
                    Stage::Ready
                }
                GeneratorReport::Progress {
                    history,
                    is_drained,
                } => {
                    self.history.append(history);
                    if is_drained {
                        Stage::Drained
                    } else {
                        Stage::Ready
                    }
                }
                GeneratorReport::Stopped(history) => {
                    self.history.append(history);
                    Stage::Stopped
                }
            };
        }
        match self.processes.iter_mut().find_map(ChildProcess::poll_exit) {
            Some(status) => bail!("a load generator ended with {status}"),
            None => Ok(()),
        }
    }

    fn has_reached(&self, stage: Stage) -> bool {
        self.stages.iter().all(|other| *other >= stage)
    }

    pub fn is_prepared(&self) -> bool {
        self.has_reached(Stage::Prepared)
    }

    pub fn is_ready(&self) -> bool {
        self.has_reached(Stage::Ready)
    }

    pub fn is_drained(&self) -> bool {
        self.has_reached(Stage::Drained)
    }

    pub fn is_stopped(&self) -> bool {
        self.has_reached(Stage::Stopped)
    }

    fn broadcast_command(&mut self, command: &GeneratorCommand) {
        self.processes
            .iter_mut()
            .for_each(|process| process.send_command(command));
    }

    pub fn connect_banks(&mut self) {
        self.broadcast_command(&GeneratorCommand::Connect);
    }

    pub fn start_load(&mut self, clock: RunClock) {
        let start_meter = |process: &ChildProcess| ThreadMeter::start(&process.read_thread_times());
        self.thread_meters = self.processes.iter().map(start_meter).collect();
        self.broadcast_command(&GeneratorCommand::Start(clock));
    }

    pub fn set_reachability(&mut self, reachability: Reachability) {
        self.broadcast_command(&GeneratorCommand::SetReachability(reachability));
    }

    pub fn stop_load(&mut self) {
        self.broadcast_command(&GeneratorCommand::Stop);
    }

    /// Ends the processes. Returns the history, and each account before the load.
    pub fn into_results(self) -> (History, Vec<AccountSnapshot>) {
        (self.history, self.openings)
    }

    /// Adds the threads' CPU time since the last call to their totals.
    pub fn measure_threads(&mut self) {
        for (process, meter) in self.processes.iter().zip(&mut self.thread_meters) {
            meter.add_sample(&process.read_thread_times());
        }
    }

    pub fn list_thread_usages(&self, duration: Duration) -> Vec<ThreadUsage> {
        let meters = self.thread_meters.iter();
        meters.flat_map(|it| it.list_usages(duration)).collect()
    }

    pub fn read_cpu_s(&self) -> f64 {
        self.processes
            .iter()
            .filter_map(ChildProcess::read_usage)
            .map(|usage| usage.cpu_s)
            .sum()
    }
}
