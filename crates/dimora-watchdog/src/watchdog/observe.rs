//! Takes the measurements of one poll.

use std::time::Duration;

use dimora_types::{BatchBanks, NodeId};

use super::Watchdog;
use crate::conditions::Conditions;
use crate::limits::{LAG, PROPOSAL_ROUND_COUNT, SLOW_SYNC};
use crate::measurements::late_time::LateTime;
use crate::observation::{Delays, Observation};
use crate::suspects::Hold;

/// A batch that is proposed but uncommitted counts as held after this long.
const HELD_COMMIT_DELAY: Duration = Duration::from_secs(1);

impl Watchdog {
    /// Returns `None`, and stops the clock, while no primary can be judged.
    pub(super) fn observe_master(
        &mut self,
        mut conditions: Conditions,
        now: Duration,
    ) -> Option<Observation> {
        let time = self.clock.advance_to(now);
        let elapsed = time - self.polled_at;
        self.polled_at = time;

        // Outside the cooldown P4 allows a replacement, so nobody waits for a late primary or a slow voter.
        let is_in_cooldown = self.is_in_cooldown(now);
        self.reachability.record_sample(&conditions, now);
        let is_primary_starting =
            is_in_cooldown && self.reachability.is_primary_starting(&conditions);
        if !is_in_cooldown {
            conditions.awaited_round = Duration::ZERO;
        }
        let is_judging = conditions.is_quorum_responsive && !is_primary_starting;
        self.clock.set_running(is_judging);
        if !is_judging {
            return None;
        }

        let uncommitted_age = self.measure_uncommitted_age(now);
        let horizon = (time - uncommitted_age).max(self.view_entered_at);
        (self.worst_latencies).record_sample(conditions.latencies, horizon, time);
        let latencies = self.worst_latencies.get_latencies();

        let backup_time = self.measure_backup_time(time);
        let mut takeover = (self.takeovers).measure_progress(&conditions, backup_time, time);
        let mut delays = Delays::default();
        if takeover.is_none() {
            self.has_paused = !self.very_late_time.is_zero()
                && (self.has_paused || !conditions.is_primary_responsive);
            delays = self.measure_delays(elapsed, time, is_in_cooldown);
            delays.uncommitted_age = uncommitted_age;
        }
        self.proposal_delays = Delays::default();

        // On slow disks the instances' phases alone make the lag of a correct master grow for seconds.
        let has_fast_disk = latencies.own_sync <= SLOW_SYNC;
        let commit_lag = if has_fast_disk {
            delays.commit_lag
        } else {
            Duration::ZERO
        };
        delays.is_throughput_low = self.throughput.record_sample(commit_lag, time);

        let mut disconnected_time = self.reachability.get_disconnected_time();
        if self.reachability.is_reconnecting() {
            disconnected_time = Duration::ZERO;
            takeover.iter_mut().for_each(|it| it.absence = None);
        }
        Some(Observation {
            latencies,
            awaited_round: conditions.awaited_round,
            disconnected_time,
            is_primary_recovering: conditions.is_primary_recovering,
            takeover,
            has_slow_voter: conditions.has_slow_voter,
            delays,
        })
    }

    /// Returns the time since a backup first committed in this view.
    fn measure_backup_time(&self, time: Duration) -> Duration {
        time - self.backups_resumed_at.unwrap_or(time)
    }

    fn measure_delays(
        &mut self,
        elapsed: Duration,
        time: Duration,
        is_in_cooldown: bool,
    ) -> Delays {
        let mut delays = self.proposal_delays;
        for (lane, committed_height) in self.lanes.iter().zip(&self.committed_heights[0]) {
            let proposal_lag =
                lane.get_age_since_backup(lane.accepted_height.saturating_add(1), time);
            let commit_lag = lane.get_age_since_backup(committed_height.saturating_add(1), time);

            delays.proposal_lag = delays.proposal_lag.max(proposal_lag);
            delays.commit_lag = delays.commit_lag.max(commit_lag);
        }
        self.record_held_batches(time);

        // A successor is compared with the backups of its own view, which order the backlog again.
        let backup_time = self.measure_backup_time(time);
        delays.proposal_lag = delays.proposal_lag.min(backup_time);
        delays.commit_lag = delays.commit_lag.min(backup_time);

        delays.lag = self.measure_lag(time);
        delays.has_paused = self.has_paused;
        let limits = delays.select_long_lag_limits();
        delays.very_late_time = (self.very_late_time).record_sample(&limits, delays.lag, elapsed);
        // A stall that the cooldown tolerates must not count against the budget that follows it.
        if is_in_cooldown {
            self.late_time = LateTime::default();
        }
        delays.late_time = self.late_time.record_sample(&LAG, delays.lag, elapsed);
        delays
    }

    /// A primary chooses a proposal only after it has sent the one before. So no sync explains the age that
    /// an omitted batch had when that one arrived, and a slow primary shows on slow disks too.
    fn measure_lag(&self, time: Duration) -> Duration {
        let latencies = self.worst_latencies.get_latencies();
        let round_allowance = latencies.get_round_allowance(PROPOSAL_ROUND_COUNT);
        let link_allowance = latencies.get_link_allowance(PROPOSAL_ROUND_COUNT);
        let lags = self.lanes.iter().map(|lane| {
            let age = lane.get_age(lane.proposed_height.saturating_add(1), time);
            let age_at_choice = lane.get_age(
                lane.received_height.saturating_add(1),
                self.parent_received_at,
            );
            (age.saturating_sub(round_allowance)).max(age_at_choice.saturating_sub(link_allowance))
        });
        lags.max().unwrap_or_default()
    }

    /// Makes the first batch that the master is late with in each lane a suspect.
    fn record_held_batches(&mut self, time: Duration) {
        for ((index, lane), committed_height) in
            (0..).zip(&self.lanes).zip(&self.committed_heights[0])
        {
            let candidates = [
                (lane.proposed_height.saturating_add(1), LAG.margin),
                (committed_height.saturating_add(1), HELD_COMMIT_DELAY),
            ];
            let is_late = |(height, limit): &(_, Duration)| lane.get_age(*height, time) > *limit;
            let Some((height, _)) = candidates.into_iter().find(is_late) else {
                continue;
            };
            let delay = lane.get_age(height, time);
            let banks = lane.get_banks(height);
            (self.banks).record_held(banks.map_or(&[], BatchBanks::ids), delay, time);
            let hold = Hold {
                lane: NodeId(index),
                height,
                delay,
                is_overtaken: false,
                banks,
            };
            self.suspects.record_hold(hold, time);
        }
    }
}
