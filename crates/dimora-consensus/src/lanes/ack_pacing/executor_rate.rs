//! The operations per second that this node acks in all lanes together.
//!
//! It is the executor's measured speed, times a factor that keeps its queue at a target. So a burst is
//! limited before it reaches the executor, and waits at admission, where banks are served fairly.

use std::time::Duration;

/// The work that the executor's queue holds in an overload.
const TARGET_DELAY: Duration = Duration::from_millis(100);

/// The time in which a deviation from the target is corrected. It is twice that from an ack to a block.
const CORRECTION_TIME: Duration = Duration::from_millis(400);
const MIN_FACTOR: f64 = 0.5;

/// The factor once the queue has been below its target for `CONGESTION_DURATION`. Small blocks
/// understate the speed, and a rising load must not wait for the measurement.
const UNCONGESTED_FACTOR: f64 = 2.0;
const CONGESTION_DURATION: Duration = Duration::from_secs(1);

/// `MIN_FACTOR` applies once the executor has had no block for this long, while as much work waits to be
/// ordered. A hostile successor can put all of that in one block, whose requests then wait for the whole block.
/// The master is then beyond the watchdog's margin, so it gains nothing from the lower load.
const STALL_DURATION: Duration = Duration::from_secs(1);

/// This factor drains a queue beyond `MAX_DELAY`, which every small bank waits for.
const DRAIN_FACTOR: f64 = 0.25;
const MAX_DELAY: Duration = Duration::from_millis(1500);

/// The time constant with which past blocks lose their weight. Idle time counts for a tenth.
const MEMORY_DURATION: Duration = Duration::from_millis(500);
const IDLE_TIME_DIVISOR: u32 = 10;

/// The speed of an idle executor counts as much as a measurement of this length.
const PRIOR_DURATION: Duration = Duration::from_millis(10);

/// The operations that this node has acked or seen certified, and has not executed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Workload {
    pub total_count: usize,
    /// Those in the executor's blocks.
    pub queued_count: usize,
    /// Those in the oldest of its blocks.
    pub running_count: usize,
    /// Up to this many of the queued ones would be executed by now, had the master ordered them promptly.
    pub released_count: usize,
}

#[derive(Debug)]
pub struct ExecutorRate {
    min_rate: f64,
    idle_speed: f64,
    /// The blocks that the executor has been given and has not finished.
    block_count: usize,
    /// When the executor started on the oldest of those.
    started_at: Duration,
    /// Decayed sums over the executed blocks, as of `executed_at`.
    operation_sum: f64,
    busy_s: f64,
    executed_at: Duration,
    congested_until: Duration,
}

impl ExecutorRate {
    /// Both arguments are in operations per second. `min_rate` holds however long the queue is.
    pub fn new(min_rate: f64, idle_speed: f64) -> Self {
        Self {
            min_rate,
            idle_speed,
            block_count: 0,
            started_at: Duration::ZERO,
            operation_sum: 0.0,
            busy_s: 0.0,
            executed_at: Duration::ZERO,
            congested_until: Duration::ZERO,
        }
    }

    pub fn block_count(&self) -> usize {
        self.block_count
    }

    pub fn record_blocks(&mut self, block_count: usize, running_time: Duration) {
        if self.block_count == 0 {
            self.started_at = running_time;
        }
        self.block_count += block_count;
    }

    /// Notes that the oldest block, which has `operation_count` operations, is executed.
    pub fn record_execution(&mut self, operation_count: usize, running_time: Duration) {
        let busy_time = running_time - self.started_at;
        let elapsed = busy_time + (self.started_at - self.executed_at) / IDLE_TIME_DIVISOR;
        let decay = MEMORY_DURATION.div_duration_f64(MEMORY_DURATION + elapsed);
        self.operation_sum = self.operation_sum * decay + operation_count as f64;
        self.busy_s = self.busy_s * decay + busy_time.as_secs_f64();
        self.block_count = self.block_count.saturating_sub(1);
        self.executed_at = running_time;
        self.started_at = running_time;
    }

    /// Returns how long the executor still needs for its blocks, apart from `workload.released_count`.
    pub fn estimate_delay(&self, workload: Workload, running_time: Duration) -> Duration {
        let speed = self.estimate_speed(workload, running_time);
        let finished_count =
            (speed * self.get_running_s(running_time)).min(workload.running_count as f64);
        let queued_count = (workload.queued_count).saturating_sub(workload.released_count);
        Duration::from_secs_f64((queued_count as f64 - finished_count).max(0.0) / speed)
    }

    pub fn update_rate(&mut self, workload: Workload, running_time: Duration) -> f64 {
        let speed = self.estimate_speed(workload, running_time);
        let delay = self.estimate_delay(workload, running_time);
        let whole_queue = Workload {
            released_count: 0,
            ..workload
        };
        if self.estimate_delay(whole_queue, running_time) > TARGET_DELAY {
            self.congested_until = running_time + CONGESTION_DURATION;
        }
        let is_stalled = self.block_count == 0
            && running_time >= self.executed_at + STALL_DURATION
            && workload.total_count as f64 >= speed * STALL_DURATION.as_secs_f64();
        let factor = if delay > MAX_DELAY {
            DRAIN_FACTOR
        } else if is_stalled {
            MIN_FACTOR
        } else if running_time < self.congested_until {
            let excess_s = delay.as_secs_f64() - TARGET_DELAY.as_secs_f64();
            MIN_FACTOR.max(1.0 - excess_s / CORRECTION_TIME.as_secs_f64())
        } else {
            UNCONGESTED_FACTOR
        };
        self.min_rate.max(speed * factor)
    }

    fn get_running_s(&self, running_time: Duration) -> f64 {
        match self.block_count {
            0 => 0.0,
            _ => (running_time - self.started_at).as_secs_f64(),
        }
    }

    /// A block that takes longer than expected lowers the estimate before it ends.
    fn estimate_speed(&self, workload: Workload, running_time: Duration) -> f64 {
        let prior_s = PRIOR_DURATION.as_secs_f64();
        let operation_sum = self.operation_sum + self.idle_speed * prior_s;
        let busy_s = self.busy_s + prior_s;
        let max_speed = (operation_sum + workload.running_count as f64)
            / (busy_s + self.get_running_s(running_time));
        max_speed.min(operation_sum / busy_s)
    }
}
