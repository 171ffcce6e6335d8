//! The lasting effects of events. They are derived from the set of active events, so events may
//! overlap in any way, and a restarted node gets the faults that are still in force.

use anyhow::Result;
use dimora_consensus::Config;
use dimora_sim::adversary::coalition::{Attack, CoalitionSpec};
use dimora_sim::adversary::{BehaviorSpec, Targets};
use dimora_types::{BankId, NodeId};

use super::LocalCluster;
use crate::fault_log::Fault;
use crate::network::Partition;
use crate::node::NodeFaults;
use crate::runner::ClusterUnderTest;
use crate::scenario::{Action, Interval, Quantity};

/// A node with a slow CPU runs for a share of each period, and is stopped for the rest.
const DUTY_CYCLE_US: u64 = 20_000;
/// More than a node can encode, so that the rate is limited by its CPU or its link.
const FLOOD_MESSAGES_PER_S: u64 = 20_000;

pub(super) struct ActiveEvent {
    pub action: Action,
    pub nodes: Vec<usize>,
    /// The resolved `to` of a `withhold`.
    pub targets: Vec<usize>,
    pub partition: Option<Partition>,
}

impl ActiveEvent {
    fn build_behavior(&self, all_ranks: Interval) -> Option<BehaviorSpec> {
        let convert_ms = |value: Quantity| value.0.round() as u64;
        let build_targets = |payers: Option<Interval>, payees: Option<Interval>| {
            let list_banks = |ranks: Option<Interval>| {
                ranks
                    .iter()
                    .flat_map(|it| it.to_range())
                    .map(BankId)
                    .collect()
            };
            let payers = payers.or(payees.is_none().then_some(all_ranks));
            Targets {
                payers: list_banks(payers),
                payees: list_banks(payees),
            }
        };
        Some(match self.action {
            Action::Throttle { ratio } => BehaviorSpec::Throttle { ratio: ratio.0 },
            Action::Delay { delay_ms } => BehaviorSpec::Delay {
                delay_ms: convert_ms(delay_ms),
            },
            Action::Censor {
                payers,
                payees,
                delay_ms,
            } => BehaviorSpec::Censor {
                targets: build_targets(payers, payees),
                delay_ms: delay_ms.map(convert_ms),
            },
            Action::CensorEntry {
                payers,
                payees,
                delay_ms,
            } => BehaviorSpec::CensorEntry {
                targets: build_targets(payers, payees),
                delay_ms: delay_ms.map(convert_ms),
            },
            Action::Stall {
                stall_ms,
                period_ms,
            } => BehaviorSpec::Stall {
                stall_ms,
                period_ms: period_ms.get(),
            },
            Action::Starve { served_count } => BehaviorSpec::Starve { served_count },
            Action::Unvotable {} => BehaviorSpec::Unvotable,
            Action::Accuse {} => BehaviorSpec::Accuse,
            Action::FavorBackups {} => BehaviorSpec::FavorBackups,
            Action::Withhold { .. } => BehaviorSpec::Withhold {
                to: self.targets.iter().map(|it| NodeId(*it as u8)).collect(),
            },
            Action::Equivocate {} => BehaviorSpec::Equivocate,
            Action::Forge {} => BehaviorSpec::Forge,
            Action::Flood {} => BehaviorSpec::Flood {
                messages_per_s: FLOOD_MESSAGES_PER_S,
            },
            _ => return None,
        })
    }
}

impl LocalCluster {
    pub(super) fn list_actions(&self, node: usize) -> impl Iterator<Item = &Action> {
        self.active_events
            .values()
            .filter(move |it| it.nodes.contains(&node))
            .map(|it| &it.action)
    }

    pub(super) fn is_hostile(&self, node: usize) -> bool {
        self.list_actions(node).any(Action::is_hostile)
    }

    fn is_paused(&self, node: usize) -> bool {
        self.list_actions(node)
            .any(|action| matches!(action, Action::Pause {}))
    }

    pub(super) fn has_full_disk(&self, node: usize) -> bool {
        self.list_actions(node)
            .any(|action| matches!(action, Action::DiskFull {}))
    }

    /// Returns the nodes that can vote as far as their own state goes.
    fn list_live_nodes(&self) -> Vec<usize> {
        let is_live = |node: &usize| {
            self.nodes[*node].is_running() && !self.is_paused(*node) && !self.has_full_disk(*node)
        };
        self.list_nodes().filter(is_live).collect()
    }

    /// Returns the correct nodes that reach a quorum, and so have to keep up with the ledger.
    pub(super) fn list_healthy_nodes(&self) -> Vec<usize> {
        let (live_nodes, reachability) = (self.list_live_nodes(), self.get_reachability());
        let has_quorum =
            |node| reachability.count_neighbors(node, &live_nodes) >= self.scenario.quorum();
        live_nodes
            .iter()
            .copied()
            .filter(|node| !self.is_hostile(*node) && has_quorum(*node))
            .collect()
    }

    /// Gives each member every member's key, and that of the quietest bank.
    fn build_coalition(&self, attack: Attack, nodes: &[usize]) -> Result<BehaviorSpec> {
        let read_key =
            |node: &usize| Ok((NodeId(*node as u8), self.deployment.read_node_key(*node)?));
        let members = nodes.iter().map(read_key).collect::<Result<Vec<_>>>()?;
        let bank = BankId(*self.scenario.banks.all_ranks().to_range().end());
        let bank_key = self.deployment.read_bank_key(bank)?;
        let (strategy, config) = (attack.build_strategy(), Config::default());
        let spec = CoalitionSpec::new(strategy, members, (bank, bank_key), &config);
        Ok(BehaviorSpec::Coalition(spec))
    }

    fn build_node_faults(&self, node: usize) -> Result<NodeFaults> {
        let mut faults = NodeFaults::default();
        faults.disk.sync_delay_us = self.sum_sync_delays_us(node);
        for (id, event) in self
            .active_events
            .iter()
            .filter(|(_, it)| it.nodes.contains(&node))
        {
            match event.action {
                Action::DiskFull {} => faults.disk.is_full = true,
                Action::ClockStep { step_s } => faults.clock_offset_ms += (step_s * 1000.0) as i64,
                _ => {}
            }
            let behavior = match event.action.get_attack() {
                Some(attack) => Some(self.build_coalition(attack, &event.nodes)?),
                None => event.build_behavior(self.scenario.banks.all_ranks()),
            };
            if let Some(behavior) = behavior {
                faults
                    .behaviors
                    .insert(*id, serde_json::to_string(&behavior)?);
            }
        }
        let colluders = self
            .list_nodes()
            .filter(|other| self.is_hostile(node) && self.is_hostile(*other));
        faults.colluders = colluders.map(|other| NodeId(other as u8)).collect();
        Ok(faults)
    }

    pub(super) fn apply_active_events(&mut self) -> Result<()> {
        for node in self.list_nodes() {
            let faults = self.build_node_faults(node)?;
            self.nodes[node].set_faults(faults);
        }
        if let Some(shaper) = &self.shaper {
            shaper.topology.set_reachability(&self.get_reachability());
        }
        self.apply_suspensions();
        self.update_fault_log();
        Ok(())
    }

    pub(super) fn apply_suspensions(&mut self) {
        let phase = (self.get_elapsed_us() % DUTY_CYCLE_US) as f64 / DUTY_CYCLE_US as f64;
        for node in self.list_nodes() {
            let is_throttled =
                |action: &Action| matches!(action, Action::SlowCpu { ratio } if phase >= ratio.0);
            let is_suspended = self.is_paused(node) || self.list_actions(node).any(is_throttled);
            self.nodes[node].set_suspended(is_suspended);
        }
    }

    pub(super) fn update_fault_log(&mut self) {
        if self.clock.is_none() {
            return;
        }
        let (now_us, quorum) = (self.get_elapsed_us(), self.scenario.quorum());
        let (live_nodes, reachability) = (self.list_live_nodes(), self.get_reachability());
        let all_nodes: Vec<_> = self.list_nodes().collect();
        for node in self.list_nodes() {
            let is_down = !self.nodes[node].has_voted() || self.has_full_disk(node);
            let is_cut_off = reachability.count_neighbors(node, &all_nodes) < self.nodes.len()
                && reachability.count_neighbors(node, &live_nodes) < quorum;
            self.faults.set_fault(node, Fault::Down, is_down, now_us);
            self.faults.set_fault(
                node,
                Fault::Unreachable,
                is_cut_off || self.is_paused(node),
                now_us,
            );
        }
        self.faults.set_outage(
            reachability.get_largest_component_size(&live_nodes) < quorum,
            now_us,
        );
        let mut delays_us: Vec<_> = (live_nodes.iter())
            .map(|node| self.sum_sync_delays_us(*node))
            .collect();
        delays_us.sort_unstable();
        let delay_us = delays_us.get(quorum - 1).copied().unwrap_or_default();
        self.faults.set_sync_delay(delay_us, now_us);
    }

    fn sum_sync_delays_us(&self, node: usize) -> u64 {
        let delays = self.list_actions(node).filter_map(|action| match action {
            Action::SlowDisk { delay_ms } => Some(delay_ms.as_milliseconds()),
            _ => None,
        });
        delays.map(|delay| delay.as_micros() as u64).sum()
    }
}
