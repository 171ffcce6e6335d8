//! The check of all primaries at each tick.

use std::time::Duration;

use dimora_types::Role;
use dimora_watchdog::limits::DEADLINE;
use dimora_watchdog::{Conditions, Latencies};

use super::Replacement;
use super::complaints::MAX_ROUND_TRIP;
use crate::agreement::Agreement;
use crate::environment::Environment;
use crate::group_commit::GroupCommitter;
use crate::lanes::Lanes;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::tally::find_nth_highest;

impl Replacement {
    pub fn monitor_primaries(
        &mut self,
        env: &Environment,
        agreement: &mut Agreement,
        lanes: &Lanes,
        peers: &Peers,
        committer: &GroupCommitter,
        outbox: &mut Outbox,
    ) {
        self.proofs.expire_complaint_vote(env, agreement);
        if env.role == Role::Starting {
            return;
        }
        self.master_stall
            .update_state(env, &self.watchdog, agreement, peers, committer);
        for (has_joined, (_, peer)) in self.joined_nodes.iter_mut().zip(peers.iter()) {
            *has_joined = env.has_quorum && (*has_joined || peer.is_voting(env.uptime()));
        }
        let conditions = self.sample_conditions(env, agreement, peers, committer);
        self.record_newest_proposals(env, agreement);
        if (env.committee.instances()).any(|id| self.are_votes_suspended(env, id, lanes, agreement))
        {
            self.watchdog.record_suspension();
        }
        self.monitor_master(env, conditions, agreement, peers, outbox);
        self.monitor_backups(env, agreement, peers, outbox);
        self.resign_if_chain_is_unprovable(env, agreement, lanes, outbox);
        self.leave_barred_view(env, agreement, outbox);
        self.proofs.repeat_proof(env, agreement.get_view(), outbox);
        self.resign_if_proposal_is_stale(env, conditions.latencies, agreement, peers, outbox);
    }

    /// Polls the watchdog, and complains for as long as it has a finding.
    fn monitor_master(
        &mut self,
        env: &Environment,
        conditions: Conditions,
        agreement: &mut Agreement,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        self.awaited_round = conditions.awaited_round;
        let was_cooldown_pending = self.watchdog.is_cooldown_pending();
        let finding = self.watchdog.poll_finding(conditions, env.uptime());
        let needs_commit = self.watchdog.is_cooldown_pending() != was_cooldown_pending;
        if needs_commit {
            outbox.push_journal_record(self.build_cooldown_record(env));
        }
        let Some(finding) = finding else {
            return self.complaints.withdraw_own();
        };
        let view = agreement.get_view();
        if let Some(complaint) =
            self.complaints
                .send_complaint(env, view, finding, needs_commit, peers, outbox)
        {
            self.record_complaint(env, complaint, env.uptime(), agreement, outbox);
        }
    }

    fn sample_conditions(
        &self,
        env: &Environment,
        agreement: &Agreement,
        peers: &Peers,
        committer: &GroupCommitter,
    ) -> Conditions {
        let primary = agreement.master().primary();
        let is_primary = primary == env.node;
        let primary_role = (peers[primary].get_progress(env.uptime())).map(|it| it.role);
        let sync_duration = committer.get_sync_duration(env);
        let awaited_latency = self.measure_awaited_latency(env, sync_duration, agreement, peers);
        Conditions {
            is_primary_connected: is_primary || peers[primary].is_connected(),
            is_primary_responsive: is_primary || peers[primary].is_voting(env.uptime()),
            has_primary_joined: is_primary || self.joined_nodes[primary.index()],
            is_primary_recovering: primary_role == Some(Role::Recovering),
            is_quorum_responsive: env.has_quorum,
            is_awaiting_view_changes: agreement.is_awaiting_view_changes(),
            has_slow_voter: self.master_stall.has_slow_voter(),
            latencies: measure_latencies(env, sync_duration, peers),
            awaited_round: awaited_latency.unwrap_or_default(),
        }
    }

    /// Returns the latency of the slowest responsive node, if no primary could do without that node
    /// while hostile nodes withhold their votes or view changes.
    fn measure_awaited_latency(
        &self,
        env: &Environment,
        sync_duration: Duration,
        agreement: &Agreement,
        peers: &Peers,
    ) -> Option<Duration> {
        let latencies = peers.measure_latencies(env, sync_duration);
        let (latency, slowest_node) = latencies.zip(env.committee.nodes()).max()?;
        if !agreement.is_awaiting_view_changes() {
            // The primary is excused only if the cut that awaits that node holds every overdue batch.
            let cut = agreement.master().find_cut_awaiting(slowest_node)?;
            let heights = cut.0.iter().map(|tip| tip.height);
            if self.watchdog.measure_age_above(heights, env.uptime()) >= DEADLINE {
                return None;
            }
        }
        Some(latency?.min(MAX_ROUND_TRIP))
    }
}

fn measure_latencies(env: &Environment, own_sync: Duration, peers: &Peers) -> Latencies {
    let peer_syncs = (peers.get_responsive(env.uptime()))
        .map(|(_, progress)| Duration::from_millis(progress.sync_ms));
    let common_sync = find_nth_highest(peer_syncs.chain([own_sync]), env.committee.quorum());
    let round_trips = (env.committee.nodes())
        .map(|node| peers.measure_round_trip(env, node).unwrap_or(Duration::MAX));
    let round_trip = find_nth_highest(round_trips, env.committee.weak_quorum());
    Latencies {
        round: peers.measure_quorum_latency(env, own_sync),
        round_trip: (round_trip.unwrap_or_default())
            .saturating_add(peers.queues().get_batch_delay()),
        own_sync,
        common_sync: common_sync.unwrap_or_default(),
    }
}
