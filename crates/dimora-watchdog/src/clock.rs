//! The clock on which the watchdog measures delays.
//!
//! Invariant: it advances only while this node runs and a quorum is responsive. A primary is thus
//! never charged for the observer's own pause, or for a period in which it could not have ordered.

use std::time::Duration;

use crate::limits::MAX_POLL_INTERVAL;

pub struct ObservationClock {
    last_call_at: Duration,
    time: Duration,
    is_running: bool,
}

impl ObservationClock {
    /// The clock is stopped, since a node that is starting has no quorum and is not polled.
    pub fn new(now: Duration) -> Self {
        Self {
            last_call_at: now,
            time: Duration::ZERO,
            is_running: false,
        }
    }

    /// Returns the observation time at the monotonic time `now`.
    pub fn get_time(&self, now: Duration) -> Duration {
        if self.is_running {
            self.time + now.saturating_sub(self.last_call_at).min(MAX_POLL_INTERVAL)
        } else {
            self.time
        }
    }

    pub fn advance_to(&mut self, now: Duration) -> Duration {
        self.time = self.get_time(now);
        self.last_call_at = self.last_call_at.max(now);
        self.time
    }

    pub fn set_running(&mut self, is_running: bool) {
        self.is_running = is_running;
    }
}
