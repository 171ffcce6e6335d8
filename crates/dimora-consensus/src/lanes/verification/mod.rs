//! Decides which lanes this node verifies. Safety does not depend on the choice, since every
//! certificate needs f+1 verifiers.
//!
//! A lane's verifiers are the first voting nodes of its ranking: f+1 designated ones, and substitutes
//! while those fall behind. One whose checks come too late, or whose executor lags, withdraws.

mod lane_rates;
mod ranking;
mod substitutes;
mod withdrawal;

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{Block, NodeId, SignedBatch, Timestamp};

use super::lane::Lane;
use crate::api::Effect;
use crate::config::VerificationPolicy;
use crate::environment::Environment;
use crate::outbox::Outbox;
use crate::peers::Peers;
use lane_rates::LaneRates;
use ranking::{is_load_high, rank_verifiers};
use substitutes::{CertificationTimer, Substitutes, VERIFIER_TIMEOUT};
use withdrawal::Withdrawal;

/// A node is no substitute while it is behind with its own checks: while the oldest has waited for
/// this long, which is several rounds on any machine, and at least this many are outstanding.
const MIN_BACKLOG_AGE: Duration = Duration::from_millis(50);
const MIN_BACKLOG_SIGNATURE_COUNT: usize = 512;

/// For how long such a backlog shows that this node lacks processor time.
const BACKLOG_MEMORY_DURATION: Duration = Duration::from_secs(2);

/// How long a designated verifier goes on after new rates have replaced it. The nodes deliver the
/// block that changes the rates at different times.
const HANDOVER_DURATION: Duration = Duration::from_millis(500);

/// A node verifies whatever it has acked and not seen certified for this long. It may not see the
/// quorum: after a restart has lost the certificates, a peer's ack can lie beyond its window.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(1);

/// What this node's other components show of its load.
#[derive(Clone, Copy, Debug)]
pub struct OwnLoad {
    /// Set if its batches have queued in the last seconds.
    pub is_congested: bool,
    /// Set while it executes much later than 2f+1 others, which at most f correct nodes do.
    pub is_execution_lagging: bool,
}

#[derive(Clone, Debug, Default)]
struct LaneDuty {
    ranking: Vec<NodeId>,
    is_designated: bool,
    is_verifier: bool,
    handover_until: Duration,
    substitutes: Substitutes,
    withdrawal: Withdrawal,
    /// For a height that this node has acked.
    acked_timer: CertificationTimer,
    /// When the driver got each batch that it has not answered for, oldest first.
    check_start_times: VecDeque<Duration>,
}

#[derive(Debug)]
pub struct Verifier {
    duties: Vec<LaneDuty>,
    lane_rates: LaneRates,
    /// The master's primary and the lanes' rates from which the rankings are computed.
    ranked_primary: Option<NodeId>,
    ranked_rates: Vec<u64>,
    /// The signatures that the driver has been asked to check and has not answered for.
    outstanding_count: usize,
    assigned_at: Duration,
    backlogged_until: Duration,
}

impl Verifier {
    pub fn new(lane_count: usize) -> Self {
        Self {
            duties: vec![LaneDuty::default(); lane_count],
            lane_rates: LaneRates::new(lane_count),
            ranked_primary: None,
            ranked_rates: vec![0; lane_count],
            outstanding_count: 0,
            assigned_at: Duration::ZERO,
            backlogged_until: Duration::ZERO,
        }
    }

    /// Passes the new batches of `lane` to the driver, if this node verifies that lane.
    pub fn start_verification(
        &mut self,
        env: &Environment,
        owner: NodeId,
        lane: &mut Lane,
        outbox: &mut Outbox,
    ) {
        let duty = &mut self.duties[owner.index()];
        if duty.is_verifier {
            for batch in lane.start_verification(&env.config) {
                self.outstanding_count += batch.requests().len();
                duty.check_start_times.push_back(env.uptime());
                outbox.push_effect(Effect::VerifyBatch(batch));
            }
        }
    }

    pub fn record_result(&mut self, batch: &SignedBatch) {
        let duty = &mut self.duties[batch.lane().index()];
        duty.check_start_times.pop_front();
        self.outstanding_count = self
            .outstanding_count
            .saturating_sub(batch.requests().len());
    }

    pub fn record_block(&mut self, block: &Block) {
        let batches = block.batches.iter();
        let request_counts = batches.map(|batch| (batch.lane().index(), batch.requests().len()));
        let time = block.compute_time(Timestamp::default());
        (self.lane_rates).record_block(block.height(), time, request_counts);
    }

    pub fn assign_duties(
        &mut self,
        env: &Environment,
        master_primary: NodeId,
        lanes: &[Lane],
        peers: &Peers,
        own_load: OwnLoad,
    ) {
        self.update_rankings(env, master_primary);
        let uptime = env.uptime();
        let designated_count = env.committee.weak_quorum();
        let was_paused = uptime - self.assigned_at >= VERIFIER_TIMEOUT;
        self.assigned_at = uptime;
        let has_backlog = self.has_backlog(uptime);
        if has_backlog {
            self.backlogged_until = uptime + BACKLOG_MEMORY_DURATION;
        }
        // Hostile verifiers can keep the certificates late, but that delays no check of this node.
        let is_overloaded = own_load.is_congested && uptime < self.backlogged_until;
        let is_cluster_busy = is_load_high(&env.committee, &self.ranked_rates);
        for (owner, duty) in env.committee.nodes().zip(&mut self.duties) {
            let lane = &lanes[owner.index()];
            (duty.substitutes).set_load(
                self.ranked_rates[owner.index()],
                is_overloaded,
                is_cluster_busy,
            );
            // A node that is late itself cannot tell whether the others are.
            if has_backlog || was_paused {
                duty.substitutes.reset_timers();
            }
            let candidates = (duty.ranking.iter().copied())
                .filter(|node| *node == env.node || peers[*node].is_voting(uptime));
            let designated = candidates.clone().take(designated_count);
            (duty.substitutes).update_count(env, lane, owner, designated, peers);
            let own_rank = candidates.take_while(|node| *node != env.node).count();
            duty.is_designated = own_rank < designated_count;
            let is_substitute = own_rank < designated_count + duty.substitutes.get_count(uptime);
            let mut has_duty = duty.is_designated
                || uptime < duty.handover_until
                || (is_substitute && !has_backlog);
            // A light lane costs too little to risk a delay.
            let is_busy = self.ranked_rates[owner.index()] > 0;
            has_duty &= !(is_busy && own_load.is_execution_lagging);
            if has_duty && is_busy && !duty.substitutes.is_lane_waiting() {
                let own_vote_vector = peers[env.node].vote_vector();
                let verified_height =
                    own_vote_vector.map_or(0, |it| it.acks[owner.index()].verified_height);
                let certified_height = lane.certified().height;
                has_duty =
                    !(duty.withdrawal).update_state(certified_height, verified_height, uptime);
            } else {
                duty.withdrawal.cancel();
            }
            let acked_height = lane.own_ack().stored.height;
            let (_, ack_wait) = duty.acked_timer.update(acked_height, lane, uptime);
            duty.is_verifier = env.config.verification == VerificationPolicy::All
                || has_duty
                || ack_wait >= STARVATION_TIMEOUT;
        }
    }

    fn update_rankings(&mut self, env: &Environment, master_primary: NodeId) {
        let rates = self.lane_rates.rates();
        let has_new_rates = self.ranked_rates != rates;
        if self.ranked_primary == Some(master_primary) && !has_new_rates {
            return;
        }
        self.ranked_primary = Some(master_primary);
        self.ranked_rates = rates.to_vec();
        let rankings = rank_verifiers(&env.committee, master_primary, rates);
        for (duty, ranking) in self.duties.iter_mut().zip(rankings) {
            duty.ranking = ranking;
            if duty.is_designated && has_new_rates {
                duty.handover_until = env.uptime() + HANDOVER_DURATION;
            }
        }
    }

    fn has_backlog(&self, uptime: Duration) -> bool {
        let mut oldest_times = (self.duties.iter()).filter_map(|it| it.check_start_times.front());
        self.outstanding_count >= MIN_BACKLOG_SIGNATURE_COUNT
            && oldest_times.any(|started_at| uptime - *started_at >= MIN_BACKLOG_AGE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_checks_that_have_waited_long_are_a_backlog() {
        let started_at = Duration::from_secs(1);
        for (signature_count, wait_ms, expected) in
            [(5000, 49, false), (511, 900, false), (512, 50, true)]
        {
            let mut verifier = Verifier::new(4);
            verifier.outstanding_count = signature_count;
            verifier.duties[2].check_start_times.push_back(started_at);
            let uptime = started_at + Duration::from_millis(wait_ms);
            assert_eq!(verifier.has_backlog(uptime), expected, "{signature_count}");
        }
    }
}
