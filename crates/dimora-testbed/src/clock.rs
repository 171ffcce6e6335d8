//! The clock of a run: the host's monotonic clock, so that all its processes agree on the time.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct RunClock {
    origin_us: u64,
}

fn read_monotonic_us() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

impl RunClock {
    /// Returns a clock that reads 0 until `delay` has passed.
    pub fn start_after(delay: Duration) -> Self {
        Self {
            origin_us: read_monotonic_us() + delay.as_micros() as u64,
        }
    }

    pub fn get_elapsed_us(self) -> u64 {
        read_monotonic_us().saturating_sub(self.origin_us)
    }

    /// Returns the time left until the clock reads `time`.
    pub fn get_remaining(self, time: Duration) -> Duration {
        (Duration::from_micros(self.origin_us) + time)
            .saturating_sub(Duration::from_micros(read_monotonic_us()))
    }
}
