//! The operators' bars on leading the master.

use dimora_consensus::Input;
use dimora_types::{AdminAction, NodeId};

use super::Simulation;

impl Simulation {
    pub fn submit_bar(&mut self, node: NodeId, is_barred: bool) {
        self.has_submitted_bar = true;
        self.submit_action(AdminAction::SetNodeBar { node, is_barred });
    }

    pub(super) fn report_barred_nodes(&mut self, host: usize) {
        if self.has_submitted_bar
            && let Some(process) = &self.hosts[host].process
        {
            let nodes = process.executor.ledger().barred_nodes();
            self.deliver_input(host, Input::BarredNodes(nodes.iter().copied().collect()));
        }
    }
}
