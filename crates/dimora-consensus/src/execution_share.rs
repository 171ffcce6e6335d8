//! L5: the number of operations that a lane may have between this node's ack and their execution.
//!
//! A lane has the least share, plus as many operations as have gone all the way from the ack to their
//! execution within the last horizon. So beyond the least shares, the lanes together hold only what this
//! node has just completed in one horizon, whichever of its resources is the slowest. A share doubles
//! per round trip while there is no queue, and is the least one as soon as the queue exceeds the horizon.

use std::collections::VecDeque;
use std::time::Duration;

use crate::timers::CONTROL_PERIOD;

/// The least share is one operation per this many bytes of a lane's budget. By default that is about
/// a second of the busiest lane's peak, so a delay that the load does not cause throttles no lane.
const BUDGET_BYTES_PER_OPERATION: usize = 1024;

/// The greatest share, as a multiple of the least. It is more than the budget holds of single transfers.
/// It bounds what hostile lanes can add while the master holds all lanes.
const MAX_SHARE_MULTIPLE: usize = 8;

/// The least share of the one busiest lane, as a multiple of the others'. A bulk load starts from there,
/// so that its first round trips are not late enough for the bank to change its entry node.
const BUSIEST_SHARE_MULTIPLE: usize = 3;

/// Without a queue, an acked batch is executed within about twice the baseline of a certificate. A share
/// keeps growing only if the horizon is more than twice that.
const HORIZON_BASELINE_MULTIPLE: u32 = 5;

/// `baseline` is the time to a certificate without a queue.
pub fn compute_horizon(baseline: Duration) -> Duration {
    CONTROL_PERIOD.max(HORIZON_BASELINE_MULTIPLE * baseline)
}

#[derive(Debug, Default)]
pub struct LaneUsage {
    /// The result of the lane's [`CompletionCounter`].
    pub completed_count: usize,
    /// The operations that wait for the master.
    pub held_count: usize,
    /// Set for exactly one lane, which has the most operations outstanding.
    pub is_busiest: bool,
}

impl LaneUsage {
    /// Returns the lane's share in operations.
    pub fn compute_share(&self, lane_budget_bytes: usize) -> usize {
        let min_share = lane_budget_bytes.div_ceil(BUDGET_BYTES_PER_OPERATION);
        let busiest_share = usize::from(self.is_busiest) * BUSIEST_SHARE_MULTIPLE * min_share;
        let share = (min_share + self.completed_count).max(busiest_share);
        (share + self.held_count).min(MAX_SHARE_MULTIPLE * min_share)
    }
}

/// Counts the operations of one lane that were both acked and executed within the horizon.
#[derive(Debug, Default)]
pub struct CompletionCounter {
    executed_total: usize,
    /// An uptime, and the operations that were executed or outstanding then. Oldest first.
    acked_totals: VecDeque<(Duration, usize)>,
}

impl CompletionCounter {
    pub fn record_execution(&mut self, operation_count: usize) {
        self.executed_total += operation_count;
    }

    /// Samples the lane's `outstanding_count`, and returns the count.
    pub fn update_count(
        &mut self,
        outstanding_count: usize,
        horizon: Duration,
        uptime: Duration,
    ) -> usize {
        (self.acked_totals).push_back((uptime, self.executed_total + outstanding_count));
        let expired_count = (self.acked_totals).partition_point(|(at, _)| *at + horizon < uptime);
        self.acked_totals.drain(..expired_count);
        // A lane is executed in order, so all beyond the oldest total was acked after that sample.
        self.executed_total.saturating_sub(self.acked_totals[0].1)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const TICK_MS: u64 = 25;
    const MIN_SHARE: usize = 1000;

    /// A lane whose operations reach the executor two baselines after their ack.
    #[derive(Default)]
    struct Fixture {
        counter: CompletionCounter,
        baseline_ms: u64,
        executed_per_tick: usize,
        /// The time of each outstanding operation's ack.
        outstanding: VecDeque<u64>,
        share: usize,
        max_wait_ms: u64,
    }

    impl Fixture {
        fn new(baseline_ms: u64, executed_per_tick: usize) -> Self {
            Self {
                baseline_ms,
                executed_per_tick,
                ..Self::default()
            }
        }

        /// Offers `offered_count` operations per tick. Returns the executed operations per tick.
        fn run_lane(&mut self, ticks: Range<u64>, offered_count: usize) -> usize {
            let horizon = compute_horizon(Duration::from_millis(self.baseline_ms));
            let initial_total = self.counter.executed_total;
            for now_ms in ticks.clone().map(|tick| tick * TICK_MS) {
                let executed_count = (self.outstanding)
                    .partition_point(|at_ms| at_ms + 2 * self.baseline_ms <= now_ms)
                    .min(self.executed_per_tick);
                for at_ms in self.outstanding.drain(..executed_count) {
                    self.max_wait_ms = self.max_wait_ms.max(now_ms - at_ms);
                }
                self.counter.record_execution(executed_count);
                let (count, uptime) = (self.outstanding.len(), Duration::from_millis(now_ms));
                let completed_count = self.counter.update_count(count, horizon, uptime);
                let usage = LaneUsage {
                    completed_count,
                    ..LaneUsage::default()
                };
                self.share = usage.compute_share(MIN_SHARE * BUDGET_BYTES_PER_OPERATION);
                let acked_count = offered_count.min(self.share.saturating_sub(count));
                self.outstanding.resize(count + acked_count, now_ms);
            }
            (self.counter.executed_total - initial_total) / ticks.count()
        }
    }

    #[test]
    fn flood_in_any_pulses_queues_at_most_the_horizon_and_the_least_share() {
        for executed_per_tick in [25, 50, 100] {
            for pulse_ticks in [4, 20, 40, 400] {
                let mut fixture = Fixture::new(50, executed_per_tick);
                for tick in 0..2000 {
                    let is_pulse = tick / pulse_ticks % 2 == 1;
                    fixture.run_lane(tick..tick + 1, if is_pulse { usize::MAX } else { 0 });
                }
                // The horizon is 500 ms, and the path to the executor takes 100 ms.
                let min_share_ms = (MIN_SHARE / executed_per_tick) as u64 * TICK_MS;
                assert!(
                    (min_share_ms..=500 + min_share_ms + 100).contains(&fixture.max_wait_ms),
                    "executed_per_tick={executed_per_tick} pulse_ticks={pulse_ticks} max_wait_ms={}",
                    fixture.max_wait_ms
                );
            }
        }
    }

    #[test]
    fn one_lane_gets_the_whole_executor_on_short_and_long_paths() {
        for (baseline_ms, executed_per_tick) in [(50, 1000), (150, 400), (600, 100)] {
            let mut fixture = Fixture::new(baseline_ms, executed_per_tick);
            fixture.run_lane(0..1000, usize::MAX);
            assert_eq!(fixture.run_lane(1000..2000, usize::MAX), executed_per_tick);
        }
    }

    #[test]
    fn share_grows_within_a_second_and_is_not_kept_while_the_lane_is_idle() {
        let mut fixture = Fixture::new(50, 1000);
        fixture.run_lane(0..40, usize::MAX);
        assert_eq!(fixture.share, MAX_SHARE_MULTIPLE * MIN_SHARE);
        fixture.run_lane(40..81, 0);
        assert_eq!(fixture.share, MIN_SHARE);
    }
}
