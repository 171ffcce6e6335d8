//! Applies the clocks to the master's proposals. A backup's order is never executed, so nothing
//! checks its times.

use std::sync::Arc;

use dimora_types::{ResignationReason, Role, SignedProposal};

use super::Replica;
use crate::api::Now;
use crate::clocks::Clocks;

impl Replica {
    pub(super) fn read_clocks(&self, now: Now) -> Clocks {
        self.peers.read_clocks(&self.committee, now)
    }

    /// Only a view change withdraws a proposal. So the master's primary resigns if it holds one
    /// that is not prepared and that voters no longer admit, as after an outage or an upgrade.
    pub(super) fn resign_if_proposal_is_stale(&mut self) {
        let master = self.master();
        if master.primary() != self.node || self.role != Role::Voting || !self.has_quorum() {
            return;
        }
        let clocks = self.read_clocks(self.now);
        let find_reason = |proposal: &Arc<SignedProposal>| match proposal.time {
            None => Some(ResignationReason::OldRuleVersion),
            Some(time) => {
                (clocks.is_proposed_time_stale(time)).then_some(ResignationReason::StaleTime)
            }
        };
        let prepared_height = master.get_progress().prepared_height;
        let reason = (master.get_proposals_above(prepared_height)).find_map(find_reason);
        if let Some(reason) = reason {
            self.resign_with_reason(reason);
        }
    }

    /// W7: returns true if this node has accepted a master proposal that is not prepared, and that
    /// the other nodes may find stale by the time they have fetched it.
    pub(super) fn holds_expiring_proposal(&self) -> bool {
        let (master, clocks) = (self.master(), self.read_clocks(self.now));
        (master.get_proposals_above(master.get_progress().prepared_height))
            .take_while(|proposal| proposal.height() <= master.accepted_height())
            .any(|proposal| proposal.time.is_some_and(|time| clocks.is_expiring(time)))
    }
}
