//! Feeds ordering events to the rules and assembles their verdicts into a [`Finding`].
//!
//! `now` is monotonic time since the node started, and `time` is observation time (see
//! [`crate::clock`]). Every `heights` argument has one entry per lane.

use std::time::Duration;

use dimora_types::{
    BatchBanks, Committee, Finding, Height, InstanceId, InstanceMeasurement, NodeId, Rule, View,
    WatchdogStatus, convert_to_ms,
};

use crate::banks::BankTable;
use crate::clock::ObservationClock;
use crate::config::WatchdogConfig;
use crate::findings::{Findings, Violation};
use crate::lane::Lane;
use crate::latency::LatencyEstimate;
use crate::limits::{
    COMMIT_ROUND_COUNT, DEADLINE, DEADLINE_IN_COOLDOWN, LAG, LAG_IN_COOLDOWN, PROPOSAL_ROUND_COUNT,
    REQUEST_AGE, THROUGHPUT_WINDOW,
};
use crate::rules::lag::LagRule;
use crate::rules::liveness::LivenessRules;
use crate::rules::overtake::judge_proposal;
use crate::rules::throughput::ThroughputRule;
use crate::suspects::{Hold, Suspects};

const RATE_WINDOW: Duration = Duration::from_secs(1);
/// A batch that is proposed but uncommitted counts as held after this long.
const HELD_COMMIT_DELAY: Duration = Duration::from_secs(1);
const WORST_BANK_COUNT: usize = 10;

/// What the node knows about its peers at the moment of a poll.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub is_primary_connected: bool,
    pub is_primary_responsive: bool,
    pub is_quorum_responsive: bool,
    /// A master proposal that this node voted for has been uncommitted for 1 s.
    pub is_master_stalled: bool,
    /// The master has proposed all that the backups have committed, and the votes wait for slow disks.
    pub is_awaiting_slow_disks: bool,
    /// This node has neither the new-view message nor 2f+1 proven view changes for its view.
    pub is_awaiting_view_changes: bool,
    /// The time in which 2f+1 nodes complete a round trip with this node and two syncs.
    pub quorum_latency: Duration,
    /// The duration of this node's own syncs.
    pub sync_duration: Duration,
    /// The latency of a slow node whose vote or view change is awaited, whoever the primary is.
    pub awaited_latency: Duration,
}

pub struct Watchdog {
    clock: ObservationClock,
    polled_at: Duration,
    latency: LatencyEstimate,
    /// The time of the first commit of a backup in this view.
    backups_resumed_at: Option<Duration>,
    lanes: Vec<Lane>,
    /// Indexed by instance, then by lane.
    committed_heights: Vec<Vec<Height>>,
    banks: BankTable,
    suspects: Suspects,
    lag_rule: LagRule,
    throughput_rule: ThroughputRule,
    liveness_rules: LivenessRules,
    findings: Findings,
    was_in_cooldown: bool,
}

impl Watchdog {
    /// `master_heights` is the master's last committed cut.
    pub fn new(
        config: WatchdogConfig,
        committee: &Committee,
        master_heights: &[Height],
        now: Duration,
    ) -> Self {
        let mut heights = master_heights.to_vec();
        heights.resize(committee.node_count(), 0);
        Self {
            clock: ObservationClock::new(now),
            polled_at: Duration::ZERO,
            latency: LatencyEstimate::default(),
            backups_resumed_at: None,
            lanes: heights
                .iter()
                .map(|height| Lane::new(&config, heights.len(), *height))
                .collect(),
            committed_heights: vec![heights.clone(); committee.instance_count()],
            banks: BankTable::new(config.max_bank_id),
            suspects: Suspects::default(),
            lag_rule: LagRule::default(),
            throughput_rule: ThroughputRule::new(committee.instance_count(), heights),
            liveness_rules: LivenessRules::new(committee.weak_quorum()),
            findings: Findings::default(),
            was_in_cooldown: false,
        }
    }

    /// Records a batch's payload, which may arrive late or never.
    pub fn record_batch(
        &mut self,
        lane: NodeId,
        height: Height,
        transfer_count: u64,
        banks: BatchBanks,
    ) {
        if let Some(lane) = self.lanes.get_mut(lane.index()) {
            lane.record_batch(height, transfer_count, banks);
        }
    }

    /// Records the certified heights. The caller forwards the certificates to the master's primary.
    pub fn record_certified(&mut self, heights: &[Height], now: Duration) {
        let time = self.clock.advance_to(now);
        for (lane, height) in self.lanes.iter_mut().zip(heights) {
            lane.record_certificate(*height, time);
        }
    }

    /// Records a master proposal once this node can vote for it and for every earlier one (W1).
    pub fn record_proposal(&mut self, heights: &[Height], now: Duration) {
        self.record_certified(heights, now);
        let time = self.clock.get_time(now);
        if self.liveness_rules.is_takeover_pending() {
            self.lanes
                .iter_mut()
                .for_each(|lane| lane.restart_clocks(time));
            self.liveness_rules.record_proposal(heights, time);
        }
        let overtakes = judge_proposal(
            &mut self.lanes,
            heights,
            &mut self.banks,
            &mut self.suspects,
            self.latency.get_excess() * PROPOSAL_ROUND_COUNT,
            time,
        );
        if let Some(overtake) = overtakes.any_batch {
            self.findings
                .record_violation(Rule::Overtake, overtake, now);
        }
        if let Some(overtake) = overtakes.one_bank.filter(|_| !self.is_in_cooldown(now)) {
            self.findings
                .record_violation(Rule::BankLatency, overtake, now);
        }
    }

    /// Records a commit in the current view.
    pub fn record_commit(&mut self, instance: InstanceId, heights: &[Height], now: Duration) {
        // A node that catches up learns of commits whose proposals it never saw.
        if instance.is_master() && self.liveness_rules.is_takeover_pending() {
            self.record_proposal(heights, now);
        }
        self.record_committed_cut(instance, heights, now);
    }

    /// Records a commit without crediting it to the current primary, as one of an earlier view.
    pub fn record_committed_cut(
        &mut self,
        instance: InstanceId,
        heights: &[Height],
        now: Duration,
    ) {
        self.record_certified(heights, now);
        let time = self.clock.get_time(now);
        if !instance.is_master() {
            self.measure_ordering_latency(heights, time);
            self.backups_resumed_at.get_or_insert(time);
            self.liveness_rules.record_backup_commit(time);
        }
        let Some(committed_heights) = self.committed_heights.get_mut(instance.index()) else {
            return;
        };
        let mut transfer_count: u64 = 0;
        for ((lane, committed), &height) in
            self.lanes.iter_mut().zip(committed_heights).zip(heights)
        {
            transfer_count =
                transfer_count.saturating_add(lane.count_transfers(*committed, height));
            *committed = height.max(*committed);
            if instance.is_master() {
                lane.proposed_height = lane.proposed_height.max(height);
            } else {
                lane.record_backup_commit(height, time);
            }
        }
        self.throughput_rule
            .record_commit(instance, heights, transfer_count);
        if instance.is_master() {
            self.record_master_commit(now);
        }
    }

    /// Records that this node has entered a master view, whose primary has yet to take over.
    pub fn record_view(&mut self, _view: View, now: Duration) {
        let time = self.clock.advance_to(now);
        self.findings.end_view(now);
        self.backups_resumed_at = None;
        for (lane, height) in self.lanes.iter_mut().zip(&self.committed_heights[0]) {
            lane.reset_view(*height);
        }
        self.liveness_rules
            .record_view(self.lanes.iter().map(Lane::backup_height).collect(), time);
        // A hostile owner can slow the ordering of its own lane, but not that of a waiting bank's.
        for latency in self.lanes.iter().filter_map(|lane| lane.ordering_latency) {
            self.liveness_rules.limit_ordering_latency(latency);
        }
        self.lag_rule.reset();
        self.banks.reset_view();
        self.suspects = Suspects::default();
    }

    /// Records that f+1 live complaints name the batch at `height` or a later one as held (W5).
    pub fn record_named_batch(&mut self, lane: NodeId, height: Height, now: Duration) {
        let time = self.clock.advance_to(now);
        if let Some(lane) = self.lanes.get_mut(lane.index()) {
            lane.record_named_batch(height, time);
        }
    }

    /// Evaluates the rules. Call it every 25 ms. It returns a finding for as long as this node's
    /// complaint should be live.
    pub fn poll_finding(&mut self, conditions: Conditions, now: Duration) -> Option<Finding> {
        let time = self.clock.advance_to(now);
        self.clock.set_running(conditions.is_quorum_responsive);
        let elapsed = time - std::mem::replace(&mut self.polled_at, time);
        if conditions.is_quorum_responsive {
            let has_late_batch = self.measure_oldest_batch(now) > HELD_COMMIT_DELAY;
            (self.latency).record_sample(conditions, has_late_batch, elapsed);
        }
        if self.liveness_rules.is_takeover_pending() {
            self.throughput_rule.record_sample(Duration::ZERO, time);
        } else {
            self.judge_lag(elapsed, time, now);
            self.judge_deadline(conditions.awaited_latency, now);
        }
        let mut lanes = self.lanes.iter().zip(&self.committed_heights[0]);
        let has_work = lanes.any(|(lane, committed)| lane.certified_height() > *committed);
        let is_in_cooldown = self.is_in_cooldown(now);
        let excess_latency = self.get_excess_latency();
        let current = (self.liveness_rules).record_sample(
            conditions,
            has_work,
            is_in_cooldown,
            excess_latency,
            time,
        );
        if !conditions.is_quorum_responsive {
            return None;
        }
        self.findings
            .select_violation(current, now)
            .map(|violation| self.build_finding(violation))
    }

    /// Returns by how much the quorum's recent latency exceeds what the fixed limits assume.
    pub fn get_excess_latency(&self) -> Duration {
        self.latency.get_excess()
    }

    /// Returns the time since the certificate of the oldest batch that the master has not proposed.
    pub fn measure_unproposed_age(&self, now: Duration) -> Duration {
        self.measure_age_above(self.lanes.iter().map(|lane| lane.proposed_height), now)
    }

    /// Returns the time since the certificate of the oldest batch above `heights`, which must be no
    /// lower than the master's committed cut.
    pub fn measure_age_above(
        &self,
        heights: impl Iterator<Item = Height>,
        now: Duration,
    ) -> Duration {
        let time = self.clock.get_time(now);
        let ages = (self.lanes.iter().zip(heights))
            .map(|(lane, height)| lane.get_age_since_certificate(height.saturating_add(1), time));
        ages.max().unwrap_or_default()
    }

    pub fn get_cooldown_remaining(&self, now: Duration) -> Duration {
        self.findings.get_cooldown_remaining(now)
    }

    /// Returns true if the end of the current view will start a cooldown.
    pub fn is_cooldown_pending(&self) -> bool {
        self.findings.is_cooldown_pending()
    }

    /// Resumes a cooldown that was in effect or pending before a restart.
    pub fn restore_cooldown(&mut self, remaining: Duration, is_pending: bool, now: Duration) {
        self.findings.restore_cooldown(remaining, is_pending, now);
    }

    pub fn get_status(&self, now: Duration) -> WatchdogStatus {
        let rates = self.throughput_rule.compute_rates(RATE_WINDOW);
        let instances = rates
            .into_iter()
            .zip(&self.committed_heights)
            .map(|(rate, heights)| {
                let lag_ms = convert_to_ms(self.throughput_rule.estimate_lag(heights));
                InstanceMeasurement {
                    transfers_per_s: rate,
                    lag_ms,
                }
            });
        WatchdogStatus {
            instances: instances.collect(),
            worst_banks: self
                .banks
                .list_worst_banks(WORST_BANK_COUNT, self.clock.get_time(now)),
            cooldown_remaining_ms: convert_to_ms(self.get_cooldown_remaining(now)),
        }
    }

    fn is_in_cooldown(&self, now: Duration) -> bool {
        !self.get_cooldown_remaining(now).is_zero()
    }

    /// Times the newest batches that a backup is the first instance to commit.
    fn measure_ordering_latency(&mut self, heights: &[Height], time: Duration) {
        let lanes = self.lanes.iter_mut().zip(heights);
        let latencies = (lanes.zip(&self.committed_heights[0]))
            .filter(|((lane, height), master_height)| {
                **height > lane.backup_height().max(**master_height)
            })
            .filter_map(|((lane, height), _)| {
                let latency = time - lane.get_certification_time(*height)?;
                Some(*lane.ordering_latency.insert(latency))
            });
        if let Some(latency) = latencies.min() {
            self.liveness_rules.record_ordering_latency(latency);
        }
    }

    fn record_master_commit(&mut self, now: Duration) {
        self.liveness_rules
            .record_master_commit(self.clock.get_time(now));
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            let lowest_height = self
                .committed_heights
                .iter()
                .map(|heights| heights[index])
                .min();
            lane.prune_batches(
                self.committed_heights[0][index],
                lowest_height.unwrap_or_default(),
            );
        }
    }

    /// Evaluates `lag` on proposals (W1), and `throughput` and `request_age` on commits (W2).
    fn judge_lag(
        &mut self,
        elapsed: Duration,
        time: Duration,
        now: Duration,
    ) {
        let mut proposal_lag = Duration::ZERO;
        let mut commit_lag = Duration::ZERO;
        for ((index, lane), committed) in (0..).zip(&self.lanes).zip(&self.committed_heights[0]) {
            let unproposed = lane.proposed_height.saturating_add(1);
            let uncommitted = committed.saturating_add(1);
            let proposal_delay = lane.get_age(unproposed, time);
            commit_lag = commit_lag.max(lane.get_age_since_backup(unproposed, time));
            let commit_delay = lane.get_age(uncommitted, time);
            proposal_lag = proposal_lag.max(proposal_delay);
            let (height, delay) = match (
                proposal_delay > LAG.margin,
                commit_delay > HELD_COMMIT_DELAY,
            ) {
                (true, _) => (unproposed, proposal_delay),
                (false, true) => (uncommitted, commit_delay),
                (false, false) => continue,
            };
            let banks = lane.get_banks(height);
            self.banks
                .record_held(banks.map_or(&[], BatchBanks::ids), delay, time);
            let hold = Hold {
                lane: NodeId(index),
                height,
                delay,
                is_overtaken: false,
                banks,
            };
            self.suspects.record_hold(hold, time);
        }

        let allowance = self.get_excess_latency() * PROPOSAL_ROUND_COUNT;
        let proposal_lag = proposal_lag.saturating_sub(allowance);
        // A successor is compared with the backups of its own view, which order the backlog again.
        let commit_lag = commit_lag.min(time - self.backups_resumed_at.unwrap_or(time));

        // The limits change only between two stalls, or one stall would get both budgets.
        let is_in_cooldown = self.is_in_cooldown(now)
            || (self.was_in_cooldown && proposal_lag > LAG_IN_COOLDOWN.margin);
        if std::mem::replace(&mut self.was_in_cooldown, is_in_cooldown) != is_in_cooldown {
            self.lag_rule.reset();
        }
        let limits = if is_in_cooldown {
            &LAG_IN_COOLDOWN
        } else {
            &LAG
        };
        if let Some(late_time) = self.lag_rule.record_sample(limits, proposal_lag, elapsed) {
            self.findings.record_violation(Rule::Lag, late_time, now);
        }
        if self.throughput_rule.record_sample(commit_lag, time) {
            self.findings
                .record_violation(Rule::Throughput, commit_lag, now);
        }
        if commit_lag >= REQUEST_AGE {
            self.findings
                .record_violation(Rule::RequestAge, commit_lag, now);
        }
    }

    /// Returns the time since the certificate of the oldest batch that the master has not committed.
    fn measure_oldest_batch(&self, now: Duration) -> Duration {
        self.measure_age_above(self.committed_heights[0].iter().copied(), now)
    }

    /// W6: only the master's commit of a batch's height ends its time, whatever is proposed.
    fn judge_deadline(&mut self, awaited_latency: Duration, now: Duration) {
        let age = self.measure_oldest_batch(now);
        let deadline = if self.is_in_cooldown(now) {
            DEADLINE_IN_COOLDOWN + awaited_latency * COMMIT_ROUND_COUNT
        } else {
            DEADLINE
        };
        if age >= deadline + self.get_excess_latency() * COMMIT_ROUND_COUNT {
            self.findings.record_violation(Rule::Deadline, age, now);
        }
    }

    fn build_finding(&self, Violation { rule, measured }: Violation) -> Finding {
        let (held_batches, banks) = self.suspects.rank_banks(&self.banks);
        let window = if rule == Rule::Throughput {
            THROUGHPUT_WINDOW
        } else {
            RATE_WINDOW
        };
        let transfers_per_s = self.throughput_rule.compute_rates(window);
        Finding {
            rule,
            measured_ms: convert_to_ms(measured),
            transfers_per_s,
            held_batches,
            banks,
        }
    }
}
