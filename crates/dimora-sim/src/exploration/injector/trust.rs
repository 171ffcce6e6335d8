//! The random faults that concern keys, copies of disks, and all nodes' clocks or logs at once.

use std::time::Duration;

use dimora_types::{DEFAULT_ID_WINDOW, NodeId, convert_to_ms};

use super::Injector;
use crate::{BackupForgery, CrashKind, Fault, Random, Restore, Simulation};

pub fn draw_restore(source: NodeId, random: &mut Random) -> Restore {
    use BackupForgery::{Checkpoint, Cut, History, Tail};
    let forgery = random.choose_value(&[Tail, Tail, Checkpoint, Checkpoint, History, Cut]);
    Restore {
        source,
        forgery: random.draw_bool(0.7).then_some(forgery),
        is_snapshot: random.draw_bool(0.4),
        is_in_place: random.draw_bool(0.3),
    }
}

impl Injector {
    pub(super) fn restore_backup(&mut self, simulation: &mut Simulation, downtime: Duration) {
        let node = self.random.choose_value(&self.unreliable_nodes);
        let restore = draw_restore(self.random.choose_value(&self.nodes), &mut self.random);
        simulation.restore_node(node, restore);
        simulation.restart_node(node, CrashKind::Kill, downtime);
    }

    /// Takes the next step in replacing the key of one of the f nodes. A hostile one keeps its old key.
    pub(super) fn advance_key_change(&mut self, simulation: &mut Simulation) {
        let node = *(self
            .hostile_nodes
            .iter()
            .chain(&self.unreliable_nodes)
            .next())
        .expect("f is at least 1");
        if simulation.has_queued_command() {
            return;
        }
        let history = simulation.history();
        if !history.cluster().committee().has_retiring_key(node) {
            return simulation.submit_key_change(node);
        }
        let view = history.last_key_change().map(|it| it.last_view);
        if view < Some(simulation.get_view()) {
            simulation.submit_revocation(node);
        } else {
            simulation.resign_primary(simulation.get_master_primary());
        }
    }

    /// Steps all clocks by one amount, as a bad time source does. They return one by one.
    pub(super) fn step_all_clocks(&mut self, simulation: &mut Simulation, duration: Duration) {
        // Overlapping errors would add up, also to a step that is too small to be undone.
        if simulation.now() < self.clock_error_end {
            return;
        }
        self.clock_error_end = simulation.now() + duration + Duration::from_secs(1);
        let window_ms = convert_to_ms(DEFAULT_ID_WINDOW) as i64;
        let step_ms = self.random.choose_value(&[
            30_000,
            8 * 3_600_000,
            -8 * 3_600_000,
            window_ms + 60_000,
            window_ms + 60_000,
            4 * window_ms,
        ]);
        for &node in &self.nodes {
            let end = simulation.now() + duration + self.random.draw_duration(0..=300);
            let id = simulation.start_fault(Fault::ClockStep { node, step_ms });
            self.expiries.push((end, id));
        }
    }

    /// Flips a bit in the log of each node of `group` whose blocks one fixed reliable node holds too, and
    /// whose certified batches some reliable node does.
    pub(super) fn flip_log_bits(&mut self, simulation: &mut Simulation, group: Vec<NodeId>) {
        let is_reliable = |node: &&NodeId| {
            !self.hostile_nodes.contains(node) && !self.unreliable_nodes.contains(node)
        };
        let reliable_nodes: Vec<_> = self.nodes.iter().filter(is_reliable).copied().collect();
        let keeper = *reliable_nodes.last().expect("2f+1 nodes are reliable");
        for node in group.into_iter().filter(|node| *node != keeper) {
            if simulation.get_durable_height(node) <= simulation.get_durable_height(keeper)
                && !simulation.holds_last_copy(node, &reliable_nodes)
            {
                simulation.flip_log_bit(node);
                simulation.restart_node(node, CrashKind::Kill, self.random.draw_duration(0..=500));
            }
        }
    }
}
