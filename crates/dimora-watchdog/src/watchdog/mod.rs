//! Records ordering events, and at each poll turns the rules' verdicts into a [`Finding`].
//!
//! `now` is monotonic time since the node started, and `time` is observation time (see
//! [`crate::clock`]). Every `heights` argument has one entry per lane.

mod observe;
mod report;

use std::time::Duration;

use dimora_types::{BatchBanks, Committee, Finding, Height, InstanceId, NodeId, View};

use crate::banks::BankTable;
use crate::clock::ObservationClock;
use crate::conditions::Conditions;
use crate::config::WatchdogConfig;
use crate::findings::Findings;
use crate::lane::Lane;
use crate::limits::PROPOSAL_ROUND_COUNT;
use crate::measurements::late_time::LateTime;
use crate::measurements::overtake::measure_overtakes;
use crate::measurements::reachability::Reachability;
use crate::measurements::takeover::Takeovers;
use crate::measurements::throughput::Throughput;
use crate::measurements::worst_latencies::WorstLatencies;
use crate::observation::Delays;
use crate::rules::list_violations;
use crate::suspects::Suspects;

pub struct Watchdog {
    clock: ObservationClock,
    polled_at: Duration,
    lanes: Vec<Lane>,
    /// Indexed by instance, then by lane.
    committed_heights: Vec<Vec<Height>>,
    view_entered_at: Duration,
    /// The time of the first commit of a backup in this view.
    backups_resumed_at: Option<Duration>,
    /// When the last proposal that raised the master's cut arrived, and the one before it.
    proposal_received_at: Duration,
    parent_received_at: Duration,
    /// What the proposals since the last poll have shown.
    proposal_delays: Delays,
    late_time: LateTime,
    very_late_time: LateTime,
    /// See [`Delays::has_paused`].
    has_paused: bool,
    throughput: Throughput,
    takeovers: Takeovers,
    reachability: Reachability,
    worst_latencies: WorstLatencies,
    banks: BankTable,
    suspects: Suspects,
    findings: Findings,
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
            proposal_received_at: Duration::ZERO,
            parent_received_at: Duration::ZERO,
            proposal_delays: Delays::default(),
            view_entered_at: Duration::ZERO,
            backups_resumed_at: None,
            lanes: heights
                .iter()
                .map(|height| Lane::new(&config, heights.len(), *height))
                .collect(),
            committed_heights: vec![heights.clone(); committee.instance_count()],
            banks: BankTable::new(config.max_bank_id),
            suspects: Suspects::default(),
            late_time: LateTime::default(),
            very_late_time: LateTime::default(),
            has_paused: false,
            throughput: Throughput::new(committee.instance_count(), heights),
            takeovers: Takeovers::new(committee.weak_quorum()),
            reachability: Reachability::new(now),
            worst_latencies: WorstLatencies::default(),
            findings: Findings::default(),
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

    /// Records the newest master proposal that this node has received in the current view.
    pub fn record_received(&mut self, heights: &[Height], now: Duration) {
        let mut is_raised = false;
        for (lane, height) in self.lanes.iter_mut().zip(heights) {
            is_raised |= *height > lane.received_height;
            lane.received_height = lane.received_height.max(*height);
        }
        if is_raised {
            self.parent_received_at = self.proposal_received_at;
            self.proposal_received_at = self.clock.advance_to(now);
        }
    }

    /// Records the newest master proposal that this node has accepted in the current view.
    pub fn record_accepted(&mut self, heights: &[Height], now: Duration) {
        self.record_received(heights, now);
        for (lane, height) in self.lanes.iter_mut().zip(heights) {
            lane.accepted_height = lane.accepted_height.max(*height);
        }
    }

    /// Records a master proposal once this node can vote for it and for every earlier one (W1).
    pub fn record_proposal(&mut self, heights: &[Height], now: Duration) {
        self.record_certified(heights, now);
        let time = self.clock.get_time(now);
        if self.takeovers.is_pending() {
            self.lanes
                .iter_mut()
                .for_each(|lane| lane.restart_clocks(time));
            self.takeovers.record_proposal(heights);
        }
        self.record_accepted(heights, now);
        let allowance = self.get_round_allowance(PROPOSAL_ROUND_COUNT);
        measure_overtakes(
            &mut self.lanes,
            heights,
            &mut self.banks,
            &mut self.suspects,
            &mut self.proposal_delays,
            allowance,
            time,
        );
    }

    /// Records a commit in the current view.
    pub fn record_commit(&mut self, instance: InstanceId, heights: &[Height], now: Duration) {
        // A node that catches up learns of commits whose proposals it never saw.
        if instance.is_master() && self.takeovers.is_pending() {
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
                lane.accepted_height = lane.accepted_height.max(height);
                lane.received_height = lane.received_height.max(height);
            } else {
                lane.record_backup_commit(height, time);
            }
        }
        self.throughput
            .record_commit(instance, heights, transfer_count);
        if instance.is_master() {
            self.record_master_commit();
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
        self.takeovers
            .record_view(self.lanes.iter().map(Lane::backup_height).collect(), time);
        // A hostile owner can slow the ordering of its own lane, but not that of a waiting bank's.
        for latency in self.lanes.iter().filter_map(|lane| lane.ordering_latency) {
            self.takeovers.record_ordering_latency(latency);
        }
        self.reachability.record_view();
        self.view_entered_at = time;
        self.late_time = LateTime::default();
        self.very_late_time = LateTime::default();
        self.has_paused = false;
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

    /// Records that this node is suspending its backup votes, so that no backup starts the clocks (W3).
    pub fn record_suspension(&mut self) {
        for lane in &mut self.lanes {
            lane.suspended_height = lane.certified_height();
        }
    }

    /// Evaluates the rules. Call it every 25 ms. It returns a finding for as long as this node's
    /// complaint should be live.
    pub fn poll_finding(&mut self, conditions: Conditions, now: Duration) -> Option<Finding> {
        let observation = self.observe_master(conditions, now)?;
        for (rule, measured) in list_violations(&observation, self.is_in_cooldown(now)) {
            self.findings.record_violation(rule, measured, now);
        }
        let violation = self.findings.select_violation(now)?;
        Some(self.build_finding(violation))
    }

    /// Returns by how much `round_count` rounds exceed what the fixed limits assume, by the longest round
    /// since the certificate of the oldest uncommitted batch.
    pub fn get_round_allowance(&self, round_count: u32) -> Duration {
        self.worst_latencies
            .get_latencies()
            .get_round_allowance(round_count)
    }

    /// Returns true while a new primary has yet to propose the backlog.
    pub fn is_takeover_pending(&self) -> bool {
        self.takeovers.is_pending()
    }

    /// Returns the time since the certificate of the oldest batch that the master has not proposed.
    pub fn measure_unproposed_age(&self, now: Duration) -> Duration {
        self.measure_age_above(self.lanes.iter().map(|lane| lane.proposed_height), now)
    }

    /// Returns the time since the certificate of the oldest batch that the master has not committed.
    pub fn measure_uncommitted_age(&self, now: Duration) -> Duration {
        self.measure_age_above(self.committed_heights[0].iter().copied(), now)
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

    pub fn is_in_cooldown(&self, now: Duration) -> bool {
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
            self.takeovers.record_ordering_latency(latency);
        }
    }

    fn record_master_commit(&mut self) {
        self.takeovers.record_master_commit();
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
}
