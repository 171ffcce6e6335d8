//! The pending bytes that one member may have at this node.
//!
//! All members have the same share, so only the busiest are limited (max-min fairness). The share
//! shrinks while a stage of the pipeline keeps a standing queue, and grows back otherwise. So the
//! queue stays short under overload, and the excess is refused at once.

/// While the table is less full than this fraction, a queue is due to a stall and not to load, and
/// refusing requests would not shorten it.
const MIN_LOAD_DIVISOR: usize = 32;

/// Up to this pressure a node leaves the decrease to the busiest lanes, since all nodes verify and
/// execute a flood that enters through one. Beyond it, their owners are not to be relied on.
const MAX_TOLERATED_PRESSURE: f64 = 4.0;

const DECREASE_FACTOR: f64 = 0.6;
const INCREASE_FACTOR: f64 = 1.15;
const MIN_SHARE_BYTES: usize = 512;

/// After this many samples without congestion the overload is over, and the share doubles instead.
const RECOVERY_SAMPLE_COUNT: u32 = 10;

/// The node's load at one instant. The constants assume a sample every 100 ms.
#[derive(Clone, Copy, Debug)]
pub struct LoadSample {
    /// The longest queue relative to its target. Above 1, the node is congested.
    pub pressure: f64,
    /// The unordered bytes of this node's lane, relative to the lane that has the most.
    pub relative_lane_load: f64,
    pub pending_bytes: usize,
    /// The pending bytes of the member that has the most.
    pub max_member_bytes: usize,
}

#[derive(Debug)]
pub struct MemberShare {
    capacity_bytes: usize,
    share_bytes: usize,
    last_pressure: f64,
    uncongested_sample_count: u32,
}

impl MemberShare {
    /// `capacity_bytes` is the size of the pending table, of which a member gets at most half.
    pub fn new(capacity_bytes: usize) -> Self {
        let share_bytes = capacity_bytes / 2;
        Self {
            capacity_bytes,
            share_bytes,
            last_pressure: 0.0,
            uncongested_sample_count: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.share_bytes
    }

    pub fn record_sample(&mut self, sample: LoadSample) {
        let is_loaded = sample.pending_bytes > self.capacity_bytes / MIN_LOAD_DIVISOR;
        let is_responsible =
            sample.relative_lane_load > DECREASE_FACTOR || sample.pressure > MAX_TOLERATED_PRESSURE;
        let pressure = if is_loaded && is_responsible {
            sample.pressure
        } else {
            0.0
        };
        let last_pressure = std::mem::replace(&mut self.last_pressure, pressure);
        let target_bytes = if pressure <= 1.0 {
            self.uncongested_sample_count = self.uncongested_sample_count.saturating_add(1);
            let has_recovered = self.uncongested_sample_count > RECOVERY_SAMPLE_COUNT;
            self.share_bytes as f64 * if has_recovered { 2.0 } else { INCREASE_FACTOR }
        } else if last_pressure > 1.0 && pressure > last_pressure {
            self.uncongested_sample_count = 0;
            self.share_bytes.min(sample.max_member_bytes) as f64 * DECREASE_FACTOR
        } else {
            // One sample may be a burst, and a queue that does not grow needs no further decrease.
            return;
        };
        self.share_bytes = (target_bytes as usize)
            .max(MIN_SHARE_BYTES)
            .min(self.capacity_bytes / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY_BYTES: usize = 12_000_000;

    fn record_pressures(share: &mut MemberShare, pending_bytes: usize, pressures: &[f64]) -> usize {
        for &pressure in pressures {
            let max_member_bytes = pending_bytes / 2;
            share.record_sample(LoadSample {
                pressure,
                relative_lane_load: 1.0,
                pending_bytes,
                max_member_bytes,
            });
        }
        share.bytes()
    }

    #[test]
    fn bursts_and_stalls_at_low_load_leave_the_share_alone() {
        let mut share = MemberShare::new(CAPACITY_BYTES);
        let burst = [0.1, 9.0, 0.1, 9.0, 4.0, 2.0];
        assert_eq!(
            record_pressures(&mut share, 2_000_000, &burst),
            CAPACITY_BYTES / 2
        );
        assert_eq!(
            record_pressures(&mut share, 100_000, &[2.0, 4.0, 8.0]),
            CAPACITY_BYTES / 2
        );
    }

    #[test]
    fn lightly_loaded_lane_shrinks_its_share_only_under_high_pressure() {
        let mut share = MemberShare::new(CAPACITY_BYTES);
        let shares = [2.0, 3.0, 5.0, 6.0].map(|pressure| {
            share.record_sample(LoadSample {
                pressure,
                relative_lane_load: 0.2,
                pending_bytes: 2_000_000,
                max_member_bytes: 1_000_000,
            });
            share.bytes()
        });
        assert_eq!(shares, [6_000_000, 6_000_000, 6_000_000, 600_000]);
    }

    #[test]
    fn growing_queue_shrinks_the_share_and_its_end_restores_it() {
        let mut share = MemberShare::new(CAPACITY_BYTES);
        assert_eq!(
            record_pressures(&mut share, 2_000_000, &[2.0, 3.0]),
            600_000
        );
        assert_eq!(
            record_pressures(
                &mut share,
                2_000_000,
                &Vec::from_iter((4..34).map(f64::from))
            ),
            MIN_SHARE_BYTES
        );
        assert_eq!(
            record_pressures(&mut share, 2_000_000, &[0.5; 25]),
            CAPACITY_BYTES / 2
        );
    }
}
