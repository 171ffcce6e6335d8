//! The two clocks on which the watchdog measures delays.
//!
//! Both advance only while this node runs and a quorum is responsive. A primary is thus never charged
//! for the observer's own pause, or for a period in which it could not have ordered.
//!
//! A *round* is the time in which 2f+1 nodes complete a round trip with this node and two syncs.
//! Invariant: a round adds at most `NOMINAL_ROUND` to the round clock. Slow disks, links and processors
//! therefore stretch every limit on that clock, from the moment at which they turn slow.

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::limits::{MAX_ROUND, NOMINAL_ROUND};

/// The watchdog is polled every 25 ms, so a longer gap between calls is a pause of this node. A
/// gap counts up to this limit, so that an overloaded node still complains (W5).
const MAX_STEP: Duration = Duration::from_millis(150);

/// A reading of both clocks, or the difference of two. Each operation applies to each clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockTime {
    pub real: Duration,
    pub round: Duration,
}

impl ClockTime {
    pub fn min(self, other: Self) -> Self {
        Self {
            real: self.real.min(other.real),
            round: self.round.min(other.round),
        }
    }

    pub fn max(self, other: Self) -> Self {
        Self {
            real: self.real.max(other.real),
            round: self.round.max(other.round),
        }
    }
}

impl Add<Duration> for ClockTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self {
            real: self.real + duration,
            round: self.round + duration,
        }
    }
}

/// Saturates at zero.
impl Sub for ClockTime {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            real: self.real.saturating_sub(earlier.real),
            round: self.round.saturating_sub(earlier.round),
        }
    }
}

/// Returns the round time that `elapsed` is worth while a round takes `round_duration`.
pub fn convert_to_round_time(elapsed: Duration, round_duration: Duration) -> Duration {
    if round_duration <= NOMINAL_ROUND {
        return elapsed;
    }
    elapsed.mul_f64(NOMINAL_ROUND.div_duration_f64(round_duration.min(MAX_ROUND)))
}

pub struct ObservationClock {
    last_call_at: Duration,
    time: ClockTime,
    is_running: bool,
    /// The newest measurement of a round, or `None` while the round clock is stopped.
    round_duration: Option<Duration>,
    round_started_at: ClockTime,
}

impl ObservationClock {
    /// The clocks are stopped, since a node that is starting has no quorum and is not polled.
    pub fn new(now: Duration) -> Self {
        Self {
            last_call_at: now,
            time: ClockTime::default(),
            is_running: false,
            round_duration: None,
            round_started_at: ClockTime::default(),
        }
    }

    /// Returns the readings at the monotonic time `now`.
    pub fn get_time(&self, now: Duration) -> ClockTime {
        if !self.is_running {
            return self.time;
        }
        let step = now.saturating_sub(self.last_call_at).min(MAX_STEP);
        let round_step = match self.round_duration {
            None => Duration::ZERO,
            Some(duration) if duration <= NOMINAL_ROUND => step,
            // A round that is still getting longer would count more than once without this limit.
            Some(duration) => {
                let round_end = self.round_started_at.round + NOMINAL_ROUND;
                convert_to_round_time(step, duration).min(round_end.saturating_sub(self.time.round))
            }
        };
        ClockTime {
            real: self.time.real + step,
            round: self.time.round + round_step,
        }
    }

    pub fn advance_to(&mut self, now: Duration) -> ClockTime {
        self.time = self.get_time(now);
        self.last_call_at = self.last_call_at.max(now);
        self.time
    }

    /// Sets how the clocks advance until the next call. Without `round_duration` only the real one does.
    pub fn set_rate(&mut self, is_running: bool, round_duration: Option<Duration>) {
        self.is_running = is_running;
        self.round_duration = round_duration.map(|duration| duration.min(MAX_ROUND));
        let round_age = self.time.real - self.round_started_at.real;
        if (self.round_duration).is_some_and(|duration| round_age >= duration) {
            self.round_started_at = self.time;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls every 25 ms for 8 s. `get_round_ms` takes the elapsed milliseconds.
    fn measure_round_time_ms(get_round_ms: impl Fn(u64) -> u64) -> u128 {
        let mut clock = ObservationClock::new(Duration::ZERO);
        for elapsed_ms in (0..=8000).step_by(25) {
            clock.advance_to(Duration::from_millis(elapsed_ms));
            clock.set_rate(true, Some(Duration::from_millis(get_round_ms(elapsed_ms))));
        }
        assert_eq!(clock.time.real, Duration::from_secs(8));
        clock.time.round.as_millis()
    }

    #[test]
    fn each_round_counts_at_most_200_ms() {
        let times_ms = [0, 190, 200, 400, 2000].map(|ms| measure_round_time_ms(|_| ms));
        assert_eq!(times_ms, [8000, 8000, 8000, 4000, 800]);
    }

    #[test]
    fn sync_that_does_not_end_counts_as_one_round() {
        assert_eq!(measure_round_time_ms(|elapsed_ms| 80 + 2 * elapsed_ms), 200);
    }
}
