//! By how much the recent rounds exceed `NOMINAL_ROUND`. A proposal's time stays admissible for that much
//! longer, and a backup may trail by a multiple of it. No rule about the master's primary reads it.

use std::time::Duration;

use dimora_watchdog::Conditions;
use dimora_watchdog::limits::NOMINAL_ROUND;

/// The greatest excess beyond two of this node's own syncs. A proposal's time expires after half of such
/// a round trip, so a more distant quorum cannot vote.
const MAX_EXCESS: Duration = Duration::from_secs(10);

/// The estimate rises by at most this multiple of the elapsed time. The stale samples that follow an
/// outage or a pause of this node thus hardly count.
const RISE_FACTOR: u32 = 2;
/// While a batch is late, the estimate falls by at most this fraction of the elapsed time. So the
/// proposals of a slow period are still admitted when it ends.
const FALL_DIVISOR: u32 = 8;

#[derive(Default)]
pub struct ExcessLatency(Duration);

impl ExcessLatency {
    /// `elapsed` is the time since the last sample.
    pub fn record_sample(
        &mut self,
        conditions: Conditions,
        has_late_batch: bool,
        elapsed: Duration,
    ) {
        let limit = NOMINAL_ROUND + MAX_EXCESS + conditions.own_sync * 2;
        let fall_divisor = if has_late_batch { FALL_DIVISOR } else { 1 };
        let lowest = self.0.saturating_sub(elapsed / fall_divisor);
        let highest = self.0 + elapsed * RISE_FACTOR;
        self.0 = conditions.round_duration.min(limit).clamp(lowest, highest);
    }

    pub fn get_excess(&self) -> Duration {
        self.0.saturating_sub(NOMINAL_ROUND)
    }
}
