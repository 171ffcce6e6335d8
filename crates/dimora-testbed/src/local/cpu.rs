//! Takes processor time from a node, by suspending its process.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use super::LocalCluster;
use crate::scenario::Action;

/// A node with a slow CPU runs for a share of each period, and is stopped for the rest.
const DUTY_CYCLE_US: u64 = 20_000;
const DEFAULT_SLICE_MS: u64 = 50;
/// The kernel reports CPU time in ticks of 10 ms, so reading it more often gains nothing.
const QUOTA_INTERVAL_US: u64 = 5000;
/// The most CPU time that an idle node can save up.
const MAX_BALANCE_S: f64 = 0.02;

/// A token bucket of CPU time.
pub(super) struct CpuQuota {
    balance_s: f64,
    updated_us: u64,
    used_s: f64,
}

impl CpuQuota {
    /// `used_s` is the process's total, which starts again at 0 when the node is restarted.
    fn update_balance(&mut self, core_count: f64, now_us: u64, used_s: f64) {
        let earned_s = (now_us - self.updated_us) as f64 / 1e6 * core_count;
        let spent_s = (used_s - self.used_s).max(0.0);
        self.balance_s = (self.balance_s + earned_s - spent_s).min(MAX_BALANCE_S);
        (self.updated_us, self.used_s) = (now_us, used_s);
    }
}

impl LocalCluster {
    pub(super) fn apply_suspensions(&mut self) {
        let now_us = self.get_elapsed_us();
        let phase = (now_us % DUTY_CYCLE_US) as f64 / DUTY_CYCLE_US as f64;
        for node in self.layout.local_nodes.clone() {
            let is_suspending = |action: &Action| match action {
                Action::Pause {} => true,
                Action::SlowCpu { ratio } => phase >= ratio.0,
                Action::StealCpu { ratio, slice_ms } => {
                    let slice = now_us / 1000 / slice_ms.map_or(DEFAULT_SLICE_MS, Into::into);
                    let hash = FixedState::with_seed(self.scenario.seed).hash_one((node, slice));
                    (hash as f64) < ratio.0 * u64::MAX as f64
                }
                _ => false,
            };
            let is_suspended = self.list_actions(node).any(is_suspending);
            let is_over_quota = self.update_quota(node, now_us);
            self.nodes[node].set_suspended(is_suspended || is_over_quota);
        }
    }

    /// Returns true if `node` has used more than a `limit_cpu` event allows.
    fn update_quota(&mut self, node: usize, now_us: u64) -> bool {
        let limits = self.list_actions(node).filter_map(|action| match action {
            Action::LimitCpu { core_count } => Some(core_count.0),
            _ => None,
        });
        let Some(core_count) = limits.reduce(f64::min) else {
            self.cpu_quotas.remove(&node);
            return false;
        };
        let process = &mut self.nodes[node];
        let quota = self.cpu_quotas.entry(node).or_insert_with(|| CpuQuota {
            balance_s: 0.0,
            updated_us: now_us,
            used_s: process.measure_usage().cpu_s,
        });
        if now_us >= quota.updated_us + QUOTA_INTERVAL_US {
            quota.update_balance(core_count, now_us, process.measure_usage().cpu_s);
        }
        quota.balance_s < 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_process_gets_its_quota_whatever_it_saved_while_idle() {
        let mut quota = CpuQuota {
            balance_s: 0.0,
            updated_us: 0,
            used_s: 0.0,
        };
        quota.update_balance(0.25, 100_000_000, 0.0);
        let mut used_s = 0.0;
        for step in 1..=2000 {
            // Four threads run for one interval unless the process is suspended.
            used_s += if quota.balance_s < 0.0 { 0.0 } else { 0.02 };
            quota.update_balance(0.25, 100_000_000 + step * QUOTA_INTERVAL_US, used_s);
        }
        assert!((2.48..2.56).contains(&used_s), "{used_s}");
    }
}
