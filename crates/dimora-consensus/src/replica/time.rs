//! Applies the clocks to the master's proposals. A backup's order is never executed, so nothing
//! checks its times.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Digest, Height, InstanceId, InstanceProgress, InstanceView, NodeId, ResignationReason,
    RuleVersion, SignedProposal, Timestamp, Tip,
};

use super::Replica;
use crate::peers::Clocks;

/// A proposal is dated so that it is at most this old after the sync that precedes its sending.
const MAX_DEPARTURE_AGE: Duration = Duration::from_secs(1);

/// The most by which a proposal is dated ahead for that. A node with slower syncs stops voting.
const MAX_SYNC_LEAD: Duration = Duration::from_secs(9);

#[derive(Debug, Default)]
pub struct AcceptedTimes {
    view: InstanceView,
    checked_height: Height,
    /// The highest proposal of `view` that was backdated when this node accepted it.
    backdated_height: Height,
    /// The digest that the primary has first announced for each height above `checked_height`, and when.
    announced: BTreeMap<Height, (Digest, Duration)>,
}

impl AcceptedTimes {
    /// Returns the time since the primary announced `tip`, or 0 if it has not.
    pub(super) fn measure_delay(&self, tip: Tip, uptime: Duration) -> Duration {
        (self.announced.get(&tip.height))
            .filter(|(digest, _)| *digest == tip.digest)
            .map_or(Duration::ZERO, |(_, announced_at)| uptime - *announced_at)
    }
}

impl Replica {
    /// Returns the time for this node's next proposal. It does not fall when the disk becomes faster.
    pub(super) fn date_proposal(&mut self, id: InstanceId) -> Option<Timestamp> {
        let time = self.peers.read_clocks(&self.env).choose_proposal_time()?;
        if !id.is_master() {
            return Some(time);
        }
        let lead = (self.committer.get_lasting_duration()).saturating_sub(MAX_DEPARTURE_AGE);
        let dated_at = &mut self.proposer.dated_at;
        *dated_at = (self.env.uptime() + lead.min(MAX_SYNC_LEAD)).max(*dated_at);
        Some(time.saturating_add(*dated_at - self.env.uptime()))
    }

    /// Only a view change withdraws a proposal. So the master's primary resigns if it holds one
    /// that voters no longer admit, as after an outage or an upgrade. On f+1 prepares they accept any
    /// time, so hidden votes and one slow node cause no resignation.
    pub(super) fn resign_if_proposal_is_stale(&mut self) {
        let master = self.master();
        if master.primary() != self.env.node || !self.env.is_voting() || !self.env.has_quorum {
            return;
        }
        let clocks = self.peers.read_clocks(&self.env);
        let lead = self.proposer.dated_at.saturating_sub(self.env.uptime());
        let find_reason = |proposal: &Arc<SignedProposal>| match proposal.time {
            Some(time) if proposal.rule_version == RuleVersion::CURRENT => (clocks
                .is_proposed_time_stale(time, self.compute_prepare_allowance(&clocks, time), lead))
            .then_some(ResignationReason::StaleTime),
            _ => Some(ResignationReason::OldRuleVersion),
        };
        let height = (master.get_progress().prepared_height).max(master.find_vouched_height());
        let reason = master.get_proposals_above(height).find_map(find_reason);
        if let Some(reason) = reason {
            self.resign_with_reason(reason);
        }
    }

    /// Returns the further time that f+1 prepares of this node's proposal with `time` may take. A voter
    /// that has restarted since `time` has lost the announcement and its excess latency, and allows none.
    fn compute_prepare_allowance(&self, clocks: &Clocks, time: Timestamp) -> Duration {
        let age = clocks
            .choose_proposal_time()
            .unwrap_or(time)
            .duration_since(time);
        let peer_count = (self.peers.get_responsive(self.env.uptime()))
            .filter(|(_, progress)| Duration::from_millis(progress.uptime_ms) >= age)
            .count();
        // This node supplies one of the f+1 prepares.
        if peer_count < self.env.committee.max_faulty() {
            return Duration::ZERO;
        }
        // The excess covers two syncs of a voter, and the proposal has waited for one of this node.
        self.watchdog.get_excess_latency() * 3 / 2
    }

    /// A proposal leaves only after a sync, but its digest is announced at once. That proves when the
    /// time and the cut were chosen, so a sync that is unexpectedly slow does not outdate them.
    pub(super) fn record_announced_tip(&mut self, from: NodeId, progress: &InstanceProgress) {
        let master = &self.instances[InstanceId::MASTER.index()];
        let times = &mut self.proposer.accepted_times;
        let heights =
            times.checked_height + 1..=times.checked_height + self.env.config.proposal_window;
        if from == master.primary()
            && progress.view == times.view
            && let Some(height) = progress.proposed_height.filter(|it| heights.contains(it))
        {
            let entry = times.announced.entry(height);
            entry.or_insert((progress.proposed_digest, self.env.uptime()));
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
        let clocks = self.peers.read_clocks(&self.env);
        times.backdated_height = (master.get_proposals_above(times.checked_height))
            .take_while(|proposal| proposal.height() <= accepted_height)
            .filter(|proposal| proposal.time.is_some_and(|time| clocks.is_backdated(time)))
            .last()
            .map_or(times.backdated_height, |proposal| proposal.height());
        times.checked_height = accepted_height;
        times
            .announced
            .retain(|height, _| *height > accepted_height);
    }

    /// W7: returns true if this node has accepted a master proposal that is not prepared, and that
    /// the other nodes may find stale or refuse when they fetch it. One that arrived with a
    /// current time is exempt, since hidden votes and one slow node can delay its certificate (W3).
    pub(crate) fn holds_expiring_proposal(&self) -> bool {
        let master = self.master();
        (master.get_proposals_above(master.get_progress().prepared_height))
            .take_while(|it| it.height() <= self.proposer.accepted_times.backdated_height)
            .filter_map(|proposal| proposal.time)
            .any(|time| self.peers.read_clocks(&self.env).is_expiring(time))
            || self.holds_retiring_proposal()
    }

    /// Returns true if the master's next proposal to be prepared is signed with a replaced key. A node
    /// that had executed the replacement first has refused it.
    pub(crate) fn holds_retiring_proposal(&self) -> bool {
        let master = self.master();
        let mut proposals = master.get_proposals_above(master.get_progress().prepared_height);
        (proposals.next()).is_some_and(|it| it.is_under_retiring_key(&self.env.committee))
    }
}
