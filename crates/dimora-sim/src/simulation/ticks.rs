//! The checks that compare the correct nodes' states with each other, once per tick.

use std::time::Duration;

use dimora_types::{Height, NodeId};

use super::host::Host;
use super::{AttackChecks, Simulation, Step};
use crate::checker::{
    AttackMonitor, NodeSample, check_depth, check_memory, check_retention, check_table_sizes,
};
use crate::violation::{CheckResult, require};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A node repeats a live complaint more often than this.
const COMPLAINT_GAP: Duration = Duration::from_millis(300);

impl Host {
    /// Returns the greatest master height that the running process knows to be committed.
    pub fn get_committed_height(&self) -> Height {
        let process = self.process.as_ref();
        process.map_or(0, |it| it.core.core().inspect_state().committed_height)
    }
}

impl Simulation {
    /// From now on, requires at every tick what holds under any attack while all correct nodes and
    /// their links are healthy, and that no new request waits longer than `max_wait`.
    pub fn start_attack_checks(&mut self, max_wait: Duration) {
        self.attack_checks = Some(AttackChecks {
            monitor: AttackMonitor::default(),
            max_wait,
            started_at: self.now,
            checked_completion_count: self.record.completions.len(),
        });
    }

    pub fn stop_attack_checks(&mut self) {
        self.attack_checks = None;
    }

    pub(super) fn check_tick(&mut self) -> CheckResult {
        self.queue.push(self.now + TICK_INTERVAL, Step::CheckTick);
        let known_heights = self.hosts.iter().map(Host::get_committed_height);
        self.committed_height = known_heights.fold(self.committed_height, Height::max);
        let (view, primary) = (self.get_view(), self.get_master_primary());
        (self.view_endings).check_evidence(self.history.evidence(), view, self.committee())?;
        let is_in_cooldown = self.attack_checks.is_some() && self.is_in_cooldown();
        let mut correct_hosts = self.hosts.iter().filter(|host| !host.is_faulty);
        let nodes: Vec<_> = (correct_hosts.clone())
            .filter_map(|host| {
                let process = host.process.as_ref()?;
                let replica = process.core.core();
                Some(NodeSample {
                    node: host.node,
                    replica,
                    state: replica.inspect_state(),
                    is_complaining: (host.last_complaint).is_some_and(|(of_view, at)| {
                        of_view == view && self.now < at + COMPLAINT_GAP
                    }),
                })
            })
            .collect();
        for sample in &nodes {
            check_depth(sample, self.committed_height, &self.config.consensus)?;
            check_memory(sample, &self.config.consensus)?;
            check_table_sizes(sample, &self.committee, &self.config.consensus)?;
        }
        if correct_hosts.all(|host| host.process.is_some() && !host.has_lost_data) {
            check_retention(&nodes, &self.committee)?;
        }
        let Some(checks) = &mut self.attack_checks else {
            return Ok(());
        };
        let term = (view, !self.hosts[primary.index()].is_faulty);
        (checks.monitor).record_complaints(&nodes, term, self.now, &mut self.record);
        checks
            .monitor
            .check_tick(&nodes, is_in_cooldown, self.now)?;
        self.check_service()
    }

    fn is_in_cooldown(&self) -> bool {
        let nodes = self.get_correct_nodes().into_iter();
        let mut statuses = nodes.filter_map(|node| self.get_status(node));
        statuses.any(|status| status.watchdog.cooldown_remaining_ms > 0)
    }

    /// Checks the banks' waits and the replacements.
    fn check_service(&mut self) -> CheckResult {
        let Some(checks) = &mut self.attack_checks else {
            return Ok(());
        };
        let completions = &self.record.completions[checks.checked_completion_count..];
        checks.checked_completion_count += completions.len();
        let answered = completions
            .iter()
            .map(|it| (it.submitted_at, it.completed_at));
        let pending = (self.pending_requests.values()).map(|it| (it.submitted_at, self.now));
        for (submitted_at, end) in answered.chain(pending) {
            require!(
                Wait,
                submitted_at < checks.started_at || end <= submitted_at + checks.max_wait,
                "a request from {submitted_at:.3?} has waited for more than {:?}",
                checks.max_wait
            );
        }
        let is_faulty = |node: NodeId| self.hosts[node.index()].is_faulty;
        for replacement in &self.record.replacements {
            require!(
                CorrectPrimary,
                replacement.at < checks.started_at || is_faulty(replacement.old_primary),
                "correct node {} was replaced under {:?}",
                replacement.old_primary,
                replacement.rule
            );
        }
        Ok(())
    }
}
