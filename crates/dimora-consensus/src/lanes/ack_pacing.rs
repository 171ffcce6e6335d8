//! L5: limits how much of each lane this node acks, so that a busy lane cannot delay the others.
//!
//! Two limits apply to every lane: a share of the executor's queue (`execution_share.rs`), and a
//! rate (`lane_rate.rs`).

use std::time::Duration;

use dimora_types::Height;

use super::execution_share::ExecutionShare;
use super::lane::{Lane, Load};
use super::lane_rate::LaneRate;
use crate::config::Config;
use crate::environment::Environment;

/// The part of a certificate's or a write's delay that is not a queue. By withholding their acks, f nodes
/// can add the round trip to the farthest correct node.
const DELAY_ALLOWANCE: Duration = Duration::from_millis(100);

/// The work that waits in this node's queues.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// The blocks between these two heights wait for the executor.
    pub executed_height: Height,
    pub durable_height: Height,
    /// How late this node's own certificates are. That covers its links, and its peers' disks and verifiers.
    pub certificate_delay: Duration,
    /// For how long the current group commit has been in flight.
    pub write_delay: Duration,
}

#[derive(Debug)]
pub struct AckPacer {
    execution_share: ExecutionShare,
    lane_rate: LaneRate,
}

impl AckPacer {
    pub fn new(config: &Config) -> Self {
        Self {
            execution_share: ExecutionShare::new(config.lane_budget_bytes),
            lane_rate: LaneRate::new(config.lane_budget_bytes),
        }
    }

    pub fn update_limits(&mut self, env: &Environment, backlog: Backlog, lanes: &mut [Lane]) {
        self.update_shares(env, backlog, lanes);
        self.update_rates(env, backlog, lanes);
    }

    fn update_shares(&mut self, env: &Environment, backlog: Backlog, lanes: &mut [Lane]) {
        let loads = lanes.iter_mut().map(Lane::measure_outstanding_load);
        let greatest_count = loads.map(|load| load.operation_count).max().unwrap_or(0);
        let share = self.execution_share.update_share(
            backlog.executed_height,
            backlog.durable_height,
            greatest_count,
            env.uptime(),
        );
        for lane in lanes {
            let held_count = lane.measure_held_operations(env.uptime());
            lane.pacing.limit = Load {
                bytes: env.config.lane_budget_bytes,
                operation_count: (share + held_count).min(self.execution_share.get_max_share()),
            };
        }
    }

    fn update_rates(&mut self, env: &Environment, backlog: Backlog, lanes: &mut [Lane]) {
        let delay = (backlog.certificate_delay.max(backlog.write_delay))
            .saturating_sub(DELAY_ALLOWANCE)
            .max(self.execution_share.get_delay(env.uptime()));
        let accounts = lanes.iter_mut().map(|lane| &mut lane.pacing.rate_account);
        let mut accounts: Vec<_> = accounts.collect();
        self.lane_rate
            .update_accounts(&mut accounts, env.node.index(), delay, env.uptime());
    }
}
