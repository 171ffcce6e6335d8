//! The rate below which this node does not back off, because a busier lane causes the queue.
//!
//! A hostile lane ignores delay, and would get all that the correct lanes give up. The busiest lane is
//! always above its share, so correct lanes still drain their own queue. Hostile lanes can raise the
//! share only to the rate that the core grants every lane.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::NodeId;

/// The share, as a fraction of the busiest lane's rate.
const BUSIEST_LANE_FRACTION: f64 = 0.5;
/// Of the lanes' exponentially weighted rates.
const TIME_CONSTANT: Duration = Duration::from_secs(1);

pub struct FairShare {
    max_rate: f64,
    /// In certified work per second.
    lane_rates: BTreeMap<NodeId, f64>,
    updated_at: Duration,
}

impl FairShare {
    pub fn new(max_rate: f64) -> Self {
        Self {
            max_rate,
            lane_rates: BTreeMap::new(),
            updated_at: Duration::ZERO,
        }
    }

    pub fn record_work(&mut self, lane: NodeId, work: u64) {
        *self.lane_rates.entry(lane).or_default() += work as f64 / TIME_CONSTANT.as_secs_f64();
    }

    /// Returns the share in work per second.
    pub fn update_rate(&mut self, now: Duration) -> f64 {
        let decay = (-(now - self.updated_at).div_duration_f64(TIME_CONSTANT)).exp();
        self.updated_at = now;
        self.lane_rates.values_mut().for_each(|rate| *rate *= decay);
        let busiest_rate = self.lane_rates.values().copied().fold(0.0, f64::max);
        (busiest_rate * BUSIEST_LANE_FRACTION).min(self.max_rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_follows_the_busiest_lane_up_to_max_rate() {
        let mut share = FairShare::new(1000.0);
        share.record_work(NodeId(0), 100);
        share.record_work(NodeId(1), 600);
        assert_eq!(share.update_rate(Duration::ZERO), 300.0);
        share.record_work(NodeId(2), 100_000);
        assert_eq!(share.update_rate(Duration::ZERO), 1000.0);
        assert!(share.update_rate(Duration::from_secs(15)) < 1.0);
    }
}
