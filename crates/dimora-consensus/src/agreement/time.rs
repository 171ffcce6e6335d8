//! Applies the clocks to the master's proposals. A backup's order is never executed, so nothing
//! checks its times.

use std::sync::Arc;

use dimora_types::{
    InstanceId, InstanceView, ProposalHeight, ResignationReason, Role, SignedProposal,
};

use super::Agreement;
use crate::context::Context;
use crate::peers::Peers;

#[derive(Debug, Default)]
pub struct AcceptedTimes {
    view: InstanceView,
    checked_height: ProposalHeight,
    /// The highest proposal of `view` that was backdated when this node accepted it.
    backdated_height: ProposalHeight,
}

impl Agreement {
    /// Only a view change withdraws a proposal. So the master's primary resigns if it holds one
    /// that voters no longer admit, as after an outage or an upgrade. On f+1 prepares they accept any
    /// time, so hidden votes and one slow node cause no resignation.
    pub fn find_resignation_reason(
        &self,
        peers: &Peers,
        context: &Context,
    ) -> Option<ResignationReason> {
        let master = self.master();
        if master.primary() != context.node || context.role != Role::Voting || !context.has_quorum {
            return None;
        }
        let clocks = peers.read_clocks(context);
        let find_reason = |proposal: &Arc<SignedProposal>| match proposal.time {
            None => Some(ResignationReason::OldRuleVersion),
            Some(time) => {
                (clocks.is_proposed_time_stale(time)).then_some(ResignationReason::StaleTime)
            }
        };
        let height = (master.get_progress().prepared_height).max(master.find_attested_height());
        master.get_proposals_above(height).find_map(find_reason)
    }

    /// Notes which master proposals were backdated when this node accepted them.
    pub(super) fn check_accepted_times(&mut self, peers: &Peers, context: &Context) {
        let master = &self.instances[InstanceId::MASTER.index()];
        let (view, accepted_height) = (master.view(), master.accepted_height());
        let times = &mut self.accepted_times;
        if times.view != view {
            *times = AcceptedTimes {
                view,
                ..AcceptedTimes::default()
            };
        }
        if times.checked_height >= accepted_height {
            return;
        }
        let clocks = peers.read_clocks(context);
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
    pub fn holds_expiring_proposal(&self, peers: &Peers, context: &Context) -> bool {
        let master = self.master();
        (master.get_proposals_above(master.get_progress().prepared_height))
            .take_while(|it| it.height() <= self.accepted_times.backdated_height)
            .filter_map(|proposal| proposal.time)
            .any(|time| peers.read_clocks(context).is_expiring(time))
    }
}
