//! The one-time effects of an event at its start and at its end.

use anyhow::{Result, ensure};
use dimora_types::View;
use rand::RngExt;

use super::LocalCluster;
use super::disk_events::{copy_directory, corrupt_directory, evict_directory, remove_directory};
use super::faults::ActiveEvent;
use super::process::NodeProcess;
use super::selection::SelectionContext;
use crate::fault_log::Fault;
use crate::network::{Impairment, Partition};
use crate::runner::ClusterUnderTest;
use crate::scenario::{Action, Event, NodeSelection, Selector};

const DATA_DIRECTORY: &str = "data";
const COPY_DIRECTORY: &str = "data-copy";

impl LocalCluster {
    /// Followers are ranked by the state that `action` needs, then by having no other fault, and
    /// then by how late their turn as the master's primary comes.
    fn build_selection_context(&self, action: &Action) -> SelectionContext {
        let committee = self.deployment.cluster.committee();
        let primaries: Vec<_> = match self
            .get_status()
            .filter(|status| status.view == self.views.current)
        {
            Some(status) => status
                .instances
                .iter()
                .map(|it| it.primary.index())
                .collect(),
            None => committee
                .instances()
                .map(|it| committee.get_primary(it, self.views.current.into()).index())
                .collect(),
        };
        let needs_stopped_node = matches!(
            action,
            Action::Restart {}
                | Action::WipeDisk {}
                | Action::RestoreDisk {}
                | Action::CorruptDisk { .. }
        );
        let turns = (0..self.nodes.len() as u64)
            .rev()
            .map(|turn| View(self.views.current.0 + turn));
        let mut followers: Vec<_> = turns
            .map(|view| committee.get_master_primary(view).index())
            .collect();
        followers.retain(|node| !primaries.contains(node) && !self.is_hostile(*node));
        followers.sort_by_key(|node| {
            (
                self.nodes[*node].is_running() == needs_stopped_node,
                self.list_actions(*node).any(is_degradation),
            )
        });
        SelectionContext {
            primaries,
            followers,
            node_regions: self.scenario.get_network().get_node_regions(),
        }
    }

    pub(super) fn fire_event(&mut self, id: usize, event: &Event) -> Result<Vec<usize>> {
        let (action, context) = (
            event.action.clone(),
            self.build_selection_context(&event.action),
        );
        let mut active = ActiveEvent {
            action,
            nodes: context.resolve_nodes(&event.nodes)?,
            targets: Vec::new(),
            partition: None,
        };
        let nodes = &mut active.nodes;
        match &event.action {
            Action::Kill {} => self.kill_nodes(nodes, false)?,
            Action::PowerLoss {} => self.kill_nodes(nodes, true)?,
            Action::Restart {} => {
                let is_any_stopped = nodes.iter().any(|node| !self.nodes[*node].is_running());
                if !is_any_stopped && !event.nodes.0.contains(&Selector::All) {
                    self.kill_nodes(nodes, false)?;
                }
                self.start_nodes(nodes)?;
            }
            Action::DropCache {} => {
                for node in nodes.iter() {
                    evict_directory(&self.deployment.get_node_path(*node, DATA_DIRECTORY))?;
                }
            }
            Action::CopyDisk {}
            | Action::WipeDisk {}
            | Action::RestoreDisk {}
            | Action::CorruptDisk { .. } => {
                nodes
                    .iter()
                    .try_for_each(|node| self.change_disk(*node, &event.action))?;
            }
            Action::Partition { sides, one_way } => {
                let others = NodeSelection(vec![Selector::Others]);
                let sides: Vec<_> = match &sides[..] {
                    [] => vec![&event.nodes, &others],
                    [side] => vec![side, &others],
                    sides => sides.iter().collect(),
                };
                let sides = context.resolve_disjoint(&sides)?;
                *nodes = sides[0].clone();
                active.partition = Some(Partition {
                    sides,
                    is_one_way: *one_way,
                });
            }
            Action::Link {
                to,
                delay_ms,
                mbit_s,
                loss_percent,
            } => {
                let is_wide = |it: &Selector| matches!(it, Selector::All | Selector::Others);
                let impairment = Impairment {
                    sources: nodes,
                    targets: &context.resolve_targets(&event.nodes, to)?,
                    includes_banks: to.0.iter().any(is_wide),
                    delay: delay_ms.as_milliseconds(),
                    mbit_s: mbit_s.map(|it| it.0),
                    loss_ratio: loss_percent.as_ratio(),
                };
                if let Some(shaper) = &mut self.shaper {
                    shaper.topology.add_impairment(id, &impairment);
                }
            }
            Action::Withhold { to } => {
                active.targets = context.resolve_targets(&event.nodes, to)?
            }
            _ => {}
        }
        self.log_hostility(&active, true);
        let nodes = active.nodes.clone();
        self.active_events.insert(id, active);
        self.apply_active_events()?;
        Ok(nodes)
    }

    pub(super) fn revert_event(&mut self, id: usize) -> Result<()> {
        let Some(event) = self.active_events.remove(&id) else {
            return Ok(());
        };
        self.log_hostility(&event, false);
        // The log changes first, so that no receipt can precede the recorded end of an outage.
        self.update_fault_log();
        self.apply_active_events()?;
        if let Some(shaper) = &mut self.shaper {
            shaper.topology.remove_impairment(id);
        }
        match event.action {
            Action::Kill {} | Action::PowerLoss {} => self.start_nodes(&event.nodes),
            // A node stops for good at a failed write, so its operator starts it again.
            Action::DiskFull {} => {
                self.kill_nodes(&event.nodes, false)?;
                self.start_nodes(&event.nodes)
            }
            _ if event.action.is_hostile() => {
                self.discard_invalid_backlogs(&event.nodes);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Resets the links of those of `nodes` from which a peer has received an invalid message.
    fn discard_invalid_backlogs(&mut self, nodes: &[usize]) {
        for &node in nodes {
            let mut statuses = self.nodes.iter().filter_map(NodeProcess::get_status);
            if statuses.any(|status| status.nodes[node].invalid_message_count > 0) {
                self.nodes[node].reset_links();
            }
        }
    }

    fn log_hostility(&mut self, event: &ActiveEvent, is_active: bool) {
        let now_us = self.get_elapsed_us();
        for node in event.nodes.iter().filter(|_| event.action.is_hostile()) {
            let is_active =
                is_active || self.list_actions(*node).any(|other| *other == event.action);
            self.faults.set_fault(
                *node,
                Fault::Hostile(event.action.clone()),
                is_active,
                now_us,
            );
        }
    }

    pub(super) fn kill_nodes(&mut self, nodes: &[usize], is_power_loss: bool) -> Result<()> {
        for node in nodes {
            self.nodes[*node].send_kill(is_power_loss.then(|| self.rng.random()));
        }
        nodes
            .iter()
            .try_for_each(|node| self.nodes[*node].wait_for_exit())?;
        self.update_fault_log();
        Ok(())
    }

    fn start_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        for node in nodes {
            self.nodes[*node].start()?;
            self.update_fault_log();
        }
        Ok(())
    }

    fn change_disk(&mut self, node: usize, action: &Action) -> Result<()> {
        let [data, copy] =
            [DATA_DIRECTORY, COPY_DIRECTORY].map(|name| self.deployment.get_node_path(node, name));
        if matches!(action, Action::CopyDisk {}) {
            self.nodes[node].suspend_and_wait();
            return Ok(copy_directory(&data, &copy)?);
        }
        ensure!(
            !self.nodes[node].is_running(),
            "node {node} is running; stop it with an earlier event"
        );
        match action {
            Action::CorruptDisk { bit_count } => {
                let is_preloaded = self.deployment.preload.is_some();
                corrupt_directory(&data, bit_count.unwrap_or(1), is_preloaded, &mut self.rng)?
            }
            Action::RestoreDisk {} => {
                ensure!(
                    copy.is_dir(),
                    "node {node} has no copy; make one with an earlier \"copy_disk\""
                );
                copy_directory(&copy, &data)?;
            }
            _ => remove_directory(&data)?,
        }
        Ok(())
    }
}

fn is_degradation(action: &Action) -> bool {
    matches!(
        action,
        Action::Pause {} | Action::SlowCpu { .. } | Action::SlowDisk { .. } | Action::DiskFull {}
    )
}
