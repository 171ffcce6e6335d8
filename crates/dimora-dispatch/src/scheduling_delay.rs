//! Estimates how long the client's own tasks wait for the CPU, from the lateness of its timer.
//!
//! A process that lacks CPU also reads late. If it blamed the nodes, it would close good connections,
//! and the handshakes and resends would make it later still.

use std::time::Duration;

/// About how often a round trip waits for the client's CPU.
const WAKEUP_COUNT_PER_ROUND_TRIP: u32 = 4;
/// Above this sustained delay, the client itself may be the reason that a connection fails.
const MAX_SUSTAINED_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct SchedulingDelay {
    last_lateness: Duration,
    /// The peak lateness of two ticks in a row, which decays with each tick.
    sustained_delay: Duration,
}

impl SchedulingDelay {
    pub fn record_tick(&mut self, lateness: Duration) {
        self.sustained_delay = (self.sustained_delay * 7 / 8).max(lateness.min(self.last_lateness));
        self.last_lateness = lateness;
    }

    /// Returns the part of a node's silence that the client may have caused.
    pub fn estimate_round_trip_delay(&self) -> Duration {
        self.sustained_delay.max(self.last_lateness) * WAKEUP_COUNT_PER_ROUND_TRIP
    }

    pub fn is_excessive(&self) -> bool {
        self.sustained_delay > MAX_SUSTAINED_DELAY
    }
}
