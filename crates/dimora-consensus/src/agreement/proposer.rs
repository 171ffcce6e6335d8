//! This node as a primary: when it proposes, which cut, and with which time.

use std::time::Duration;

use dimora_types::{Cut, Height, InstanceId, PeerMessage, Proposal, RuleVersion, Timestamp};

use super::instance::Instance;
use crate::api::{CutContext, CutPolicy, Recipient};
use crate::environment::Environment;
use crate::lanes::Lanes;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// A proposal is dated so that it is at most this old after the sync that precedes its sending.
const MAX_DEPARTURE_AGE: Duration = Duration::from_secs(1);

/// The most by which a proposal is dated ahead for that. A node with slower syncs stops voting.
const MAX_SYNC_LEAD: Duration = Duration::from_secs(9);

/// An opening gets one cut per this many batches in the lane with the largest backlog.
const MIN_BATCH_COUNT_PER_CUT: Height = 8;

/// What the other components contribute to the timing of a proposal.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProposalPacing {
    /// Unchecked vote vectors may certify a batch, so they count as something to propose.
    pub has_unchecked_vote_vectors: bool,
    /// The least time between two master proposals, if that exceeds the configured interval (W1).
    pub master_interval: Duration,
    /// How long a proposal will wait for its group commit.
    pub sync_duration: Duration,
}

pub struct Proposer {
    policy: Option<Box<dyn CutPolicy>>,
    /// When this node last proposed in each instance, or found nothing to propose.
    proposed_at: Vec<Option<Duration>>,
    /// The uptime at which the clock reaches the time of this node's last master proposal.
    dated_at: Duration,
}

impl Proposer {
    pub fn new(instance_count: usize, policy: Option<Box<dyn CutPolicy>>) -> Self {
        Self {
            policy,
            proposed_at: vec![None; instance_count],
            dated_at: Duration::ZERO,
        }
    }

    /// Returns by how much this node's last master proposal is still ahead of its clock.
    pub fn get_time_lead(&self, uptime: Duration) -> Duration {
        self.dated_at.saturating_sub(uptime)
    }

    pub fn get_deadline(
        &self,
        env: &Environment,
        instance: &Instance,
        pacing: ProposalPacing,
        lanes: &Lanes,
    ) -> Option<Duration> {
        if !env.is_voting() || instance.primary() != env.node {
            return None;
        }
        let (parent, cut) = instance.get_proposal_parent()?;
        let mut pairs = lanes.iter().zip(&cut.0);
        let has_work = pairs.any(|(lane, tip)| lane.certified().height > tip.height)
            || pacing.has_unchecked_vote_vectors
            || instance.get_required_heights(parent.height).is_some()
            || env.are_heartbeats_requested;
        let interval = get_interval(env, instance.id(), pacing);
        let proposed_at = self.proposed_at[instance.id().index()];
        has_work.then(|| proposed_at.map_or(Duration::ZERO, |at| at + interval))
    }

    /// Does nothing before the instance's deadline.
    pub fn propose_cut(
        &mut self,
        env: &Environment,
        instance: &mut Instance,
        pacing: ProposalPacing,
        lanes: &Lanes,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let deadline = self.get_deadline(env, instance, pacing, lanes);
        if deadline.is_none_or(|deadline| deadline > env.uptime()) {
            return;
        }
        self.proposed_at[instance.id().index()] = Some(env.uptime());
        let Some(time) = self.choose_time(env, instance.id(), pacing.sync_duration, peers) else {
            return;
        };
        for cut in self.choose_cuts(env, instance, lanes).into_iter().flatten() {
            let Some((parent, _)) = instance.get_proposal_parent() else {
                return;
            };
            let proposal = env.sign(Proposal {
                rule_version: RuleVersion::CURRENT,
                instance: instance.id(),
                view: instance.view(),
                parent,
                cut,
                time: Some(time),
            });
            instance.insert_own_proposal(proposal.clone());
            outbox.send_after_commit(Recipient::All, PeerMessage::Proposal(proposal));
        }
    }

    /// A master proposal that will wait for a slow disk is dated ahead. Its time does not fall when
    /// the disk becomes faster.
    fn choose_time(
        &mut self,
        env: &Environment,
        id: InstanceId,
        sync_duration: Duration,
        peers: &Peers,
    ) -> Option<Timestamp> {
        let time = peers.read_clocks(env).choose_proposal_time()?;
        if !id.is_master() {
            return Some(time);
        }
        let lead = sync_duration
            .saturating_sub(MAX_DEPARTURE_AGE)
            .min(MAX_SYNC_LEAD);
        self.dated_at = self.dated_at.max(env.uptime() + lead);
        Some(time.saturating_add(self.get_time_lead(env.uptime())))
    }

    /// Returns the cuts to propose now. Only the master's opening has several.
    fn choose_cuts(
        &mut self,
        env: &Environment,
        instance: &Instance,
        lanes: &Lanes,
    ) -> Option<Vec<Cut>> {
        let (parent, parent_cut) = instance.get_proposal_parent()?;
        let required_heights = instance.get_required_heights(parent.height);
        let mut heights = lanes.get_certified_heights();
        if let Some(policy) = &mut self.policy {
            let context = CutContext {
                instance: instance.id(),
                view: instance.view(),
                parent: parent_cut,
                required_heights: required_heights.as_deref(),
                get_batch: &|lane, height| lanes.get(lane.index())?.store().get(height).cloned(),
                now: env.now,
            };
            policy.limit_heights(&context, &mut heights);
        }
        let cut = extend_cut(parent_cut, &heights, lanes);
        let max_cut_count = match required_heights.is_some() && instance.id().is_master() {
            true => instance.count_opening_slots(parent.height),
            false => 1,
        };
        let is_useful = match required_heights {
            // After a restart the primary may first have to learn the certificates again.
            Some(required_heights) => can_cover(parent_cut, &required_heights, lanes),
            // A recovery waits for a number of proposals, which then need not wait for the lanes.
            None => cut != *parent_cut || env.are_heartbeats_requested,
        };
        is_useful.then(|| split_cut(parent_cut, cut, max_cut_count, lanes))
    }
}

/// Returns the time between two proposals of instance `id`.
fn get_interval(env: &Environment, id: InstanceId, pacing: ProposalPacing) -> Duration {
    let mut interval = env.config.proposal_interval;
    if !env.are_heartbeats_requested {
        interval = interval.max(env.config.steady_proposal_interval);
    }
    if id.is_master() {
        interval = interval.max(pacing.master_interval);
    }
    interval
}

/// Moves each lane of `parent` up to its certified tip at `heights`. No lane moves backwards.
fn extend_cut(parent: &Cut, heights: &[Height], lanes: &Lanes) -> Cut {
    let tips = parent.0.iter().enumerate().map(|(index, parent_tip)| {
        let tip = lanes[index].find_certified_tip(heights[index]);
        tip.filter(|tip| tip.height > parent_tip.height)
            .unwrap_or(*parent_tip)
    });
    Cut(tips.collect())
}

/// Returns at most `max_count` cuts that lead from `parent` to `last`, which is among them. Each moves
/// every lane by an equal share of its backlog, so the oldest requests come first.
fn split_cut(parent: &Cut, last: Cut, max_count: Height, lanes: &Lanes) -> Vec<Cut> {
    let pairs = || parent.0.iter().zip(&last.0);
    let max_backlog = pairs().map(|(start, end)| end.height - start.height).max();
    let cut_count = (max_backlog.unwrap_or(0) / MIN_BATCH_COUNT_PER_CUT).min(max_count);
    let mut cuts: Vec<Cut> = Vec::new();
    for index in 1..cut_count {
        let previous = cuts.last().unwrap_or(parent);
        let tips = pairs().enumerate().map(|(lane, (start, end))| {
            // A lane that starts an epoch may be 2^64 heights ahead.
            let backlog = (end.height - start.height).min(Height::MAX / cut_count);
            let height = start.height + (backlog * index).div_ceil(cut_count);
            (lanes[lane].find_certified_tip(height))
                .filter(|tip| height > start.height && lanes[lane].can_prove(*tip))
                .unwrap_or(previous.0[lane])
        });
        let cut = Cut(tips.collect());
        if cut != *previous {
            cuts.push(cut);
        }
    }
    cuts.push(last);
    cuts
}

/// Returns true if `parent` or a lane's certificate reaches each of `required_heights`.
fn can_cover(parent: &Cut, required_heights: &[Height], lanes: &Lanes) -> bool {
    required_heights.iter().enumerate().all(|(index, height)| {
        lanes[index].certified().height.max(parent.0[index].height) >= *height
    })
}

#[cfg(test)]
mod tests {
    use dimora_types::NodeId;

    use super::*;
    use crate::testing::{create_environment, from_ms};

    #[test]
    fn recovery_speeds_up_every_instance_and_a_late_commit_slows_only_the_master() {
        let mut env = create_environment(NodeId(0), 4);
        let get_intervals = |env: &Environment, master_interval_ms| {
            let pacing = ProposalPacing {
                master_interval: from_ms(master_interval_ms),
                ..ProposalPacing::default()
            };
            [InstanceId::MASTER, InstanceId(1)].map(|id| get_interval(env, id, pacing))
        };
        assert_eq!(get_intervals(&env, 0), [from_ms(20), from_ms(20)]);
        env.are_heartbeats_requested = true;
        assert_eq!(get_intervals(&env, 0), [from_ms(10), from_ms(10)]);
        assert_eq!(get_intervals(&env, 50), [from_ms(50), from_ms(10)]);
    }
}
