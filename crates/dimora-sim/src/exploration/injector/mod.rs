//! Injects random faults.
//!
//! Crashes, pauses and network faults hit any number of nodes. What the promises count as one of
//! the f faults (hostility, loss of synced data, a clock that is far off) hits a fixed set of at
//! most f nodes. Each seed enables a random subset of the kinds, because a kind that is always
//! present can mask what another would expose.

mod kinds;
mod trust;

use std::time::Duration;

use dimora_consensus::Event;
use dimora_types::{DEFAULT_ID_WINDOW, NodeId, View};

use self::kinds::{BENIGN_KINDS, Kind};
pub use self::trust::draw_restore;
use super::hostility::draw_coalition_strategy;
use crate::{Fault, FaultId, Random, Simulation, Violation};

/// The share of the seeds with hostile nodes in which those start as one coalition.
const COALITION_PROBABILITY: f64 = 0.35;

pub struct Injector {
    random: Random,
    nodes: Vec<NodeId>,
    kinds: Vec<Kind>,
    hostile_nodes: Vec<NodeId>,
    /// The nodes whose disks and clocks may fail badly.
    unreliable_nodes: Vec<NodeId>,
    faults_per_s: f64,
    /// The end of each active fault.
    expiries: Vec<(Duration, FaultId)>,
    hostile_faults: Vec<FaultId>,
    /// The time from which all clocks may step again.
    clock_error_end: Duration,
}

impl Injector {
    pub fn new(simulation: &Simulation, mut random: Random) -> Self {
        let committee = simulation.committee();
        let (nodes, max_faulty) = (
            committee.nodes().collect::<Vec<_>>(),
            committee.max_faulty(),
        );
        // In half of the seeds the faulty nodes are the first primaries.
        let mut hostile_nodes = match random.draw_bool(0.5) {
            true => (0..max_faulty as u64)
                .map(|view| committee.get_master_primary(View(view)))
                .collect(),
            false => random.choose_subset(committee.nodes(), max_faulty),
        };
        let mixed_count = random.draw_index(max_faulty + 1);
        let hostile_count = random.choose_value(&[0, max_faulty, mixed_count]);
        let unreliable_nodes = hostile_nodes.split_off(hostile_count);
        let kind_count = random.draw_range(1..=6) as usize;
        let mut kinds = random.choose_subset(BENIGN_KINDS, kind_count);
        if !hostile_nodes.is_empty() {
            kinds.extend(vec![Kind::Hostility; hostile_nodes.len().min(2)]);
        }
        if !unreliable_nodes.is_empty() && random.draw_bool(0.6) {
            kinds.push(Kind::DiskDamage);
        }
        if !unreliable_nodes.is_empty() && random.draw_bool(0.2) {
            kinds.push(Kind::Restore);
        }
        if random.draw_bool(0.08) {
            kinds.extend([Kind::KeyChange; 2]);
        }
        // An error that lasts a whole id window is permanent.
        if simulation.cluster().id_window() == DEFAULT_ID_WINDOW && random.draw_bool(0.2) {
            kinds.push(Kind::ClockError);
        }
        if random.draw_bool(0.06) {
            kinds.push(Kind::LogDamage);
        }
        let faults_per_s = random.choose_value(&[0.7, 1.5, 3.0, 6.0]);
        let (expiries, hostile_faults) = Default::default();
        Self {
            random,
            nodes,
            kinds,
            hostile_nodes,
            unreliable_nodes,
            faults_per_s,
            expiries,
            hostile_faults,
            clock_error_end: Duration::ZERO,
        }
    }

    pub fn inject_faults(
        &mut self,
        simulation: &mut Simulation,
        duration: Duration,
    ) -> Result<(), Violation> {
        simulation.run_for(self.random.draw_duration(0..=1500))?;
        if !self.hostile_nodes.is_empty() && self.random.draw_bool(COALITION_PROBABILITY) {
            let (members, strategy) = (
                self.hostile_nodes.clone(),
                draw_coalition_strategy(&mut self.random),
            );
            let id = simulation.start_fault(Fault::Coalition { members, strategy });
            self.hostile_faults.push(id);
        } else {
            for node in self.hostile_nodes.clone() {
                self.start_hostile_fault(simulation, node);
            }
        }
        let end = simulation.now() + duration;
        while simulation.now() < end {
            self.wait_for_next_fault(simulation)?;
            let kind = self.random.choose_value(&self.kinds);
            self.inject_fault(simulation, kind);
        }
        simulation.run_for(self.random.draw_duration(0..=1000))
    }

    pub fn steps_all_clocks(&self) -> bool {
        self.kinds.contains(&Kind::ClockError)
    }

    pub fn damages_logs(&self) -> bool {
        self.kinds.contains(&Kind::LogDamage)
    }

    pub fn stop_hostile_faults(&mut self, simulation: &mut Simulation) {
        self.hostile_faults
            .drain(..)
            .for_each(|id| simulation.stop_fault(id));
    }

    /// Half of the waits end early when a view or a role changes, so that faults pile up inside
    /// view changes and recoveries.
    fn wait_for_next_fault(&mut self, simulation: &mut Simulation) -> Result<(), Violation> {
        let interval = self.random.draw_interval(self.faults_per_s);
        let is_interruptible = self.random.draw_bool(0.5);
        let (end, event_count) = (
            simulation.now() + interval,
            simulation.record().events.len(),
        );
        let is_interrupted = |simulation: &Simulation| {
            is_interruptible
                && simulation.record().events[event_count..]
                    .iter()
                    .any(|(.., event)| {
                        matches!(
                            event,
                            Event::ReplacementVoted { .. }
                                | Event::ViewEntered { .. }
                                | Event::RoleChanged(_)
                        )
                    })
        };
        while simulation.now() < end && !is_interrupted(simulation) {
            let next_expiry = self
                .expiries
                .iter()
                .map(|expiry| expiry.0)
                .fold(end, Duration::min);
            simulation.run_until(next_expiry.saturating_sub(simulation.now()), is_interrupted)?;
            let now = simulation.now();
            for (_, id) in self.expiries.extract_if(.., |expiry| expiry.0 <= now) {
                simulation.stop_fault(id);
            }
        }
        simulation.run_for(self.random.draw_duration(0..=100))
    }
}
