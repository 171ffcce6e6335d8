//! A rate limit with a burst allowance.

use std::time::{Duration, Instant};

/// A reading of a monotonic clock. Code that has no clock of its own uses the uptime.
pub trait ClockReading: Copy + Ord {
    /// Returns zero if `earlier` is later.
    fn measure_since(self, earlier: Self) -> Duration;
}

impl ClockReading for Instant {
    fn measure_since(self, earlier: Self) -> Duration {
        self.saturating_duration_since(earlier)
    }
}

impl ClockReading for Duration {
    fn measure_since(self, earlier: Self) -> Duration {
        self.saturating_sub(earlier)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket<T = Instant> {
    tokens_per_s: f64,
    capacity: f64,
    /// Negative after a [`TokenBucket::charge`] that exceeded the balance.
    balance: f64,
    refilled_at: T,
}

impl<T: ClockReading> TokenBucket<T> {
    /// Returns a full bucket. `tokens_per_s` must be positive.
    pub fn new(tokens_per_s: f64, capacity: f64, now: T) -> Self {
        Self {
            tokens_per_s,
            capacity,
            balance: capacity,
            refilled_at: now,
        }
    }

    /// Takes `token_count` tokens unless the bucket is empty. It may go into debt, so a cost above
    /// the capacity is served at the configured rate too.
    pub fn try_take(&mut self, token_count: f64, now: T) -> bool {
        self.refill(now);
        let has_token = self.balance >= 1.0;
        if has_token {
            self.balance -= token_count;
        }
        has_token
    }

    /// Takes `token_count` tokens for work that is already done, and returns the time until the
    /// balance is no longer negative.
    pub fn charge(&mut self, token_count: f64, now: T) -> Duration {
        self.refill(now);
        self.balance -= token_count;
        Duration::from_secs_f64((-self.balance / self.tokens_per_s).max(0.0))
    }

    /// The tokens that have been taken and not yet refilled, as of the last call.
    pub fn used_tokens(&self) -> f64 {
        self.capacity - self.balance
    }

    /// Returns the tokens at `now`, which are negative during a debt.
    pub fn get_balance(&self, now: T) -> f64 {
        let elapsed = now.measure_since(self.refilled_at);
        self.capacity
            .min(self.balance + elapsed.as_secs_f64() * self.tokens_per_s)
    }

    /// Takes up to `token_count` tokens, and incurs no debt for the rest.
    pub fn drain(&mut self, token_count: f64, now: T) {
        self.refill(now);
        self.balance -= token_count.min(self.balance.max(0.0));
    }

    /// Applies the new limits to the time since the last call.
    pub fn set_limits(&mut self, tokens_per_s: f64, capacity: f64, now: T) {
        (self.tokens_per_s, self.capacity) = (tokens_per_s, capacity);
        self.refill(now);
    }

    /// The time of the last call that changed the bucket.
    pub fn refilled_at(&self) -> T {
        self.refilled_at
    }

    fn refill(&mut self, now: T) {
        self.balance = self.get_balance(now);
        self.refilled_at = self.refilled_at.max(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_takes(bucket: &mut TokenBucket, now: Instant) -> usize {
        (0..1000).filter(|_| bucket.try_take(1.0, now)).count()
    }

    #[test]
    fn allows_the_burst_and_then_the_rate() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(100.0, 20.0, start);
        assert_eq!(count_takes(&mut bucket, start), 20);
        assert_eq!(
            count_takes(&mut bucket, start + Duration::from_millis(55)),
            5
        );
        assert_eq!(
            count_takes(&mut bucket, start + Duration::from_secs(60)),
            20
        );
    }

    #[test]
    fn draining_leaves_no_debt_and_a_lower_capacity_ends_a_surplus() {
        let at = Duration::from_secs;
        let mut bucket = TokenBucket::new(2.0, 10.0, at(0));
        bucket.drain(1000.0, at(0));
        assert_eq!(bucket.get_balance(at(1)), 2.0);
        bucket.set_limits(1.0, 3.0, at(60));
        assert_eq!(bucket.get_balance(at(61)), 3.0);
    }

    #[test]
    fn debt_is_repaid_at_the_rate() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(100.0, 20.0, start);
        assert_eq!(bucket.charge(20.0, start), Duration::ZERO);
        assert_eq!(bucket.charge(200.0, start), Duration::from_secs(2));
        assert!(!bucket.try_take(1.0, start + Duration::from_secs(2)));
        assert!(bucket.try_take(1.0, start + Duration::from_secs(3)));
    }
}
