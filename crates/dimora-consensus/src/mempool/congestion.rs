//! Measures how long this node's batches queue on their way to a certificate, which grows when a
//! link or the other nodes cannot keep up with the lane. It does not depend on any primary.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::Height;

/// The baseline may rise by this fraction of the elapsed time, as it must when a near node fails.
const BASELINE_RISE_DIVISOR: u32 = 100;

/// A standing queue cannot raise the baseline beyond this.
const MAX_BASELINE: Duration = Duration::from_millis(300);

#[derive(Debug, Default)]
pub struct CongestionMeter {
    /// The uncertified batches with the uptime of their sealing. The lane's window bounds them.
    uncertified: VecDeque<(Height, Duration)>,
    /// The shortest recent time to a certificate, and when it was updated.
    baseline: Option<(Duration, Duration)>,
    /// What the round trips and syncs of a quorum take. It replaces `baseline` above `MAX_BASELINE`.
    expected_time: Duration,
}

impl CongestionMeter {
    pub fn set_expected_time(&mut self, expected_time: Duration) {
        self.expected_time = expected_time;
    }

    pub fn record_batch(&mut self, height: Height, uptime: Duration) {
        self.uncertified.push_back((height, uptime));
    }

    pub fn record_certified(&mut self, certified_height: Height, uptime: Duration) {
        while let Some((_, sealed_at)) = self
            .uncertified
            .pop_front_if(|(height, _)| *height <= certified_height)
        {
            let limit = self
                .baseline
                .map_or(MAX_BASELINE, |(baseline, updated_at)| {
                    MAX_BASELINE.min(baseline + (uptime - updated_at) / BASELINE_RISE_DIVISOR)
                });
            self.baseline = Some((limit.min(uptime - sealed_at), uptime));
        }
    }

    /// Returns how long a batch takes to be certified without a queue.
    pub fn get_baseline(&self) -> Duration {
        if self.expected_time > MAX_BASELINE {
            return self.expected_time;
        }
        self.baseline.map_or(MAX_BASELINE, |(baseline, _)| baseline)
    }

    /// Returns by how much the oldest uncertified batch is older than the baseline.
    pub fn get_queueing_delay(&self, uptime: Duration) -> Duration {
        let oldest = self.uncertified.front();
        oldest.map_or(Duration::ZERO, |(_, sealed_at)| {
            uptime.saturating_sub(*sealed_at + self.get_baseline())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_is_no_queue_and_a_slow_batch_does_not_become_the_baseline() {
        let mut meter = CongestionMeter::default();
        let at = Duration::from_millis;
        meter.record_batch(1, at(0));
        meter.record_certified(1, at(200));
        meter.record_batch(2, at(200));
        assert_eq!(meter.get_queueing_delay(at(400)), at(0));
        assert_eq!(meter.get_queueing_delay(at(1200)), at(800));
        meter.record_certified(2, at(1200));
        meter.record_batch(3, at(1200));
        assert_eq!(meter.get_queueing_delay(at(1500)), at(90));
    }
}
