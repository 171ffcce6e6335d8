//! The rate that a link keeps although it loses packets, for as long as the losses come without a queue.

use std::time::{Duration, Instant};

use super::config::INITIAL_ROUND_TRIP;

const BYTES_PER_MBIT: f64 = 125_000.0;
const MAX_FLOOR_MBIT_S: f64 = 30.0;
const MIN_FLOOR_MBIT_S: f64 = 0.5;

/// Added to the round trip, for delayed acknowledgements and for bursts.
const FLOOR_MARGIN: Duration = Duration::from_millis(20);

/// The floor follows the round trip only this far above its base, so it cannot feed a growing queue.
const MAX_FLOOR_QUEUE_DELAY: Duration = Duration::from_millis(40);

/// Returns the share of lost bytes above which a link counts as full. The longer its queue, the less
/// likely it is that a loss is random.
fn get_max_loss_ratio(queue_delay: Duration) -> f64 {
    match queue_delay.as_millis() {
        ..5 => 0.25,
        5..15 => 0.1,
        15.. => 0.0,
    }
}

/// The floor is adjusted once per round trip, but from no fewer bytes than this.
const MIN_SAMPLE_BYTES: u64 = 64 << 10;
const FLOOR_DECREASE_FACTOR: f64 = 0.7;
/// The least increase per sample.
const MIN_FLOOR_INCREASE_MBIT_S: f64 = 1.0;
/// A quiet link has few samples, so the increase grows with a sample's duration.
const FLOOR_INCREASE_MBIT_S_PER_S: f64 = 10.0;

/// The base is the least round trip of this period and the one before, so it follows a new route.
const BASE_PERIOD: Duration = Duration::from_secs(5);

/// On a path that is full, the floor stays near the delivered rate, and so below this.
const MAX_FULL_PATH_FLOOR_MBIT_S: f64 = 15.0;

/// How long one loss shows that the path loses packets.
const LOSS_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) struct Floor {
    mbit_s: f64,
    smoothed_round_trip: Duration,
    /// Of the previous period and the current one.
    least_round_trips: [Duration; 2],
    period_start: Instant,
    sample: Sample,
    queue_delay: Duration,
    lost_at: Option<Instant>,
}

#[derive(Clone)]
struct Sample {
    start: Instant,
    acked_bytes: u64,
    lost_bytes: u64,
    least_round_trip: Duration,
}

impl Sample {
    fn new(start: Instant) -> Self {
        Self {
            start,
            acked_bytes: 0,
            lost_bytes: 0,
            least_round_trip: Duration::MAX,
        }
    }
}

impl Floor {
    pub fn new(now: Instant) -> Self {
        Self {
            mbit_s: MAX_FLOOR_MBIT_S,
            smoothed_round_trip: INITIAL_ROUND_TRIP,
            least_round_trips: [Duration::MAX; 2],
            period_start: now,
            sample: Sample::new(now),
            queue_delay: Duration::ZERO,
            lost_at: None,
        }
    }

    /// Returns the delay that every packet of the last sample had. A mean would also rise while the
    /// peer's thread is busy, which delays only some packets.
    pub fn get_queue_delay(&self) -> Duration {
        self.queue_delay
    }

    /// Returns true if the path loses packets and is not full.
    pub fn has_random_loss(&self, now: Instant) -> bool {
        self.lost_at.is_some_and(|time| now < time + LOSS_LIFETIME)
            && self.mbit_s > MAX_FULL_PATH_FLOOR_MBIT_S
    }

    fn get_base_round_trip(&self) -> Duration {
        let [previous, current] = self.least_round_trips;
        previous.min(current)
    }

    pub fn get_window_bytes(&self) -> u64 {
        let max_round_trip = (self.get_base_round_trip()).saturating_add(MAX_FLOOR_QUEUE_DELAY);
        let span = self.smoothed_round_trip.min(max_round_trip) + FLOOR_MARGIN;
        (self.mbit_s * BYTES_PER_MBIT * span.as_secs_f64()) as u64
    }

    pub fn record_loss(&mut self, now: Instant, byte_count: u64) {
        self.sample.lost_bytes += byte_count;
        self.lost_at = Some(now);
    }

    pub fn record_ack(
        &mut self,
        now: Instant,
        byte_count: u64,
        round_trip: Duration,
        smoothed_round_trip: Duration,
    ) {
        self.smoothed_round_trip = smoothed_round_trip;
        // On a quiet link every acknowledgement is delayed, which only the smoothed value leaves out.
        let round_trip = round_trip.min(smoothed_round_trip);
        let [previous, current] = &mut self.least_round_trips;
        if now - self.period_start > BASE_PERIOD {
            (*previous, *current, self.period_start) = (*current, round_trip, now);
        }
        *current = round_trip.min(*current);

        let sample = &mut self.sample;
        sample.least_round_trip = sample.least_round_trip.min(round_trip);
        sample.acked_bytes += byte_count;
        if sample.acked_bytes + sample.lost_bytes >= MIN_SAMPLE_BYTES
            && now - sample.start > smoothed_round_trip
        {
            self.finish_sample(now);
        }
    }

    /// On a full link the floor falls at once to the delivered rate, which is usually far below it.
    fn finish_sample(&mut self, now: Instant) {
        let sample = std::mem::replace(&mut self.sample, Sample::new(now));
        self.queue_delay = (sample.least_round_trip).saturating_sub(self.get_base_round_trip());
        let loss_ratio = sample.lost_bytes as f64 / (sample.acked_bytes + sample.lost_bytes) as f64;
        let duration_s = (now - sample.start).as_secs_f64();
        let delivered_mbit_s = sample.acked_bytes as f64 / BYTES_PER_MBIT / duration_s;
        let increase_mbit_s =
            MIN_FLOOR_INCREASE_MBIT_S.max(FLOOR_INCREASE_MBIT_S_PER_S * duration_s);
        let mbit_s = match loss_ratio > get_max_loss_ratio(self.queue_delay) {
            true => delivered_mbit_s.min(self.mbit_s * FLOOR_DECREASE_FACTOR),
            false => self.mbit_s + increase_mbit_s,
        };
        self.mbit_s = mbit_s.clamp(MIN_FLOOR_MBIT_S, MAX_FLOOR_MBIT_S);
    }
}

#[cfg(test)]
mod tests;
