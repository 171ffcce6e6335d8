//! Finds the master's proposals that voters refuse, or soon will: for their time, their rule version or
//! their key. A backup's order is never executed, so nothing checks its times.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    InstanceProgress, NodeId, ResignationReason, RuleVersion, SignedProposal, Timestamp,
};

use super::Agreement;
use crate::environment::Environment;
use crate::peers::{Clocks, Peers};

/// By how much the quorum's latency exceeds what the fixed limits assume.
#[derive(Clone, Copy, Debug)]
pub struct ExcessLatency {
    /// The greatest since the certificate of the oldest uncommitted batch.
    pub worst: Duration,
    pub current: Duration,
}

impl Agreement {
    /// A proposal leaves only after a sync, but its digest is announced at once. That proves when the
    /// time and the cut were chosen, so a sync that is unexpectedly slow does not outdate them.
    pub fn record_announced_tip(
        &mut self,
        env: &Environment,
        from: NodeId,
        progress: &InstanceProgress,
    ) {
        if from == self.master().primary() {
            self.accepted_times.record_announcement(env, progress);
        }
    }

    /// As the master's primary, returns why voters no longer admit one of this node's proposals, as after
    /// an outage or an upgrade. A proposal with f+1 prepares is exempt, because voters then accept any
    /// time. So hidden votes and one slow node cause no resignation.
    pub fn find_stale_proposal(
        &self,
        env: &Environment,
        excess_latency: ExcessLatency,
        peers: &Peers,
    ) -> Option<ResignationReason> {
        let clocks = peers.read_clocks(env);
        let lead = self.proposer.get_time_lead(env.uptime());
        let find_reason = |proposal: &Arc<SignedProposal>| {
            let is_current = proposal.rule_version == RuleVersion::CURRENT;
            let Some(time) = proposal.time.filter(|_| is_current) else {
                return Some(ResignationReason::OldRuleVersion);
            };
            let allowance = compute_prepare_allowance(env, time, &clocks, excess_latency, peers);
            clocks
                .is_proposed_time_stale(time, allowance, lead)
                .then_some(ResignationReason::StaleTime)
        };
        let master = self.master();
        let height = (master.get_progress().prepared_height).max(master.find_vouched_height());
        master.get_proposals_above(height).find_map(find_reason)
    }

    /// W7: returns true if this node has accepted a master proposal that is not prepared, and that
    /// the other nodes may find stale or refuse when they fetch it. One that arrived with a
    /// current time is exempt, since hidden votes and one slow node can delay its certificate (W3).
    pub fn holds_expiring_proposal(&self, env: &Environment, peers: &Peers) -> bool {
        self.list_unprepared_proposals()
            .take_while(|proposal| proposal.height() <= self.accepted_times.backdated_height())
            .filter_map(|proposal| proposal.time)
            .any(|time| peers.read_clocks(env).is_expiring(time))
            || self.holds_retiring_proposal(env)
    }

    /// Returns true if the master's next proposal to be prepared is signed with a replaced key. A node
    /// that had executed the replacement first has refused it.
    pub fn holds_retiring_proposal(&self, env: &Environment) -> bool {
        let next_proposal = self.list_unprepared_proposals().next();
        next_proposal.is_some_and(|proposal| proposal.is_under_retiring_key(&env.committee))
    }

    fn list_unprepared_proposals(&self) -> impl Iterator<Item = &Arc<SignedProposal>> {
        let master = self.master();
        master.get_proposals_above(master.get_progress().prepared_height)
    }
}

/// Returns the further time that f+1 prepares of this node's proposal with `time` may take. A voter
/// that has restarted since `time` has lost the announcement and its excess latency, and allows none.
fn compute_prepare_allowance(
    env: &Environment,
    time: Timestamp,
    clocks: &Clocks,
    excess_latency: ExcessLatency,
    peers: &Peers,
) -> Duration {
    let current_time = clocks.choose_proposal_time().unwrap_or(time);
    let age = current_time.duration_since(time);
    let (running_peers, restarted_peers): (Vec<_>, Vec<_>) = (peers.get_responsive(env.uptime()))
        .partition(|(_, progress)| Duration::from_millis(progress.uptime_ms) >= age);
    let max_faulty = env.committee.max_faulty();
    // This node supplies one of the f+1 prepares.
    if running_peers.len() < max_faulty {
        return Duration::ZERO;
    }
    // Beside f+1 restarts, the running peers that remain may never prepare. The restarted ones know only the
    // current latency, and replace this node once it has taken longer than that explains.
    let excess = match restarted_peers.len() > max_faulty {
        true => excess_latency.current.min(excess_latency.worst),
        false => excess_latency.worst,
    };
    // The excess covers two syncs of a voter, and the proposal has waited for one of this node.
    excess * 3 / 2
}
