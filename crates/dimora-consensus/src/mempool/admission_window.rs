//! L4: the bytes that this node may have admitted and not seen certified.
//!
//! A batch that was sealed with `n` bytes in flight and took `d` to be certified shows a rate of `n / d`.
//! The window is that rate times a target delay, so the lane's queue is bounded in time, whichever of the
//! links, disks, verifiers or the peers' limits on acks is the bottleneck. No primary has a part in a
//! certificate, so a slow master cannot throttle the load that exposes it.
//!
//! A longer route looks like a queue, but a smaller window does not shorten it. `route_delay.rs` tells
//! them apart. A queue may also be caused by lanes that ignore it, so the window keeps the room for a
//! protected rate while a few other lanes are much busier than the rest.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::Height;

use super::route_delay::{RouteDelay, Sample};
use crate::api::compute_window_bytes;
use crate::config::MIN_WINDOW_BYTES;
use crate::lanes::LaneShare;
use crate::peers::CertificationTime;

/// The time constants with which the window follows late certificates, and returns to its initial size.
const DECREASE_TIME: Duration = Duration::from_millis(200);
const RESET_TIME: Duration = Duration::from_secs(2);

/// The window grows by at most this factor per certification time.
const MAX_GROWTH_FACTOR: f64 = 2.0;

const BATCHES_PER_WINDOW: usize = 4;

/// One late certificate may follow a pause, so it moves the window at most this far towards its estimate.
const MAX_SAMPLE_WEIGHT: f64 = 0.5;

/// A delay is sudden if it is at most this much above a multiple of the longest recent gap between
/// certificates. A certificate waits for several syncs in a row, and each can cause a gap.
const MAX_GRADUAL_DELAY: Duration = Duration::from_millis(100);
const GAP_MULTIPLE: u32 = 3;

/// A longer gap is a stall, whose backlog must wait where the banks are served fairly.
const MAX_GAP: Duration = Duration::from_secs(1);

/// The window covers a recent gap of up to this length on top of its target.
const MAX_JITTER: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
struct SealedBatch {
    height: Height,
    byte_count: usize,
    /// The uncertified bytes up to and including this batch, when it was sealed.
    in_flight_bytes: usize,
    sealed_at: Duration,
    was_calm: bool,
}

#[derive(Debug)]
pub struct AdmissionWindow {
    limit_bytes: f64,
    /// An idle lane admits this much at once. Only a delay above [`RouteDelay::get_max_target`] lowers
    /// the window further.
    initial_bytes: f64,
    /// The room for the protected rate, which takes precedence over `limit_bytes`.
    protected_bytes: f64,
    /// The upper bound while the lane's acks are paced.
    share_bytes: Option<usize>,
    /// The greatest rate that the certificates have shown, which fades with `RESET_TIME`.
    certified_bytes_per_s: f64,
    /// The lane's window of heights bounds them.
    uncertified: VecDeque<SealedBatch>,
    uncertified_bytes: usize,
    route: RouteDelay,
    sampled_at: Duration,
    queueing_until: Duration,
    /// The longest recent time for which a batch was late and none was certified, and when that expires.
    longest_gap: Duration,
    gap_expires_at: Duration,
    is_delay_sudden: bool,
}

impl AdmissionWindow {
    pub fn new(initial_bytes: usize) -> Self {
        let initial_bytes = initial_bytes as f64;
        Self {
            limit_bytes: initial_bytes,
            initial_bytes,
            protected_bytes: 0.0,
            share_bytes: None,
            certified_bytes_per_s: 0.0,
            uncertified: VecDeque::new(),
            uncertified_bytes: 0,
            route: RouteDelay::default(),
            sampled_at: Duration::ZERO,
            queueing_until: Duration::ZERO,
            longest_gap: Duration::ZERO,
            gap_expires_at: Duration::ZERO,
            is_delay_sudden: false,
        }
    }

    pub fn limit_bytes(&self) -> usize {
        let limit_bytes = self.limit_bytes.max(self.protected_bytes) as usize;
        limit_bytes.min(self.share_bytes.unwrap_or(usize::MAX))
    }

    /// Limits the window to what is acked within the target delay. The certificates would show a falling
    /// share only after the lane had filled, and small banks would wait behind all of that.
    pub fn set_share(&mut self, share: Option<LaneShare>) {
        let target_s = self.route.get_target().as_secs_f64();
        self.share_bytes = share.map(|share| {
            let operation_count = share.operations_per_s * target_s + share.credit;
            compute_window_bytes(MIN_WINDOW_BYTES, operation_count as usize)
        });
    }

    /// Lets the lane carry `bytes_per_s` although its certificates are late. The delay may have a cause
    /// in this lane too, such as its uplink, so the lane's queue still ends at the greatest target.
    pub fn protect_rate(&mut self, bytes_per_s: f64, running_time: Duration) {
        let delay = self.get_baseline() + self.get_queueing_delay(running_time);
        let max_bytes = self.certified_bytes_per_s * self.route.get_max_target().as_secs_f64();
        self.protected_bytes = (bytes_per_s * delay.as_secs_f64()).min(max_bytes);
    }

    /// Peers pace their acks by whole batches, so a large one would make the certificates come in bursts.
    /// But the lane may have only `max_batch_count` uncertified batches, which must not limit its rate.
    pub fn get_max_batch_bytes(&self, max_batch_count: Height) -> usize {
        match self.uncertified.len() + BATCHES_PER_WINDOW < max_batch_count as usize {
            true => self.limit_bytes() / BATCHES_PER_WINDOW,
            false => usize::MAX,
        }
    }

    pub fn uncertified_bytes(&self) -> usize {
        self.uncertified_bytes
    }

    /// Returns how long a batch takes to be certified without a queue.
    pub fn get_baseline(&self) -> Duration {
        self.route.get_baseline()
    }

    /// Returns by how much the oldest uncertified batch is older than the baseline.
    pub fn get_queueing_delay(&self, running_time: Duration) -> Duration {
        let oldest = self.uncertified.front();
        oldest.map_or(Duration::ZERO, |batch| {
            running_time.saturating_sub(batch.sealed_at + self.get_baseline())
        })
    }

    /// Returns the part of a delay that the recent gaps between certificates explain. A standing queue
    /// delivers them evenly, whereas slow syncs and late threads interrupt them at any load.
    /// On full links, large batches do too.
    pub fn get_jitter(&self) -> Duration {
        self.longest_gap.min(MAX_JITTER) * u32::from(!self.route.has_link_queue())
    }

    /// Call it at each tick.
    pub fn classify_delay(&mut self, running_time: Duration) {
        let delay = self.get_queueing_delay(running_time);
        let gap = delay.min(running_time - self.sampled_at);
        // A gap counts for as long as the delay that it has brought lasts, and does not grow.
        let is_lasting = self.is_delay_sudden && delay > MAX_GRADUAL_DELAY;
        if gap >= self.longest_gap || (running_time >= self.gap_expires_at && !is_lasting) {
            self.longest_gap = gap;
            self.gap_expires_at = running_time + RESET_TIME;
        }
        self.is_delay_sudden = self.longest_gap <= MAX_GAP
            && delay <= GAP_MULTIPLE * self.longest_gap + MAX_GRADUAL_DELAY;
    }

    /// The delay of a paced lane is a queue, however it has started.
    pub fn is_delay_sudden(&self) -> bool {
        self.is_delay_sudden && self.share_bytes.is_none()
    }

    /// Returns true if batches have queued in the last seconds.
    pub fn is_congested(&self, running_time: Duration) -> bool {
        running_time < self.queueing_until
    }

    /// Returns true if a batch is late, and none has been certified for the target delay.
    pub fn is_stalled(&self, running_time: Duration) -> bool {
        let oldest = self.uncertified.front();
        oldest.is_some_and(|it| {
            running_time > it.sealed_at.max(self.sampled_at) + self.route.get_target()
        })
    }

    pub fn set_expected_time(&mut self, time: CertificationTime) {
        self.route.set_expected_time(time);
    }

    pub fn record_batch(&mut self, height: Height, byte_count: usize, running_time: Duration) {
        self.uncertified_bytes += byte_count;
        self.uncertified.push_back(SealedBatch {
            height,
            byte_count,
            in_flight_bytes: self.uncertified_bytes,
            sealed_at: running_time,
            was_calm: self.route.is_calm(),
        });
    }

    pub fn record_certified(&mut self, certified_height: Height, running_time: Duration) {
        let mut newest = None;
        while let Some(batch) = (self.uncertified).pop_front_if(|it| it.height <= certified_height)
        {
            self.uncertified_bytes -= batch.byte_count;
            newest = Some(batch);
        }
        let Some(batch) = newest else { return };
        let delay = (running_time - batch.sealed_at).max(Duration::from_millis(1));
        let is_near = |bound: f64| (0.9..1.1).contains(&(self.limit_bytes / bound));
        let sample = Sample {
            in_flight_bytes: batch.in_flight_bytes,
            delay,
            is_window_full: 2 * batch.in_flight_bytes > self.limit_bytes(),
            is_window_minimal: is_near(self.initial_bytes) || is_near(get_min_bytes(delay)),
            was_calm: batch.was_calm,
            elapsed: running_time - self.sampled_at,
        };
        self.sampled_at = running_time;
        self.route.record_sample(sample);
        if sample.delay > (self.get_baseline() + self.route.get_target()) / 2 {
            self.queueing_until = running_time + RESET_TIME;
        }
        self.adjust_limit(sample);
    }

    fn adjust_limit(&mut self, sample: Sample) {
        let bytes_per_s = sample.in_flight_bytes as f64 / sample.delay.as_secs_f64();
        let decay = RESET_TIME.div_duration_f64(RESET_TIME + sample.elapsed);
        self.certified_bytes_per_s = bytes_per_s.max(self.certified_bytes_per_s * decay);
        let max_target = self.route.get_max_target();
        let target = (self.route.get_target() + self.get_jitter()).min(max_target);
        let mut lower_bound = bytes_per_s * max_target.as_secs_f64();
        if sample.delay <= max_target {
            lower_bound = lower_bound.max(self.limit_bytes);
        }
        let estimate = (bytes_per_s * target.as_secs_f64())
            .min(sample.in_flight_bytes as f64 * MAX_GROWTH_FACTOR)
            .max(lower_bound.min(self.initial_bytes))
            .max(get_min_bytes(sample.delay));
        if sample.delay <= target {
            let weight = sample.elapsed.div_duration_f64(RESET_TIME).min(1.0);
            self.limit_bytes += (self.initial_bytes - self.limit_bytes) * weight;
        } else {
            let weight = sample.elapsed.div_duration_f64(DECREASE_TIME);
            self.limit_bytes += (estimate - self.limit_bytes) * weight.min(MAX_SAMPLE_WEIGHT);
        }
        self.limit_bytes = self.limit_bytes.max(estimate);
    }
}

fn get_min_bytes(delay: Duration) -> f64 {
    MIN_WINDOW_BYTES as f64 * delay.as_secs_f64().max(1.0)
}

#[cfg(test)]
mod tests;
