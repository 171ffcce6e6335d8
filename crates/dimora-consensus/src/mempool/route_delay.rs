//! Estimates how long this node's batches take to be certified without a queue, and derives the delay
//! that the admission window aims for.
//!
//! The baseline is the round trip to the current quorum, or the shortest recent time if that is longer, as it
//! is when hostile nodes answer promptly and ack late. A delay above it is taken for a queue until that is refuted,
//! and then counts as part of the route for as long as no certificate is faster.

use std::time::Duration;

use crate::peers::CertificationTime;

/// The target is the route's delay and a queue of half of that, or of this if it is more.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// The greatest target is this much above twice the long-term expected time, which no queue raises.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(600);

/// The baseline may rise by this fraction of the elapsed time, as it must when a near node acks late.
const BASELINE_RISE_DIVISOR: u32 = 100;

/// A standing queue cannot raise the baseline beyond this.
const MAX_BASELINE: Duration = Duration::from_millis(300);

/// An echo waits for up to this long for an announcement. A round trip that has recently grown by more
/// may include a queue that is still too short to be detected.
const MAX_ECHO_WAIT: Duration = Duration::from_millis(50);

/// A delay that has been late for this multiple of itself, although the window is minimal, is no queue.
const MAX_LATE_MULTIPLE: u32 = 10;

/// The time constant with which `unexplained_delay` falls while a queue stands on top of it.
const DECAY_TIME: Duration = Duration::from_secs(5);

/// The newest of the batches that were certified together.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub in_flight_bytes: usize,
    pub delay: Duration,
    pub is_window_full: bool,
    /// Set if the window is at one of its lower bounds.
    pub is_window_minimal: bool,
    /// [`RouteDelay::is_calm`] when the batch was sealed.
    pub was_calm: bool,
    /// Since the previous sample.
    pub elapsed: Duration,
}

/// Consecutive samples above the target.
#[derive(Debug, Default)]
struct LatePeriod {
    duration: Duration,
    max_in_flight_bytes: usize,
    max_delay: Duration,
}

#[derive(Debug, Default)]
pub struct RouteDelay {
    /// What the round trips and syncs of a quorum take.
    expected_time: CertificationTime,
    min_delay: Option<Duration>,
    /// A delay above the baseline that a smaller window does not shorten.
    unexplained_delay: Duration,
    previous_delay: Duration,
    is_calm: bool,
    late_period: Option<LatePeriod>,
}

impl RouteDelay {
    pub fn set_expected_time(&mut self, time: CertificationTime) {
        self.expected_time = time;
    }

    /// Returns true if the last sample was timely, and from a window with room.
    pub fn is_calm(&self) -> bool {
        self.is_calm
    }

    pub fn get_baseline(&self) -> Duration {
        let expected = self.expected_time;
        if expected.recent > MAX_BASELINE {
            return expected.recent;
        }
        let margin = MAX_ECHO_WAIT * u32::from(!expected.has_link_queue);
        let quorum_time = expected.recent.min(expected.long_term + margin);
        self.min_delay.unwrap_or(MAX_BASELINE).max(quorum_time)
    }

    pub fn has_link_queue(&self) -> bool {
        self.expected_time.has_link_queue
    }

    pub fn get_target(&self) -> Duration {
        let target = add_queue(self.get_baseline().max(self.unexplained_delay));
        target.min(self.get_max_target())
    }

    /// Returns the delay that a window below its initial size aims for.
    pub fn get_max_target(&self) -> Duration {
        self.get_expected_max_target()
            .max(add_queue(self.unexplained_delay))
    }

    fn get_expected_max_target(&self) -> Duration {
        self.expected_time.long_term * 2 + MAX_QUEUE_DELAY
    }

    pub fn record_sample(&mut self, sample: Sample) {
        self.update_estimates(sample);
        let previous_delay = std::mem::replace(&mut self.previous_delay, sample.delay);
        let is_timely = sample.delay <= self.get_target();
        self.is_calm = is_timely && !sample.is_window_full;
        if is_timely {
            self.late_period = None;
            return;
        }
        // A queue grows batch by batch, whereas a pause or a new route hits a calm lane in one step.
        let is_step = sample.delay > previous_delay * 3 / 2 + MIN_QUEUE_DELAY && sample.was_calm;
        // On a full link the other lanes keep the queue, so a long delay needs more evidence.
        let is_moderate = sample.delay <= self.get_expected_max_target();
        let period = self.late_period.get_or_insert_default();
        period.duration += sample.elapsed;
        period.max_in_flight_bytes = period.max_in_flight_bytes.max(sample.in_flight_bytes);
        period.max_delay = period.max_delay.max(sample.delay);
        let is_decrease_useless = is_moderate
            && sample.in_flight_bytes <= period.max_in_flight_bytes / 2
            && sample.delay >= period.max_delay * 3 / 4;
        let is_lasting =
            sample.is_window_minimal && period.duration > sample.delay * MAX_LATE_MULTIPLE;
        if is_step || is_decrease_useless || is_lasting {
            self.unexplained_delay = sample.delay;
            self.late_period = None;
        }
    }

    fn update_estimates(&mut self, sample: Sample) {
        let rise = match sample.is_window_full {
            true => Duration::ZERO,
            false => sample.elapsed / BASELINE_RISE_DIVISOR,
        };
        let max_delay = self.min_delay.map_or(MAX_BASELINE, |delay| delay + rise);
        self.min_delay = Some(sample.delay.min(max_delay).min(MAX_BASELINE));
        if sample.delay > self.unexplained_delay * 5 / 4 {
            let decay = DECAY_TIME.div_duration_f64(DECAY_TIME + sample.elapsed);
            self.unexplained_delay = self.unexplained_delay.mul_f64(decay);
        }
        self.unexplained_delay = self.unexplained_delay.min(sample.delay);
    }
}

fn add_queue(route_delay: Duration) -> Duration {
    route_delay + MIN_QUEUE_DELAY.max(route_delay / 2)
}
