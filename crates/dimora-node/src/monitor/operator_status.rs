//! Assembles the status that operators see from those of the core, the service and the updates.

use std::time::Instant;

use dimora_types::{Problem, ReplicaStatus};

use crate::context::Context;

impl Context {
    /// Returns the status that operators see.
    pub fn build_operator_status(&self) -> ReplicaStatus {
        let mut status = ReplicaStatus::clone(&self.get_status());
        let is_available = self.check_availability().is_ok();
        let service = &self.metrics.service;
        service.complete_status(&mut status, is_available, Instant::now());
        status.problems.extend(self.find_founding_problem());
        // A node that catches up replays key changes that the proven updates have finished.
        let proven = self.updates.borrow().cluster.directory().clone();
        let directory = std::cmp::max_by_key(proven, self.directory.read().clone(), |it| {
            it.nodes().revision()
        });
        let former_keys = directory.nodes().former_keys();
        for node in self.cluster.committee().nodes() {
            if (former_keys.iter()).any(|key| key.node == node && key.revocation.is_none()) {
                status.problems.push(Problem::UnfinishedKeyChange { node });
            }
        }
        status
    }

    /// The answer to [`dimora_types::NodeQuery::HistoryStatus`].
    pub fn build_history_status(&self) -> ReplicaStatus {
        // It is read first, so that the status has every finding of that pass.
        let has_scrubbed_all = self.metrics.service.has_scrubbed_all();
        let mut status = self.build_operator_status();
        if !has_scrubbed_all {
            status.problems.insert(0, Problem::UncheckedHistory);
        }
        status
    }
}
