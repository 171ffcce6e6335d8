//! The limit on one bank's old ids, for each of which every node reads its disk before it goes on.
//!
//! Only the entry node applies it. If all nodes charged for what they execute, a hostile node could order
//! a bank's old requests again and have every node refuse that bank.
//!
//! A payee must be able to resolve what its payers have reserved, however old their ids are. So the charge for a
//! resolution is refunded once it has ended a reservation.

use std::time::Instant;

use dimora_types::{Refusal, TransferResult};

use crate::limit::Limit;
use crate::token_bucket::TokenBucket;

/// While a bank has used none of its limit, about one request per this many items is estimated.
const SAMPLING_PERIOD: usize = 16;

/// What a resolution without an effect costs at most, which is a read of a cold disk.
const COLD_READ_TIME_US: f64 = 150.0;

pub struct OldIdLimit {
    /// In microseconds, with a burst of one second's worth.
    bucket: TokenBucket,
    limit: Limit,
    created_at: Instant,
}

impl OldIdLimit {
    pub fn new(limit: &Limit, now: Instant) -> Self {
        let rate = limit.capacity() as f64;
        Self {
            bucket: TokenBucket::new(rate, rate, now),
            limit: limit.clone(),
            created_at: now,
        }
    }

    /// Refuses a request with old ids while the limit is used up, and never one without. Returns the charge.
    pub fn charge_request(
        &mut self,
        item_count: usize,
        estimate_read_time_us: impl FnOnce() -> f64,
        now: Instant,
    ) -> Result<f64, Refusal> {
        // A bank cannot choose the microsecond in which its request is read.
        let phase = (now - self.created_at).subsec_micros() as usize % SAMPLING_PERIOD;
        let is_unused = self.bucket.used_tokens() <= 0.0;
        if is_unused && phase >= item_count.max(1) {
            return Ok(0.0);
        }
        let time_us = estimate_read_time_us();
        if time_us <= 0.0 {
            self.bucket.charge(time_us, now);
            return Ok(0.0);
        }
        let is_allowed = self.bucket.try_take(time_us, now);
        self.limit.set_usage(self.bucket.used_tokens() as usize);
        if !is_allowed {
            self.limit.record_hit();
            return Err(Refusal::RateLimited);
        }
        Ok(time_us)
    }

    /// `results` are the first ones of a request with resolutions, for which the bank was charged `charge_us`.
    pub fn refund_resolutions(&mut self, charge_us: f64, results: &[TransferResult], now: Instant) {
        let is_ineffective =
            |it: &&TransferResult| it.is_duplicate || it.status.as_outcome().is_none();
        let kept_us = results.iter().filter(is_ineffective).count() as f64 * COLD_READ_TIME_US;
        self.bucket.charge((kept_us - charge_us).min(0.0), now);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn count_admitted(limit: &mut OldIdLimit, times_us: &[f64], now: Instant) -> usize {
        let charge = |time_us: &&f64| limit.charge_request(1, || **time_us, now).is_ok();
        times_us.iter().filter(charge).count()
    }

    #[test]
    fn old_ids_are_admitted_at_the_rate_and_new_ones_always() {
        let start = Instant::now();
        let limit = &mut OldIdLimit::new(&Limit::new(1000), start);
        assert_eq!(count_admitted(limit, &[10.0; 500], start), 100);
        assert_eq!(count_admitted(limit, &[0.0; 500], start), 500);
        let later = start + Duration::from_millis(500);
        assert_eq!(count_admitted(limit, &[10.0; 500], later), 50);
    }

    #[test]
    fn every_request_is_estimated_once_a_sample_has_been_old() {
        let start = Instant::now();
        let limit = &mut OldIdLimit::new(&Limit::new(1000), start);
        let mut count_at =
            |time_us| count_admitted(limit, &[10.0; 500], start + Duration::from_micros(time_us));
        assert_eq!([15, 16, 17].map(&mut count_at), [500, 100, 0]);
    }

    #[test]
    fn new_ids_pay_for_those_that_seem_old_by_chance() {
        let start = Instant::now();
        let limit = &mut OldIdLimit::new(&Limit::new(1000), start);
        let times_us =
            Vec::from_iter((0..100_000).map(|it| if it % 21 == 0 { 30.0 } else { -2.0 }));
        assert_eq!(count_admitted(limit, &times_us, start), times_us.len());
    }
}
