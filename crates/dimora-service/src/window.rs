//! The work that this node may have uncertified: a rate x (baseline + target delay).
//!
//! The core measures the baseline beside the queues, so a farther quorum or a slower sync widens the
//! window at once. The rate follows the one load signal, the time from a request's admission to its
//! certificate less that baseline. It doubles in a round trip without a queue, and settles where
//! the target is queued.

use std::collections::VecDeque;
use std::time::Duration;

use crate::config::WorkLimits;

/// The queueing delay that an overload settles at, unless the baseline is long.
pub const TARGET_DELAY: Duration = Duration::from_millis(100);
/// The target is at least this fraction of the baseline, since a slow path has more jitter.
const BASELINE_DIVISOR: u32 = 3;
/// The oldest batch is one unfiltered sample, so it counts only beyond this multiple of the target.
const PENDING_DELAY_FACTOR: u32 = 2;
/// The rate grows faster than its target requires until this share of the target delay is queued.
const DOUBLING_SHARE: f64 = 1.0 / 3.0;
/// The most that one round trip takes from the window, so that a stall does not close it.
const MAX_DECREASE: f64 = 0.5;
/// The share of the delivered work by which an unused window shrinks.
const IDLE_DECREASE: f64 = 0.25;
const MAX_FAIR_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Window {
    limits: WorkLimits,
    /// In work per second, like `fair_rate`.
    rate: f64,
    fair_rate: f64,
    baseline: Duration,
    used: u64,
    /// The time and the queueing delay of the samples of the last `TARGET_DELAY` that no later one undercuts.
    samples: VecDeque<(Duration, Duration)>,
    late_count: u64,
}

impl Window {
    pub fn new(limits: WorkLimits) -> Self {
        Self {
            limits,
            rate: limits.idle_rate,
            fair_rate: 0.0,
            baseline: Duration::ZERO,
            used: 0,
            samples: VecDeque::new(),
            late_count: 0,
        }
    }

    /// The window passes `fair_rate` at any delay up to `MAX_FAIR_DELAY`.
    pub fn set_fair_rate(&mut self, fair_rate: f64) {
        self.fair_rate = fair_rate;
    }

    /// `queueing_delay` is that of the oldest uncertified batch, so it shows an overload before any
    /// delivery does. A full link also lengthens the pings, which must not widen the window.
    pub fn record_status(&mut self, baseline: Duration, queueing_delay: Duration, now: Duration) {
        let size = self.rate * self.get_span_s();
        self.baseline = baseline;
        // Without a recent delivery, this is a stall, and the lane keeps filling (R4).
        let is_flowing =
            (self.samples.back()).is_some_and(|(time, _)| now - *time < queueing_delay / 2);
        if is_flowing && queueing_delay > self.get_target() * PENDING_DELAY_FACTOR {
            let rate = size.min(self.used as f64) / self.get_span_s();
            self.rate = self.rate.min(rate).max(self.limits.min_rate);
        }
    }

    pub fn get_size(&self) -> u64 {
        let fair_delay = MAX_FAIR_DELAY.min(self.baseline + self.get_queueing_delay());
        let fair_size = self.fair_rate * fair_delay.as_secs_f64();
        fair_size.max(self.rate * self.get_span_s()).ceil() as u64
    }

    /// Any request passes while there is room, so no size of request is blocked for good.
    pub fn has_room(&self) -> bool {
        self.used < self.get_size()
    }

    /// Returns the number of samples that were beyond the target.
    pub fn late_count(&self) -> u64 {
        self.late_count
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    /// Returns the least recent sample, since a burst that drains by itself is no overload.
    pub fn get_queueing_delay(&self) -> Duration {
        self.samples.front().map_or(Duration::ZERO, |it| it.1)
    }

    pub fn take_work(&mut self, work: u64) {
        self.used += work;
    }

    /// Returns work that has left without a certificate.
    pub fn cancel_work(&mut self, work: u64) {
        self.used -= work;
    }

    /// `sample` is the queueing delay of the newest request of `work`.
    pub fn record_delivery(&mut self, work: u64, sample: Duration, now: Duration) {
        (self.samples).retain(|(time, delay)| now < *time + TARGET_DELAY && *delay < sample);
        self.samples.push_back((now, sample));
        let queueing_delay = self.get_queueing_delay();
        let (span_s, used, delivered) = (self.get_span_s(), self.used as f64, work as f64);
        let target = self.get_target();
        let queue_share = queueing_delay.div_duration_f64(target);
        let delay = target.max(self.baseline + queueing_delay);
        let gain = (1.0 - queue_share) * target.div_duration_f64(delay);
        let (size, gain) = if queue_share > 1.0 {
            self.late_count += 1;
            ((self.rate * span_s).min(used), gain.max(-MAX_DECREASE))
        } else {
            (
                self.rate * span_s,
                gain.max(1.0 - queue_share / DOUBLING_SHARE),
            )
        };
        // An equal step for all lanes behind one bottleneck makes their rates converge.
        let min_size = self.limits.min_rate * span_s;
        let step = (gain + min_size / size.max(used)) * delivered;
        let max_size = (self.limits.idle_rate * span_s)
            .max(2.0 * used)
            .max(size - IDLE_DECREASE * delivered);
        self.rate = (size + step).min(max_size).max(min_size) / span_s;
        self.used -= work;
    }

    fn get_span_s(&self) -> f64 {
        (self.baseline + self.get_target()).as_secs_f64()
    }

    fn get_target(&self) -> Duration {
        TARGET_DELAY.max(self.baseline / BASELINE_DIVISOR)
    }
}

#[cfg(test)]
mod tests;
