//! Ends the views of nodes that the operators have barred from leading the master.
//!
//! The succession does not change, since nodes execute a bar at different times and must agree on
//! each view's primary (R3). A node that has executed it votes to leave such a view as it enters it.

use dimora_types::{InstanceId, NodeId};

use super::Replacement;
use crate::agreement::Agreement;
use crate::environment::Environment;
use crate::outbox::Outbox;

impl Replacement {
    pub fn set_barred_nodes(&mut self, nodes: Vec<NodeId>) {
        self.barred_nodes = nodes;
    }

    /// Only a voting node does this, because one that is far behind may hold a bar that was lifted.
    pub fn leave_barred_view(
        &mut self,
        env: &Environment,
        agreement: &mut Agreement,
        outbox: &mut Outbox,
    ) {
        if !env.is_voting() || !self.barred_nodes.contains(&agreement.master().primary()) {
            return;
        }
        self.resign(env, agreement, outbox);
        let next_view = agreement.get_view().next();
        agreement.vote_for_view(InstanceId::MASTER, next_view.into(), outbox);
    }
}
