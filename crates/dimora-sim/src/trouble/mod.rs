//! Named cases of ordinary trouble for 13 nodes at the peak load, each with its limits.
//!
//! A run warms up, applies the case's events, and then waits for normal latency. All rates are in
//! real transfers per second: the simulation runs a fraction of the banks, and multiplies each
//! request's bytes and processor time.

mod cases;
mod report;

use std::time::Duration;

use dimora_types::{NodeId, Role};

pub use self::cases::list_cases;
pub use self::report::{Limits, Report};
use crate::violation::catch_panic;
use crate::{
    Costs, CrashKind, DiskDamage, Fault, FaultId, Load, LoadId, Simulation, SimulationConfig,
    Topology, Transport, Violation,
};

const NODE_COUNT: usize = 13;
const PEAK_PER_S: f64 = 40_000.0;
const SCALE: u32 = 40;
/// Batches, votes and proposals are this many times rarer, which adds about 100 ms to each wait.
const INTERVAL_SCALE: u32 = 4;
/// The banks of the peak load. One more bank sends only what [`Action::Flood`] says.
const BANK_COUNT: u32 = 2400 / SCALE;
/// What a 4-core machine leaves for sessions, signatures and execution.
const CORE_COUNT: f64 = 1.5;

const STEP: Duration = Duration::from_millis(100);
/// A run ends once latency has been normal for this long, or `MAX_RECOVERY` after the trouble.
const NORMAL_DURATION: Duration = Duration::from_millis(1500);
const MAX_RECOVERY: Duration = Duration::from_secs(20);
/// A node has caught up once it votes and is at most this many blocks behind.
const MAX_BLOCK_LAG: u64 = 30;

#[derive(Clone, Debug)]
enum Action {
    Fault(Fault),
    PauseMaster,
    Crash(Vec<NodeId>, CrashKind),
    /// All banks send this many more requests per second.
    Load {
        requests_per_s: f64,
        size: u64,
    },
    /// The same for one bank, whose own waits do not count.
    Flood {
        requests_per_s: f64,
        size: u64,
    },
}

/// The times count from the end of the warm-up, and are multiples of `STEP`.
#[derive(Clone, Debug)]
struct Event {
    start: Duration,
    end: Duration,
    action: Action,
}

#[derive(Clone, Debug)]
pub struct Case {
    pub name: String,
    pub limits: Limits,
    topology: Topology,
    /// These last for the whole run.
    permanent_faults: Vec<Fault>,
    warm_up: Duration,
    /// This node is down during the warm-up, and then starts on an empty disk.
    joining_node: Option<NodeId>,
    events: Vec<Event>,
    /// The period over which goodput is measured. No event ends later.
    duration: Duration,
    has_retries: bool,
    /// False if the limits leave no room for `INTERVAL_SCALE`.
    is_scaled: bool,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct TroubleOptions {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The protocol between nodes.
    #[arg(long, value_enum, default_value_t)]
    pub transport: Transport,
    /// Runs every case at the production intervals, which costs three times as much.
    #[arg(long)]
    pub unscaled: bool,
}

enum Undo {
    Fault(FaultId),
    Crash(Vec<NodeId>),
    Loads(Vec<LoadId>),
}

impl Case {
    pub fn run(&self, options: TroubleOptions) -> Result<Report, Violation> {
        let mut simulation = Simulation::new(self.build_config(options));
        let mut report = Report::default();
        catch_panic(&mut simulation, |simulation| {
            report = self.run_stages(simulation)?;
            Ok(())
        })?;
        Ok(report)
    }

    fn build_config(&self, options: TroubleOptions) -> SimulationConfig {
        let mut config = SimulationConfig::new(options.seed, NODE_COUNT);
        config.poll_delay = Duration::from_micros(500);
        if self.is_scaled && !options.unscaled {
            let interval = config.consensus.commit_interval * INTERVAL_SCALE;
            config = config.with_interval(interval).with_full_pace();
            config.metadata_scale = INTERVAL_SCALE;
            config.consensus.proposal_interval *= 2;
            config.consensus.proposal_window /= u64::from(INTERVAL_SCALE);
            config.consensus.lane_window /= u64::from(INTERVAL_SCALE);
        } else {
            config.consensus.full_pace_bytes_per_s /= u64::from(SCALE);
        }
        config.topology = self.topology.clone();
        config.transport = options.transport;
        config.bank_count = BANK_COUNT + 1;
        config.scale = SCALE;
        config.costs = Costs::REFERENCE;
        config.core_count = CORE_COUNT;
        config.disk_latency = Duration::ZERO;
        config.retry_delay = config.retry_delay.filter(|_| self.has_retries);
        config.consensus.lane_budget_bytes /= SCALE as usize;
        config.has_tick_checks = false;
        config
    }

    fn run_stages(&self, simulation: &mut Simulation) -> Result<Report, Violation> {
        for fault in &self.permanent_faults {
            simulation.start_fault(fault.clone());
        }
        if let Some(node) = self.joining_node {
            simulation.damage_disk(node, DiskDamage::Wipe);
        }
        simulation.run_for(Duration::from_secs(1))?;
        start_peak_load(simulation, PEAK_PER_S, 1);
        simulation.run_for(self.warm_up)?;
        if let Some(node) = self.joining_node {
            simulation.start_node(node);
        }

        let start = simulation.now();
        let end = start
            + self
                .events
                .iter()
                .map(|it| it.end)
                .max()
                .unwrap_or_default();
        let mut report = Report::new(simulation);
        let mut active = Vec::new();
        loop {
            let elapsed = simulation.now() - start;
            for (_, undo) in active.extract_if(.., |(end, _)| *end == elapsed) {
                stop_action(simulation, undo);
            }
            for event in self.events.iter().filter(|it| it.start == elapsed) {
                active.push((event.end, start_action(simulation, &event.action)));
            }
            if simulation.now() == end {
                report.backlog = simulation.pending_request_count() as f64 * f64::from(SCALE);
            }
            if self
                .joining_node
                .is_some_and(|node| has_caught_up(simulation, node))
            {
                report.catch_up_time.get_or_insert(elapsed);
            }
            if elapsed >= self.duration {
                let normal_since = report.find_recovery_end(simulation).max(end);
                let is_normal = simulation.now() >= normal_since + NORMAL_DURATION;
                if is_normal || simulation.now() >= end + MAX_RECOVERY {
                    report.recovery_time = is_normal.then(|| normal_since - end);
                    report.measure_run(simulation, start..start + self.duration);
                    return Ok(report);
                }
            }
            simulation.run_for(STEP)?;
        }
    }
}

fn has_caught_up(simulation: &Simulation, node: NodeId) -> bool {
    let height = simulation.history().height();
    (simulation.get_status(node))
        .is_some_and(|it| it.role == Role::Voting && it.block_height + MAX_BLOCK_LAG >= height)
}

fn start_bank_load(
    simulation: &mut Simulation,
    bank: u32,
    requests_per_s: f64,
    size: u64,
) -> LoadId {
    simulation.start_load(Load {
        payers: Some(bank..=bank),
        size: size..=size,
        ..Load::new(requests_per_s / f64::from(SCALE))
    })
}

/// The banks' sizes follow Zipf's law, shifted so that the largest sends an eighth, as of 2,400.
fn start_peak_load(simulation: &mut Simulation, requests_per_s: f64, size: u64) -> Vec<LoadId> {
    let get_weight = |bank: u32| 1.0 / (f64::from(bank) + 1.3);
    let rate_per_weight = requests_per_s / (1..=BANK_COUNT).map(get_weight).sum::<f64>();
    (1..=BANK_COUNT)
        .map(|bank| start_bank_load(simulation, bank, rate_per_weight * get_weight(bank), size))
        .collect()
}

fn start_action(simulation: &mut Simulation, action: &Action) -> Undo {
    match *action {
        Action::Fault(ref fault) => Undo::Fault(simulation.start_fault(fault.clone())),
        Action::PauseMaster => {
            let node = simulation.get_master_primary();
            Undo::Fault(simulation.start_fault(Fault::Pause { node }))
        }
        Action::Crash(ref nodes, kind) => {
            nodes
                .iter()
                .for_each(|node| simulation.crash_node(*node, kind));
            Undo::Crash(nodes.clone())
        }
        Action::Load {
            requests_per_s,
            size,
        } => Undo::Loads(start_peak_load(simulation, requests_per_s, size)),
        Action::Flood {
            requests_per_s,
            size,
        } => Undo::Loads(vec![start_bank_load(
            simulation,
            BANK_COUNT + 1,
            requests_per_s,
            size,
        )]),
    }
}

fn stop_action(simulation: &mut Simulation, undo: Undo) {
    match undo {
        Undo::Fault(id) => simulation.stop_fault(id),
        Undo::Crash(nodes) => nodes.into_iter().for_each(|it| simulation.start_node(it)),
        Undo::Loads(ids) => ids.into_iter().for_each(|id| simulation.stop_load(id)),
    }
}
