//! Faults with a duration. The conditions of hosts and links are always the sum of the active ones.

use std::time::Duration;

use dimora_consensus::Input;
use dimora_ledger::testing::derive_test_key;
use dimora_types::{BankId, NodeId, Submitter, Timestamp};

use super::host::{Host, HostConditions, Task};
use super::messaging::{CONNECTION_TIMEOUT, PAUSED_CONNECTION_TIMEOUT};
use super::{ActiveFault, Simulation, Step};
use crate::adversary::coalition::{CoalitionSpec, Strategy};
use crate::adversary::{BehaviorId, BehaviorSpec, Collusion};
use crate::fault::{CrashKind, Fault, FaultId};
use crate::network::LinkConditions;

impl Simulation {
    pub fn start_fault(&mut self, fault: Fault) -> FaultId {
        self.last_id += 1;
        let id = FaultId(self.last_id);
        self.print_trace(format_args!("{id:?} starts: {fault:?}"));
        let (mut behaviors, mut twin_host) = (Vec::new(), None);
        match &fault {
            Fault::Hostile {
                node,
                behavior: spec,
            } => behaviors.push(self.start_behavior(*node, spec.clone())),
            Fault::Coalition { members, strategy } => {
                let spec = self.build_coalition_spec(members, strategy.clone());
                behaviors.extend(
                    members
                        .iter()
                        .map(|it| self.start_behavior(*it, spec.clone())),
                );
            }
            Fault::Collusion {
                members,
                signers,
                collusion,
            } => {
                for &node in members {
                    self.mark_faulty(node);
                    let behavior = collusion.build_behavior(signers.clone());
                    behaviors.push((node, self.get_adversary(node).start_custom(behavior)));
                }
            }
            Fault::Twin { node, .. } => twin_host = Some(self.add_twin(*node)),
            _ => {}
        }
        self.faults.insert(
            id,
            ActiveFault {
                fault,
                behaviors,
                twin_host,
            },
        );
        self.update_conditions();
        id
    }

    /// Starts `collusion` on `members`, which share their present keys.
    pub fn start_collusion(&mut self, members: &[NodeId], collusion: Collusion) -> FaultId {
        self.start_fault(Fault::Collusion {
            members: members.to_vec(),
            signers: members.iter().map(|it| self.get_identity(*it)).collect(),
            collusion,
        })
    }

    fn start_behavior(&mut self, node: NodeId, spec: BehaviorSpec) -> (NodeId, BehaviorId) {
        self.mark_faulty(node);
        (node, self.get_adversary(node).start(spec))
    }

    /// The last bank colludes.
    fn build_coalition_spec(&self, members: &[NodeId], strategy: Strategy) -> BehaviorSpec {
        let keys = members.iter().map(|it| (*it, self.get_identity(*it).key));
        let bank = BankId(self.config.bank_count);
        let bank_key = derive_test_key(Submitter::Bank(bank));
        let spec = CoalitionSpec::new(strategy, keys, (bank, bank_key), &self.config.consensus);
        BehaviorSpec::Coalition(spec)
    }

    pub fn stop_fault(&mut self, id: FaultId) {
        let Some(active) = self.faults.remove(&id) else {
            return;
        };
        self.print_trace(format_args!("{id:?} stops"));
        for (node, behavior) in active.behaviors {
            self.get_adversary(node).stop(behavior);
        }
        if let Some(host) = active.twin_host {
            self.crash_host(host, CrashKind::Kill);
        }
        self.update_conditions();
    }

    /// Stops every fault except hostile behaviours and twins, and starts every node that is down.
    pub fn heal_benign_faults(&mut self) {
        let is_benign =
            |active: &ActiveFault| active.behaviors.is_empty() && active.twin_host.is_none();
        let benign = self
            .faults
            .iter()
            .filter(|entry| is_benign(entry.1))
            .map(|entry| *entry.0);
        for id in benign.collect::<Vec<_>>() {
            self.stop_fault(id);
        }
        for node in self.committee.nodes() {
            let host = &mut self.hosts[node.index()];
            if host.planned_crash.take().is_some() && host.disk.has_failed() {
                self.crash_node(node, CrashKind::Kill);
            }
            self.get_disk(node).clear_failure();
            self.start_node(node);
        }
    }

    /// Exempts `node` from all checks, and makes it collude with the other faulty nodes.
    pub fn mark_faulty(&mut self, node: NodeId) {
        self.hosts[node.index()].is_faulty = true;
        let faulty_hosts = self.hosts.iter().filter(|host| host.is_faulty);
        let faulty_nodes: Vec<NodeId> = faulty_hosts.clone().map(|host| host.node).collect();
        faulty_hosts.for_each(|host| host.adversary.set_colluders(faulty_nodes.clone()));
    }

    /// The owner of `node` asks it to hand over its role as the master's primary.
    pub fn resign_primary(&mut self, node: NodeId) {
        self.schedule_task(node.index(), self.now, Task::Input(Input::Resign));
    }

    /// Returns the highest reading that the wall clock of a correct node has had.
    pub(super) fn get_latest_clock(&self) -> Timestamp {
        let correct_hosts = self.hosts.iter().filter(|host| !host.is_faulty);
        correct_hosts
            .map(|host| host.read_clocks(self.now).wall)
            .fold(self.latest_clock, Timestamp::max)
    }

    fn add_twin(&mut self, node: NodeId) -> usize {
        self.mark_faulty(node);
        let twin = Host {
            node,
            is_faulty: true,
            has_lost_data: true,
            ..Host::default()
        };
        twin.disk.restore_image(self.get_disk(node).copy_image());
        self.hosts.push(twin);
        self.schedule_start(self.hosts.len() - 1, Duration::ZERO);
        self.hosts.len() - 1
    }

    fn update_conditions(&mut self) {
        self.latest_clock = self.get_latest_clock();
        let were_silent = self.list_silent_nodes();
        self.network.clear_conditions();
        self.banks.are_offline = false;
        self.hosts
            .iter_mut()
            .for_each(|host| host.conditions = HostConditions::default());
        let faults = std::mem::take(&mut self.faults);
        faults.values().for_each(|active| self.apply_fault(active));
        self.faults = faults;
        for node in self
            .list_silent_nodes()
            .into_iter()
            .filter(|node| !were_silent.contains(node))
        {
            let host = &mut self.hosts[node.index()];
            if host.process.is_some() && host.conditions.is_paused {
                host.appears_alive_until = self.now + PAUSED_CONNECTION_TIMEOUT;
                (self.queue).push(host.appears_alive_until, Step::UpdateConnections);
            } else if host.process.is_some() {
                host.appears_alive_until = self.now + CONNECTION_TIMEOUT;
            }
        }
        (0..self.hosts.len()).for_each(|host| self.resume_tasks(host));
        self.schedule_connection_update();
    }

    /// Returns the nodes that are paused or have a link that is cut.
    fn list_silent_nodes(&self) -> Vec<NodeId> {
        let nodes = self.committee.nodes();
        let is_cut =
            |node, peer| self.network.is_cut(node, peer) || self.network.is_cut(peer, node);
        let is_silent = |node: &NodeId| {
            self.hosts[node.index()].conditions.is_paused
                || nodes.clone().any(|peer| is_cut(*node, peer))
        };
        nodes.clone().filter(is_silent).collect()
    }

    fn apply_fault(&mut self, active: &ActiveFault) {
        let hosts = &mut self.hosts;
        match &active.fault {
            Fault::Pause { node } => hosts[node.index()].conditions.is_paused = true,
            Fault::SlowDisk { node, delay } => hosts[node.index()].conditions.disk_delay += *delay,
            Fault::SlowCpu { node, delay } => hosts[node.index()].conditions.cpu_delay += *delay,
            Fault::SlowDownlink { node, bytes_per_s } => {
                self.network.limit_downlink(*node, *bytes_per_s);
            }
            Fault::ClockStep { node, step_ms } => {
                hosts[node.index()].conditions.clock_offset_ms += step_ms;
            }
            Fault::Link {
                sources,
                targets,
                conditions,
            } => {
                self.add_link_conditions(sources, targets, conditions);
            }
            Fault::Partition { sides } => {
                let cut = LinkConditions {
                    is_cut: true,
                    ..LinkConditions::default()
                };
                for (index, first) in sides.iter().enumerate() {
                    for second in &sides[..index] {
                        self.add_link_conditions(first, second, &cut);
                        self.add_link_conditions(second, first, &cut);
                    }
                }
            }
            Fault::BanksOffline => self.banks.are_offline = true,
            Fault::Twin { node, side } => {
                let other_side = self.committee.nodes().filter(|peer| !side.contains(peer));
                hosts[node.index()].conditions.twin_side = Some(other_side.collect());
                if let Some(twin) = active.twin_host {
                    hosts[twin].conditions.twin_side = Some(side.clone());
                }
            }
            Fault::Hostile { .. } | Fault::Coalition { .. } | Fault::Collusion { .. } => {}
        }
    }

    fn add_link_conditions(
        &mut self,
        sources: &[NodeId],
        targets: &[NodeId],
        added: &LinkConditions,
    ) {
        for source in sources {
            for target in targets.iter().filter(|target| *target != source) {
                self.network.add_conditions(*source, *target, added);
            }
        }
    }

    /// The deferred tasks keep their order, so the timers of a process that resumes usually fire
    /// before it has read its sockets.
    fn resume_tasks(&mut self, host: usize) {
        let is_paused = self.hosts[host].conditions.is_paused;
        if let Some(process) = self.hosts[host].process.as_mut().filter(|_| !is_paused) {
            let tasks = std::mem::take(&mut process.deferred_tasks);
            tasks
                .into_iter()
                .for_each(|task| self.schedule_task(host, self.now, task));
        }
    }
}
