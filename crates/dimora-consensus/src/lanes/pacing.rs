//! L5: sets the limits within which each lane is acked.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::Height;

use super::Lanes;
use crate::context::Context;
use crate::execution_share::{LaneUsage, compute_horizon};
use crate::lane::Load;
use crate::timers::ROUND_TRIP;

/// The unexecuted heights that have reached the executor, with the uptime of their arrival.
#[derive(Debug, Default)]
pub struct ExecutorQueue(VecDeque<(Height, Duration)>);

impl ExecutorQueue {
    /// The queue holds the blocks above `executed_height` up to `durable_height`.
    fn record_heights(
        &mut self,
        executed_height: Height,
        durable_height: Height,
        uptime: Duration,
    ) {
        if (self.0.back()).is_none_or(|(height, _)| *height < durable_height) {
            self.0.push_back((durable_height, uptime));
        }
        self.0.retain(|(height, _)| *height > executed_height);
    }

    /// Returns for how long the oldest unexecuted block has been with the executor.
    fn get_delay(&self, uptime: Duration) -> Duration {
        (self.0.front()).map_or(Duration::ZERO, |(_, at)| uptime - *at)
    }
}

impl Lanes {
    /// Sets how much of each lane this node acks until the next tick. `baseline` is the time to a
    /// certificate without a queue.
    pub fn pace_acks(
        &mut self,
        executed_height: Height,
        durable_height: Height,
        baseline: Duration,
        queue_delay: Duration,
        context: &Context,
    ) {
        let (uptime, bytes) = (context.now.uptime, context.config.lane_budget_bytes);
        let horizon = compute_horizon(baseline);
        let counts: Vec<_> = (self.lanes.iter_mut())
            .map(|lane| lane.measure_outstanding_load().operation_count)
            .collect();
        let busiest_index = (0..counts.len()).max_by_key(|index| counts[*index]);
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            let completions = &mut lane.pacing.completions;
            let usage = LaneUsage {
                completed_count: completions.update_count(counts[index], horizon, uptime),
                held_count: lane.measure_held_operations(uptime),
                is_busiest: busiest_index == Some(index),
            };
            lane.pacing.limit = Load {
                bytes,
                operation_count: usage.compute_share(bytes),
            };
        }
        (self.executor_queue).record_heights(executed_height, durable_height, uptime);
        self.limit_lane_rates(queue_delay, context);
    }

    /// One round trip of `queue_delay` is no queue, since f nodes can add it by withholding their acks.
    fn limit_lane_rates(&mut self, queue_delay: Duration, context: &Context) {
        let uptime = context.now.uptime;
        let delay = queue_delay
            .saturating_sub(ROUND_TRIP)
            .max(self.executor_queue.get_delay(uptime));
        let lanes = self.lanes.iter_mut();
        let mut accounts: Vec<_> = lanes.map(|lane| &mut lane.pacing.rate_account).collect();
        self.lane_rate
            .update_accounts(&mut accounts, context.node.index(), delay, uptime);
    }
}
