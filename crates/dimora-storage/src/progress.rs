//! Reports how far a long task has come.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Receives a task's name and its percentage whenever that changes, from any thread.
#[derive(Clone)]
pub struct ProgressReporter(pub Arc<dyn Fn(&'static str, u64) + Send + Sync>);

impl Default for ProgressReporter {
    /// Writes to the log.
    fn default() -> Self {
        Self(Arc::new(|task, percent| tracing::info!(percent, "{task}")))
    }
}

pub(crate) struct TaskProgress<'a> {
    reporter: &'a ProgressReporter,
    name: &'static str,
    done_count: AtomicU64,
    total_count: u64,
}

impl ProgressReporter {
    pub fn new_silent() -> Self {
        Self(Arc::new(|_, _| {}))
    }

    pub(crate) fn start_task(&self, name: &'static str, total_count: u64) -> TaskProgress<'_> {
        self.0(name, 0);
        TaskProgress {
            reporter: self,
            name,
            done_count: AtomicU64::new(0),
            total_count: total_count.max(1),
        }
    }
}

impl TaskProgress<'_> {
    pub fn add_work(&self, count: u64) {
        let previous_count = self.done_count.fetch_add(count, Ordering::Relaxed);
        let [previous_percent, percent] = [previous_count, previous_count.saturating_add(count)]
            .map(|done_count| (done_count.saturating_mul(100) / self.total_count).min(100));
        if percent > previous_percent {
            self.reporter.0(self.name, percent);
        }
    }
}
