//! The runner's side of the generator processes.

use std::process::Stdio;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use dimora_node::raise_open_file_limit;

use super::BankPlacement;
use super::generator::{GeneratorCommand, GeneratorReport, GeneratorSetup};
use crate::child::ChildProcess;
use crate::clock::RunClock;
use crate::deployment::Deployment;
use crate::history::{AccountSnapshot, History};
use crate::network::{NetworkState, Topology};
use crate::scenario::Scenario;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Connecting,
    Ready,
    Drained,
    Stopped,
}

pub struct GeneratorPool {
    processes: Vec<ChildProcess>,
    stages: Vec<Stage>,
    reports: Receiver<(usize, GeneratorReport)>,
    pub history: History,
    /// Each account before the load, by the bank's id minus 1.
    openings: Vec<AccountSnapshot>,
    topology: Option<Arc<Topology>>,
}

fn estimate_transfer_count(scenario: &Scenario) -> usize {
    let phases = scenario.phases.iter();
    let counts =
        phases.map(|it| it.transfers_per_s.peak() * it.duration_s.as_seconds().as_secs_f64());
    (counts.sum::<f64>() * scenario.load_factor * 1.05) as usize
}

impl GeneratorPool {
    pub fn start(
        scenario: &Scenario,
        deployment: &Deployment,
        placement: BankPlacement,
        topology: Option<Arc<Topology>>,
        clock: Option<RunClock>,
    ) -> Result<Self> {
        // The children inherit the raised limit.
        raise_open_file_limit();
        let (sender, reports) = mpsc::channel();
        let mut processes = Vec::new();
        for (index, shard) in placement.list_shards(scenario)?.into_iter().enumerate() {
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
                preload: deployment.preload,
                shard,
                clock,
                placement,
            });
            processes.push(process);
        }
        let (stages, mut history) = (vec![Stage::Connecting; processes.len()], History::default());
        // Growing a history of gigabytes would copy it while the nodes need the processors.
        if !processes.is_empty() {
            let _ = history
                .transfers
                .try_reserve(estimate_transfer_count(scenario));
        }
        let openings = vec![AccountSnapshot::default(); scenario.banks.count as usize];
        Ok(Self {
            processes,
            stages,
            reports,
            history,
            openings,
            topology,
        })
    }

    /// Takes in the reports that have arrived. Fails if a generator has exited.
    pub fn poll_reports(&mut self) -> Result<()> {
        for (index, report) in self.reports.try_iter() {
            self.stages[index] = match report {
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
                GeneratorReport::Traffic(byte_counts) => {
                    let now = Instant::now();
                    let capacities = self.topology.iter().flat_map(|it| it.node_capacities());
                    let backlogs_us = capacities.zip(byte_counts).map(|(capacity, count)| {
                        (capacity.reserve_bytes(count as usize, now) - now).as_micros() as u64
                    });
                    let command = GeneratorCommand::SetBacklogs(backlogs_us.collect());
                    self.processes[index].send_command(&command);
                    continue;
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

    pub fn start_load(&mut self, clock: RunClock) {
        self.broadcast_command(&GeneratorCommand::Start(clock));
    }

    pub fn set_network_state(&mut self, state: NetworkState) {
        self.broadcast_command(&GeneratorCommand::SetNetworkState(state));
    }

    pub fn stop_load(&mut self) {
        self.broadcast_command(&GeneratorCommand::Stop);
    }

    /// Ends the processes. Returns the history, and each account before the load.
    pub fn take_results(&mut self) -> (History, Vec<AccountSnapshot>) {
        self.processes.clear();
        (
            std::mem::take(&mut self.history),
            std::mem::take(&mut self.openings),
        )
    }

    pub fn read_cpu_s(&self) -> f64 {
        self.processes
            .iter()
            .filter_map(ChildProcess::read_usage)
            .map(|usage| usage.cpu_s)
            .sum()
    }
}
