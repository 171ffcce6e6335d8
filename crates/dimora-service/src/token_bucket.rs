//! A rate limit with a burst allowance.

use std::time::{Duration, Instant};

#[derive(Debug)]
pub struct TokenBucket {
    tokens_per_s: f64,
    capacity: f64,
    /// Negative after a [`TokenBucket::charge`] that exceeded the balance.
    balance: f64,
    refilled_at: Instant,
}

impl TokenBucket {
    /// Returns a full bucket. `tokens_per_s` must be positive.
    pub fn new(tokens_per_s: f64, capacity: f64, now: Instant) -> Self {
        Self {
            tokens_per_s,
            capacity,
            balance: capacity,
            refilled_at: now,
        }
    }

    /// Takes `token_count` tokens unless the bucket is empty. It may go into debt, so a cost above
    /// the capacity is served at the configured rate too.
    pub fn try_take(&mut self, token_count: f64, now: Instant) -> bool {
        self.refill(now);
        let has_token = self.balance >= 1.0;
        if has_token {
            self.balance -= token_count;
        }
        has_token
    }

    /// Takes `token_count` tokens for work that is already done, and returns the time until the
    /// balance is no longer negative.
    pub fn charge(&mut self, token_count: f64, now: Instant) -> Duration {
        self.refill(now);
        self.balance -= token_count;
        Duration::from_secs_f64((-self.balance / self.tokens_per_s).max(0.0))
    }

    /// The tokens that have been taken and not yet refilled, as of the last call.
    pub fn used_tokens(&self) -> f64 {
        self.capacity - self.balance
    }

    fn refill(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.refilled_at);
        self.balance = self
            .capacity
            .min(self.balance + elapsed.as_secs_f64() * self.tokens_per_s);
        self.refilled_at += elapsed;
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
    fn debt_is_repaid_at_the_rate() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(100.0, 20.0, start);
        assert_eq!(bucket.charge(20.0, start), Duration::ZERO);
        assert_eq!(bucket.charge(200.0, start), Duration::from_secs(2));
        assert!(!bucket.try_take(1.0, start + Duration::from_secs(2)));
        assert!(bucket.try_take(1.0, start + Duration::from_secs(3)));
    }
}
