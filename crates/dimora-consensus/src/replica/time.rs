//! Applies the clocks to the master's proposals. A backup's order is never executed, so nothing
//! checks its times.

use std::sync::Arc;

use dimora_types::{
    Height, InstanceId, InstanceView, ResignationReason, Role, RuleVersion, SignedProposal,
};

use super::Replica;
use crate::api::Now;
use crate::clocks::Clocks;

#[derive(Debug, Default)]
pub struct AcceptedTimes {
    view: InstanceView,
    checked_height: Height,
    /// The highest proposal of `view` that was backdated when this node accepted it.
    backdated_height: Height,
}

impl Replica {
    pub(super) fn read_clocks(&self, now: Now) -> Clocks {
        self.peers.read_clocks(&self.committee, now)
    }

    /// Only a view change withdraws a proposal. So the master's primary resigns if it holds one
    /// that voters no longer admit, as after an outage or an upgrade. On f+1 prepares they accept any
    /// time, so hidden votes and one slow node cause no resignation.
    pub(super) fn resign_if_proposal_is_stale(&mut self) {
        let master = self.master();
        if master.primary() != self.node || self.role != Role::Voting || !self.has_quorum() {
            return;
        }
        let clocks = self.read_clocks(self.now);
        let allowance = self.watchdog.get_excess_latency();
        let find_reason = |proposal: &Arc<SignedProposal>| match proposal.time {
            Some(time) if proposal.rule_version == RuleVersion::CURRENT => (clocks
                .is_proposed_time_stale(time, allowance))
            .then_some(ResignationReason::StaleTime),
            _ => Some(ResignationReason::OldRuleVersion),
        };
        let height = (master.get_progress().prepared_height).max(master.find_vouched_height());
        let reason = master.get_proposals_above(height).find_map(find_reason);
        if let Some(reason) = reason {
            self.resign_with_reason(reason);
        }
    }

    /// Notes which master proposals were backdated when this node accepted them.
    pub(super) fn check_accepted_times(&mut self) {
        let master = &self.instances[InstanceId::MASTER.index()];
        let (view, accepted_height) = (master.view(), master.accepted_height());
        let times = &mut self.proposer.accepted_times;
        if times.view != view {
            *times = AcceptedTimes {
                view,
                ..AcceptedTimes::default()
            };
        }
        if times.checked_height >= accepted_height {
            return;
        }
        let clocks = self.peers.read_clocks(&self.committee, self.now);
        times.backdated_height = (master.get_proposals_above(times.checked_height))
            .take_while(|proposal| proposal.height() <= accepted_height)
            .filter(|proposal| proposal.time.is_some_and(|time| clocks.is_backdated(time)))
            .last()
            .map_or(times.backdated_height, |proposal| proposal.height());
        times.checked_height = accepted_height;
    }

    /// W7: returns true if this node has accepted a master proposal that is not prepared, and that
    /// the other nodes may find stale by the time they have fetched it. One that arrived with a
    /// current time is exempt, since hidden votes and one slow node can delay its certificate (W3).
    pub(crate) fn holds_expiring_proposal(&self) -> bool {
        let master = self.master();
        (master.get_proposals_above(master.get_progress().prepared_height))
            .take_while(|it| it.height() <= self.proposer.accepted_times.backdated_height)
            .filter_map(|proposal| proposal.time)
            .any(|time| self.read_clocks(self.now).is_expiring(time))
    }
}
