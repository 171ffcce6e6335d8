//! Applies the clocks to the master's proposals. A backup's order is never executed, so nothing
//! checks its times.

use dimora_types::{Role, SignedProposal};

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
        let is_stale = |proposal: &SignedProposal| {
            (proposal.time).is_none_or(|time| clocks.is_proposed_time_stale(time))
        };
        let prepared_height = master.get_progress().prepared_height;
        if (master.get_proposals_above(prepared_height)).any(|proposal| is_stale(proposal)) {
            self.resign();
        }
    }
}
