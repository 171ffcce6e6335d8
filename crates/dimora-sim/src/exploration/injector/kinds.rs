//! The kinds of random fault, and the distribution of each one's parameters.

use std::time::Duration;

use dimora_types::{InstanceId, NodeId};

use super::Injector;
use crate::exploration::hostility::{draw_collusion, draw_hostile_fault};
use crate::{CrashKind, DiskDamage, Fault, LinkConditions, Simulation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Crash,
    CrashAtWrite,
    CrashMany,
    Pause,
    Slowness,
    ClockStep,
    Partition,
    OneWayPartition,
    UnreliableLinks,
    Handover,
    DiskDamage,
    Hostility,
    Restore,
    KeyChange,
    ClockError,
    LogDamage,
}

pub const BENIGN_KINDS: [Kind; 10] = [
    Kind::Crash,
    Kind::CrashAtWrite,
    Kind::CrashMany,
    Kind::Pause,
    Kind::Slowness,
    Kind::ClockStep,
    Kind::Partition,
    Kind::OneWayPartition,
    Kind::UnreliableLinks,
    Kind::Handover,
];

impl Injector {
    pub(super) fn inject_fault(&mut self, simulation: &mut Simulation, kind: Kind) {
        let (node, duration, group) = (
            self.draw_node(simulation),
            self.draw_duration(),
            self.draw_group(),
        );
        let rest: Vec<_> = self
            .nodes
            .iter()
            .copied()
            .filter(|node| !group.contains(node))
            .collect();
        let random = &mut self.random;
        let crash_kind =
            random.choose_value(&[CrashKind::Kill, CrashKind::PowerLoss, CrashKind::PowerLoss]);
        let fault = match kind {
            Kind::Crash => return simulation.restart_node(node, crash_kind, duration),
            Kind::CrashAtWrite => {
                if random.draw_bool(0.25) {
                    simulation.restart_node(node, CrashKind::Kill, duration);
                }
                let limit = random.choose_value(&[4, 16, 64]);
                return simulation.schedule_disk_failure(
                    node,
                    random.draw_range(0..=limit),
                    crash_kind,
                    duration,
                );
            }
            Kind::CrashMany => return self.crash_many_nodes(simulation, group, crash_kind),
            Kind::Handover => return simulation.resign_primary(simulation.get_master_primary()),
            Kind::DiskDamage => return self.damage_disk(simulation, duration),
            Kind::Hostility => {
                let node = random.choose_value(&self.hostile_nodes);
                return self.start_hostile_fault(simulation, node);
            }
            Kind::Restore => return self.restore_backup(simulation, duration),
            Kind::KeyChange => return self.advance_key_change(simulation),
            Kind::ClockError => return self.step_all_clocks(simulation, duration),
            Kind::LogDamage => return self.flip_log_bits(simulation, group),
            Kind::Pause => Fault::Pause { node },
            Kind::Slowness if random.draw_bool(0.5) => Fault::SlowCpu {
                node,
                delay: random.draw_duration(10..=500),
            },
            Kind::Slowness => Fault::SlowDisk {
                node,
                delay: random.draw_duration(10..=2000),
            },
            Kind::ClockStep => {
                let limit_ms = if self.unreliable_nodes.contains(&node) {
                    86_400_000
                } else {
                    3000
                };
                Fault::ClockStep {
                    node,
                    step_ms: random.draw_range(0..=2 * limit_ms) as i64 - limit_ms as i64,
                }
            }
            Kind::Partition if random.draw_bool(0.4) => {
                let others = self
                    .nodes
                    .iter()
                    .copied()
                    .filter(|other| *other != node)
                    .collect();
                Fault::Partition {
                    sides: vec![vec![node], others],
                }
            }
            Kind::Partition => Fault::Partition {
                sides: vec![group, rest],
            },
            Kind::OneWayPartition => self.draw_link_fault(
                node,
                group,
                LinkConditions {
                    is_cut: true,
                    ..Default::default()
                },
            ),
            Kind::UnreliableLinks => {
                let conditions = LinkConditions {
                    delay: Duration::from_millis(random.choose_value(&[0, 0, 100, 600, 3000])),
                    reordering: Duration::from_millis(random.choose_value(&[0, 50, 500, 5000])),
                    loss_probability: random.choose_value(&[0.0, 0.05, 0.3, 0.7]),
                    duplication_probability: random.choose_value(&[0.0, 0.1]),
                    ..Default::default()
                };
                self.draw_link_fault(node, group, conditions)
            }
        };
        self.expiries
            .push((simulation.now() + duration, simulation.start_fault(fault)));
    }

    /// Prefers the primaries.
    fn draw_node(&mut self, simulation: &Simulation) -> NodeId {
        match self.random.draw_index(10) {
            0..=3 => simulation.get_master_primary(),
            4 => simulation.get_primary(InstanceId(1)),
            _ => self.random.choose_value(&self.nodes),
        }
    }

    fn draw_group(&mut self) -> Vec<NodeId> {
        let count = self.random.draw_range(1..=self.nodes.len() as u64) as usize;
        self.random.choose_subset(self.nodes.clone(), count)
    }

    fn draw_duration(&mut self) -> Duration {
        let limit_ms = self.random.choose_value(&[100, 1000, 3000, 6000]);
        self.random.draw_duration(0..=limit_ms)
    }

    fn draw_link_fault(
        &mut self,
        node: NodeId,
        group: Vec<NodeId>,
        conditions: LinkConditions,
    ) -> Fault {
        let (sources, targets) = match self.random.draw_index(4) {
            0 => (vec![node], group),
            1 => (group, vec![node]),
            2 => (group, self.draw_group()),
            _ => (group, self.nodes.clone()),
        };
        Fault::Link {
            sources,
            targets,
            conditions,
        }
    }

    /// Crashes `group` or the whole cluster, at once or each node at one of its next writes.
    fn crash_many_nodes(
        &mut self,
        simulation: &mut Simulation,
        group: Vec<NodeId>,
        kind: CrashKind,
    ) {
        let is_at_write = self.random.draw_bool(0.5);
        for node in if self.random.draw_bool(0.5) {
            self.nodes.clone()
        } else {
            group
        } {
            let downtime = self.random.draw_duration(0..=1000);
            match is_at_write {
                true => simulation.schedule_disk_failure(
                    node,
                    self.random.draw_range(0..=4),
                    kind,
                    downtime,
                ),
                false => simulation.restart_node(node, kind, downtime),
            }
        }
    }

    fn damage_disk(&mut self, simulation: &mut Simulation, downtime: Duration) {
        let node = self.random.choose_value(&self.unreliable_nodes);
        let damage = match self.random.draw_index(6) {
            0 | 1 => return simulation.copy_disk(node),
            2 => DiskDamage::Wipe,
            3 => DiskDamage::Rollback,
            _ => DiskDamage::FlipBits {
                bit_count: self.random.choose_value(&[1, 1, 3, 20]),
            },
        };
        simulation.damage_disk(node, damage);
        simulation.restart_node(node, CrashKind::Kill, downtime);
    }

    /// Half of the hostile faults never stop.
    pub(super) fn start_hostile_fault(&mut self, simulation: &mut Simulation, node: NodeId) {
        if self.hostile_faults.len() >= 4 * self.hostile_nodes.len() {
            return;
        }
        let id = match draw_collusion(&mut self.random) {
            Some(collusion) => simulation.start_collusion(&self.hostile_nodes, collusion),
            None => {
                let fault = draw_hostile_fault(node, simulation.committee(), &mut self.random);
                simulation.start_fault(fault)
            }
        };
        self.hostile_faults.push(id);
        if self.random.draw_bool(0.5) {
            let end = simulation.now() + self.draw_duration();
            self.expiries.push((end, id));
        }
    }
}
