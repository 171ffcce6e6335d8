//! The runner's side of the generator processes.

use std::process::Stdio;
use std::sync::mpsc::{self, Receiver};
use std::thread::available_parallelism;

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use dimora_node::{get_open_file_limit, raise_open_file_limit};

use super::arrivals::Shard;
use super::generator::{GeneratorCommand, GeneratorReport, GeneratorSetup};
use crate::child::ChildProcess;
use crate::clock::RunClock;
use crate::deployment::Deployment;
use crate::history::{AccountSnapshot, History};
use crate::network::Reachability;
use crate::scenario::{Action, Interval, Rate, Scenario};

const RESERVED_DESCRIPTOR_COUNT: u64 = 128;
/// The load that keeps one generator about half busy.
const GENERATOR_REQUESTS_PER_S: f64 = 20_000.0;
const GENERATOR_TRANSFERS_PER_S: f64 = 250_000.0;
/// After a fault or a stall of the host, the banks resend and collect a backlog of receipts, which
/// takes a multiple of the steady load.
const HEADROOM: f64 = 4.0;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum BankPlacement {
    /// Each bank is in a region drawn from the seed, behind that region's links.
    Shaped,
    /// Banks connect directly. They prefer the nodes of `region`, or of a drawn one.
    Direct { region: Option<usize> },
}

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
}

/// Each generator adds wake-ups, so there are only as many as the peak load needs.
fn estimate_generator_count(scenario: &Scenario) -> u32 {
    let default_size = scenario.banks.get_request_size(1);
    let estimate = |rate: Rate, size: Interval| {
        rate.peak()
            * (1.0 / GENERATOR_TRANSFERS_PER_S).max(1.0 / size.mean() / GENERATOR_REQUESTS_PER_S)
    };
    let phases = scenario
        .phases
        .iter()
        .map(|it| estimate(it.transfers_per_s, default_size));
    let events = scenario
        .events
        .iter()
        .filter_map(|event| match &event.action {
            Action::Traffic(it) => Some(estimate(
                it.transfers_per_s?,
                it.size.unwrap_or(default_size),
            )),
            _ => None,
        });
    ((phases.fold(0.0, f64::max) + events.sum::<f64>()) * scenario.load_factor * HEADROOM).ceil()
        as u32
}

/// Returns the first bank, other than the busiest, that has a `traffic` event to itself.
fn find_isolated_rank(scenario: &Scenario) -> Option<u32> {
    scenario.events.iter().find_map(|event| {
        let Action::Traffic(traffic) = &event.action else {
            return None;
        };
        let (first, last) = traffic.payers?.to_range().into_inner();
        (first == last && first > 1).then_some(first)
    })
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
    ) -> Result<Self> {
        // The children inherit the raised limit.
        raise_open_file_limit();
        let descriptor_count = (get_open_file_limit() as u64)
            .saturating_sub(RESERVED_DESCRIPTOR_COUNT)
            .max(1);
        let connection_count = u64::from(scenario.banks.count) * scenario.node_count() as u64;
        // The first shard has one bank, so the others must have the descriptors for all.
        let count = 1 + connection_count.div_ceil(descriptor_count) as u32;
        let max_count = (available_parallelism()?.get() / 4) as u32;
        let count = count.max(estimate_generator_count(scenario).min(max_count));
        let isolated_rank = find_isolated_rank(scenario);
        let count = count + u32::from(isolated_rank.is_some());
        let (sender, reports) = mpsc::channel();
        let mut processes = Vec::new();
        for index in 0..count {
            let sender = sender.clone();
            let forward_report = move |report| drop(sender.send((index as usize, report)));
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
                shard: Shard {
                    index,
                    count,
                    isolated_rank,
                },
                placement,
            });
            processes.push(process);
        }
        let (stages, mut history) = (vec![Stage::Connecting; processes.len()], History::default());
        // Growing a history of gigabytes would copy it while the nodes need the processors.
        let _ = history
            .transfers
            .try_reserve(estimate_transfer_count(scenario));
        let openings = vec![AccountSnapshot::default(); scenario.banks.count as usize];
        Ok(Self {
            processes,
            stages,
            reports,
            history,
            openings,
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

    pub fn read_cpu_s(&self) -> f64 {
        self.processes
            .iter()
            .filter_map(ChildProcess::read_usage)
            .map(|usage| usage.cpu_s)
            .sum()
    }
}
