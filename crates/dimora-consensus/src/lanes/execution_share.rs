//! L5: the number of operations that each lane may have between this node's ack and their execution.
//!
//! All lanes have the same share, so a lower one binds only the busiest (max-min fairness). It
//! follows this node's own executor. Nothing that a peer claims enters it, and a stalled master
//! leaves the executor idle, so it cannot throttle the load that exposes it.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::Height;

/// The share falls when every block of one `PERIOD` has waited longer than this for the executor.
const TARGET_DELAY: Duration = Duration::from_millis(200);
const PERIOD: Duration = Duration::from_secs(1);

/// The least share is one operation per this many bytes of a lane's budget. By default that is about
/// a second of the busiest lane's peak, so a delay that the load does not cause throttles no lane.
const BUDGET_BYTES_PER_OPERATION: usize = 1024;

/// The greatest share, as a multiple of the least. It is more than the budget holds of single transfers.
/// It bounds what hostile lanes can add while the executor is idle, as when the master holds all lanes.
const MAX_SHARE_MULTIPLE: usize = 8;

#[derive(Debug)]
pub struct ExecutionShare {
    operation_count: usize,
    min_operation_count: usize,
    /// The unexecuted heights that have reached the executor, with the uptime of their arrival.
    arrivals: VecDeque<(Height, Duration)>,
    period_started_at: Duration,
    least_delay: Duration,
}

impl ExecutionShare {
    pub fn new(lane_budget_bytes: usize) -> Self {
        let min_operation_count = lane_budget_bytes.div_ceil(BUDGET_BYTES_PER_OPERATION);
        Self {
            operation_count: min_operation_count * MAX_SHARE_MULTIPLE,
            min_operation_count,
            arrivals: VecDeque::new(),
            period_started_at: Duration::ZERO,
            least_delay: Duration::ZERO,
        }
    }

    pub fn get_max_share(&self) -> usize {
        self.min_operation_count * MAX_SHARE_MULTIPLE
    }

    /// Returns for how long the oldest unexecuted block has been with the executor.
    pub fn get_delay(&self, uptime: Duration) -> Duration {
        (self.arrivals.front()).map_or(Duration::ZERO, |(_, at)| uptime - *at)
    }

    /// Samples the executor's queue, which holds the blocks above `executed_height` up to
    /// `durable_height`. Returns the share. `greatest_count` is what the busiest lane has outstanding.
    pub fn update_share(
        &mut self,
        executed_height: Height,
        durable_height: Height,
        greatest_count: usize,
        uptime: Duration,
    ) -> usize {
        if (self.arrivals.back()).is_none_or(|(height, _)| *height < durable_height) {
            self.arrivals.push_back((durable_height, uptime));
        }
        self.arrivals
            .retain(|(height, _)| *height > executed_height);
        let delay = self.get_delay(uptime);
        self.least_delay = self.least_delay.min(delay);
        if uptime >= self.period_started_at + PERIOD {
            let count = if self.least_delay > TARGET_DELAY {
                self.operation_count.min(greatest_count) / 3 * 2
            } else {
                self.operation_count + self.operation_count.div_ceil(4)
            };
            self.operation_count = count.clamp(self.min_operation_count, self.get_max_share());
            (self.period_started_at, self.least_delay) = (uptime, delay);
        }
        self.operation_count
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const TICK_MS: u64 = 25;

    /// One block arrives per tick, and waits for `delay_ms(now_ms)`. Returns the last share.
    fn run_executor(
        share: &mut ExecutionShare,
        span_ms: Range<u64>,
        delay_ms: impl Fn(u64) -> u64,
    ) -> usize {
        let shares = span_ms.step_by(TICK_MS as usize).map(|now_ms| {
            let executed_height = now_ms.saturating_sub(delay_ms(now_ms)) / TICK_MS;
            let uptime = Duration::from_millis(now_ms);
            share.update_share(executed_height, now_ms / TICK_MS, 6000, uptime)
        });
        shares.fold(0, |_, last| last)
    }

    #[test]
    fn queue_that_empties_once_per_second_does_not_lower_the_share() {
        let mut share = ExecutionShare::new(1 << 20);
        let count = run_executor(&mut share, 0..10_000, |now_ms| now_ms % 900);
        assert_eq!(count, 8192);
    }

    #[test]
    fn standing_queue_lowers_the_share_to_its_minimum_and_it_grows_again_afterwards() {
        let mut share = ExecutionShare::new(1 << 20);
        assert_eq!(run_executor(&mut share, 0..2500, |_| 500), 4000);
        assert_eq!(run_executor(&mut share, 2500..20_000, |_| 500), 1024);
        assert_eq!(run_executor(&mut share, 20_000..32_000, |_| 0), 8192);
    }
}
