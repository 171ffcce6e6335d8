//! How much slower than the rules' fixed limits assume the cluster is. The limits grow by multiples
//! of that excess, so that a primary is not replaced for being as slow as a quorum of nodes (P4).

use std::time::Duration;

use crate::limits::{MAX_EXCESS_LATENCY, NOMINAL_LATENCY};
use crate::watchdog::Conditions;

/// The estimate rises by at most this multiple of the elapsed time. The stale samples that follow an
/// outage or a pause of this node thus hardly count.
const RISE_FACTOR: u32 = 2;
/// While a batch is late, the estimate falls by at most this fraction of the elapsed time. Every limit
/// thus falls more slowly than time passes, and a slow period's batches are judged by its limits.
const FALL_DIVISOR: u32 = 8;

#[derive(Default)]
pub struct LatencyEstimate(Duration);

impl LatencyEstimate {
    /// `elapsed` is the observation time since the last sample.
    pub fn record_sample(
        &mut self,
        conditions: Conditions,
        has_late_batch: bool,
        elapsed: Duration,
    ) {
        let limit = NOMINAL_LATENCY + MAX_EXCESS_LATENCY + conditions.sync_duration * 2;
        let fall_divisor = if has_late_batch { FALL_DIVISOR } else { 1 };
        let lowest = self.0.saturating_sub(elapsed / fall_divisor);
        let highest = self.0 + elapsed * RISE_FACTOR;
        self.0 = conditions.quorum_latency.min(limit).clamp(lowest, highest);
    }

    pub fn get_excess(&self) -> Duration {
        self.0.saturating_sub(NOMINAL_LATENCY)
    }
}
