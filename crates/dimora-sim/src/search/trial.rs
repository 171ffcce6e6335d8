//! One strategy against one healthy cluster on the reference network.

use std::time::Duration;

use dimora_types::{NodeId, View};
use serde::{Deserialize, Serialize};

use crate::adversary::coalition::{Attack, Strategy};
use crate::{Fault, Load, RealBanks, Simulation, SimulationConfig, Violation};

const WARM_UP: Duration = Duration::from_millis(1500);
/// A pause of the first primary that gets it replaced under `lag`, which starts the cooldown.
const COOLDOWN_PAUSE: Duration = Duration::from_millis(2000);

/// The byte budget of a lane is divided by this, and the cost of a transfer is multiplied by it.
const BYTE_SCALE: u32 = 100;
const EXECUTION_TIME_PER_TRANSFER: Duration = Duration::from_nanos(870);

/// A heavy load has this many transfers per second and node, each with `HEAVY_DETAILS_BYTES`. With
/// `BYTE_SCALE` that stands for 20 MB/s per lane.
const HEAVY_TRANSFERS_PER_S: f64 = 50.0;
const HEAVY_DETAILS_BYTES: usize = 4000;
/// A request that waits longer counts as lost throughput. No single pause that the watchdog tolerates does that.
const MAX_SAVED_WAIT: Duration = Duration::from_millis(4200);

/// The longest wait that one hostile primary may cause, and up to four in a row.
const MAX_WAITS: [Duration; 4] = [
    Duration::from_millis(4200),
    Duration::from_millis(4400),
    Duration::from_millis(5100),
    Duration::from_millis(5800),
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trial {
    pub seed: u64,
    pub node_count: usize,
    /// If set, the windows are a quarter of production's, and vote vectors and proposals as much rarer.
    pub is_scaled: bool,
    pub starts_in_cooldown: bool,
    /// If set, real banks that do not retry send so much that a lag of 1 s exceeds the lanes' budgets.
    #[serde(default)]
    pub has_heavy_load: bool,
    /// The members, by their distance from the master's primary in the succession.
    pub member_offsets: Vec<u64>,
    pub duration_s: u64,
    pub strategy: Strategy,
}

/// The checks at each tick. The first violation ends a trial, so a run with fewer shows more harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Checks {
    All,
    /// All but the bound on the banks' waits.
    Invariants,
    None,
}

pub struct TrialRun {
    pub simulation: Simulation,
    pub result: Result<(), Violation>,
    started_at: Duration,
}

impl TrialRun {
    /// Returns the longest wait of a request that was sent during the attack, answered or not.
    pub fn get_longest_wait(&self) -> Duration {
        self.simulation.get_longest_wait_since(self.started_at)
    }

    /// Returns the thousandths of the load that a primary has lost while it kept its view throughout.
    pub fn compute_lost_per_mille(&self) -> usize {
        if !self.list_replaced_nodes().is_empty() {
            return 0;
        }
        let period = self.started_at..self.simulation.now().saturating_sub(MAX_SAVED_WAIT);
        self.simulation
            .compute_lost_per_mille(period, MAX_SAVED_WAIT)
    }

    /// Returns the primaries that were replaced during the attack.
    pub fn list_replaced_nodes(&self) -> Vec<NodeId> {
        let replacements = self.simulation.record().replacements.iter();
        let during_attack = replacements.filter(|it| it.at >= self.started_at);
        during_attack.map(|it| it.old_primary).collect()
    }
}

impl Trial {
    /// The members are the first `primary_count` primaries, and then nodes at the end of the succession.
    pub fn from_attack(attack: Attack, node_count: usize, primary_count: usize) -> Self {
        let offsets =
            (0..primary_count as u64).chain((0..node_count as u64).rev().skip(1).step_by(2));
        Self {
            seed: 1,
            node_count,
            is_scaled: false,
            starts_in_cooldown: false,
            has_heavy_load: false,
            member_offsets: offsets.take(node_count / 3).collect(),
            duration_s: 30,
            strategy: attack.build_strategy(),
        }
    }

    /// Returns the bound on any bank's wait, which depends on how many members lead in a row.
    pub fn get_max_wait(&self) -> Duration {
        let count_run = |first: &u64| {
            let offsets = (*first..).map(|offset| offset % self.node_count as u64);
            offsets
                .take_while(|it| self.member_offsets.contains(it))
                .count()
        };
        let run_length = self.member_offsets.iter().map(count_run).max();
        MAX_WAITS[run_length.unwrap_or(1).min(MAX_WAITS.len()) - 1]
    }

    fn build_config(&self) -> SimulationConfig {
        let mut config = SimulationConfig::new(self.seed, self.node_count);
        if self.is_scaled {
            config = config.with_interval(Duration::from_millis(20));
            config.consensus.proposal_interval *= 4;
            config.consensus.proposal_window /= 4;
            config.consensus.lane_window /= 4;
        }
        config.bank_count = 2 * self.node_count as u32;
        config.consensus.lane_budget_bytes /= BYTE_SCALE as usize;
        config.execution_time_per_transfer = EXECUTION_TIME_PER_TRANSFER * BYTE_SCALE;
        config.real_banks = self.has_heavy_load.then(|| RealBanks {
            retry_delay: None,
            ..RealBanks::default()
        });
        config
    }

    pub fn run(&self, checks: Checks) -> TrialRun {
        let mut config = self.build_config();
        config.has_tick_checks = checks != Checks::None;
        let max_wait = match checks {
            Checks::All => self.get_max_wait(),
            _ => Duration::from_secs(self.duration_s),
        };
        let mut simulation = Simulation::new(config);
        let mut started_at = Duration::ZERO;
        let result = simulation.catch_panic(|simulation| {
            self.prepare_cluster(simulation)?;
            started_at = simulation.now();
            let first_view = simulation.get_view().0;
            let members = (self.member_offsets.iter())
                .map(|offset| {
                    simulation
                        .committee()
                        .get_master_primary(View(first_view + offset))
                })
                .collect();
            let strategy = self.strategy.clone();
            simulation.start_fault(Fault::Coalition { members, strategy });
            simulation.start_attack_checks(max_wait);
            simulation.run_for(Duration::from_secs(self.duration_s))
        });
        TrialRun {
            simulation,
            result,
            started_at,
        }
    }

    fn prepare_cluster(&self, simulation: &mut Simulation) -> Result<(), Violation> {
        simulation.start_load(Load::new(8.0 * self.node_count as f64));
        simulation.run_for(WARM_UP)?;
        if self.starts_in_cooldown {
            let node = simulation.get_master_primary();
            let pause = simulation.start_fault(Fault::Pause { node });
            simulation.run_for(COOLDOWN_PAUSE)?;
            simulation.stop_fault(pause);
            simulation.run_for(WARM_UP)?;
        }
        if self.has_heavy_load {
            simulation.start_load(Load {
                // The last bank signs the hostile requests.
                payers: Some(1..=2 * self.node_count as u32 - 1),
                details_bytes: HEAVY_DETAILS_BYTES,
                ..Load::new(HEAVY_TRANSFERS_PER_S * self.node_count as f64)
            });
            simulation.run_for(WARM_UP)?;
        }
        Ok(())
    }
}
