//! Lets a lane keep the rate that it has been carrying while its certificates are suddenly late.
//!
//! A pause, slower syncs or a longer route fill the admission window although the lane could carry its
//! load, and the window follows only some round trips later. Until then requests pass at the earlier rate.
//! An overload gains nothing from that: its requests wait, which makes the rate fade.

use std::time::{Duration, Instant};

/// The time constant of the average rate.
const AVERAGING_TIME: Duration = Duration::from_secs(1);

/// Requests pass at this multiple of the average, in bursts of this duration.
const RATE_FACTOR: f64 = 1.5;
const BURST_DURATION: Duration = Duration::from_millis(200);

/// A period that ends with a queue of this much of the rate halves it. A short queue may be chance.
const HALVING_QUEUE_DURATION: Duration = Duration::from_millis(500);

pub struct SteadyRate {
    bytes_per_s: f64,
    /// Every admitted request takes from it, also one that the window has room for.
    credit_bytes: f64,
    period_bytes: usize,
    updated_at: Instant,
}

impl SteadyRate {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_s: 0.0,
            credit_bytes: 0.0,
            period_bytes: 0,
            updated_at: now,
        }
    }

    pub fn has_credit(&self, byte_count: usize) -> bool {
        self.credit_bytes >= byte_count as f64
    }

    pub fn record_admission(&mut self, byte_count: usize) {
        self.period_bytes += byte_count;
        self.credit_bytes = (self.credit_bytes - byte_count as f64).max(0.0);
    }

    /// Call it about every 100 ms. `queued_bytes` is the size of the requests that wait.
    pub fn finish_period(&mut self, queued_bytes: usize, now: Instant) {
        let elapsed_s = (now - self.updated_at).as_secs_f64();
        self.updated_at = now;
        let period_bytes = std::mem::take(&mut self.period_bytes) as f64;
        let averaging_s = AVERAGING_TIME.as_secs_f64();
        self.bytes_per_s = match queued_bytes {
            1.. => {
                let halving_bytes = self.bytes_per_s * HALVING_QUEUE_DURATION.as_secs_f64();
                self.bytes_per_s * halving_bytes / (halving_bytes + queued_bytes as f64)
            }
            0 => (self.bytes_per_s * averaging_s + period_bytes) / (averaging_s + elapsed_s),
        };
        let allowed_bytes_per_s = self.bytes_per_s * RATE_FACTOR;
        let max_credit_bytes = allowed_bytes_per_s * BURST_DURATION.as_secs_f64();
        self.credit_bytes =
            max_credit_bytes.min(self.credit_bytes + allowed_bytes_per_s * elapsed_s);
    }
}
