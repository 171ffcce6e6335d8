//! Takes the measurements of one poll.

use std::time::Duration;

use dimora_types::{BatchBanks, NodeId};

use super::Watchdog;
use crate::clock::ClockTime;
use crate::conditions::Conditions;
use crate::limits::{LAG, LAG_IN_COOLDOWN, SLOW_SYNC};
use crate::measurements::late_time::LateTime;
use crate::observation::{Delay, Observation};
use crate::suspects::Hold;

/// A batch that is proposed but uncommitted counts as held after this long.
const HELD_COMMIT_DELAY: Duration = Duration::from_secs(1);

impl Watchdog {
    pub(super) fn observe_master(
        &mut self,
        mut conditions: Conditions,
        now: Duration,
    ) -> Observation {
        let time = self.clock.advance_to(now);
        let elapsed = time - self.polled_at;
        self.polled_at = time;

        // Outside the cooldown P4 allows one replacement, so these two allowances are for the cooldown.
        let is_in_cooldown = self.is_in_cooldown(now);
        self.reachability.record_sample(&conditions, elapsed.real);
        let is_primary_starting = is_in_cooldown && self.reachability.may_primary_be_starting();
        if !is_in_cooldown {
            conditions.awaited_round = Duration::ZERO;
        }

        let round_duration = (!is_primary_starting).then_some(conditions.round_duration);
        (self.clock).set_rate(conditions.is_quorum_responsive, round_duration);
        let uncommitted_age =
            self.find_greatest_age(self.committed_heights[0].iter().copied(), time);
        if conditions.is_quorum_responsive {
            let horizon = time.real - uncommitted_age.real;
            (self.worst_conditions).record_sample(&conditions, horizon, time.real);
        }

        let backup_time = self.measure_backup_time(time);
        let takeover = (self.takeovers).measure_progress(&conditions, backup_time, time);
        let mut observation = Observation {
            takeover,
            ..Observation::default()
        };
        let overtakes = std::mem::take(&mut self.overtakes);
        let staleness = std::mem::take(&mut self.staleness);
        if takeover.is_none() {
            self.measure_lags(&mut observation, elapsed.round, time, is_in_cooldown);
            observation.overtake = overtakes.any_batch;
            observation.bank_overtake = overtakes.one_bank;
            observation.staleness = staleness;
            observation.uncommitted_age = uncommitted_age.round;
            observation.awaited_round = conditions.awaited_round;
        }

        // On slow disks the instances' phases alone make the lag of a correct master grow for seconds.
        let commit_lag = Some(observation.commit_lag).filter(|it| it.longest_own_sync <= SLOW_SYNC);
        let commit_lag = commit_lag.map_or(Duration::ZERO, |it| it.duration);
        observation.is_throughput_low = self.throughput.record_sample(commit_lag, time.real);

        if !is_primary_starting && !self.reachability.is_reconnecting() {
            observation.disconnected_time = self.reachability.disconnected_time();
        } else if let Some(takeover) = &mut observation.takeover {
            takeover.is_successor_absent = false;
        }
        observation
    }

    /// Returns the real time since a backup first committed in this view.
    fn measure_backup_time(&self, time: ClockTime) -> Duration {
        time.real - self.backups_resumed_at.unwrap_or(time.real)
    }

    /// Measures the oldest batch of each lane, and records those that are held as suspects.
    fn measure_lags(
        &mut self,
        observation: &mut Observation,
        elapsed: Duration,
        time: ClockTime,
        is_in_cooldown: bool,
    ) {
        let mut proposal_lag = Duration::ZERO;
        let mut commit_lag = Duration::ZERO;
        for ((index, lane), committed) in (0..).zip(&self.lanes).zip(&self.committed_heights[0]) {
            let unproposed = lane.proposed_height.saturating_add(1);
            let unaccepted = lane.accepted_height.saturating_add(1);
            let uncommitted = committed.saturating_add(1);
            proposal_lag = proposal_lag.max(lane.get_age_since_backup(unaccepted, time).real);
            commit_lag = commit_lag.max(lane.get_age_since_backup(uncommitted, time).real);

            let unproposed_age = lane.get_age(unproposed, time);
            let uncommitted_age = lane.get_age(uncommitted, time);
            observation.lag = observation.lag.max(unproposed_age.round);
            let (height, delay) = if unproposed_age.real > LAG.margin {
                (unproposed, unproposed_age.real)
            } else if uncommitted_age.real > HELD_COMMIT_DELAY {
                (uncommitted, uncommitted_age.real)
            } else {
                continue;
            };
            let banks = lane.get_banks(height);
            (self.banks).record_held(banks.map_or(&[], BatchBanks::ids), delay, time.real);
            let hold = Hold {
                lane: NodeId(index),
                height,
                delay,
                is_overtaken: false,
                banks,
            };
            self.suspects.record_hold(hold, time.real);
        }
        observation.proposal_lag = self.build_backup_delay(proposal_lag, time);
        observation.commit_lag = self.build_backup_delay(commit_lag, time);

        let lag = observation.lag;
        observation.very_late_time =
            (self.very_late_time).record_sample(&LAG_IN_COOLDOWN, lag, elapsed);
        // A stall that the cooldown tolerates must not count against the budget that follows it.
        if is_in_cooldown {
            self.late_time = LateTime::default();
        }
        observation.late_time = self.late_time.record_sample(&LAG, lag, elapsed);
    }

    /// A successor is compared with the backups of its own view, which order the backlog again.
    fn build_backup_delay(&self, lag: Duration, time: ClockTime) -> Delay {
        let duration = lag.min(self.measure_backup_time(time));
        (self.worst_conditions).build_delay(time.real - duration, duration)
    }
}
