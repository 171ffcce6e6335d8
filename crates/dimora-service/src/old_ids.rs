//! The limit on one bank's old ids, for each of which every node reads its disk before it goes on.
//!
//! Only the entry node applies it. If all nodes charged for what they execute, a hostile node could order
//! a bank's old requests again and have every node refuse that bank.
//!
//! A payee must be able to resolve what its payers have reserved, however old their ids are. So resolutions count
//! only while many of the bank's have had no effect.

use std::time::Instant;

use dimora_storage::RequestOutcome;
use dimora_types::{Refusal, Submitter, TransferResult};
use foldhash::HashMap;

use crate::limit::Limit;
use crate::token_bucket::TokenBucket;

/// While a bank has used none of its limit, about one request per this many items is estimated.
const SAMPLING_PERIOD: usize = 16;

/// A bank may repeat this many resolutions per second, or find no reservation for them. That is what its limit
/// allows on a cold disk.
const INEFFECTIVE_RESOLUTIONS_PER_S: f64 = 400.0;

/// The banks' resolutions that have ended no reservation.
#[derive(Default)]
pub struct IneffectiveResolutions(HashMap<Submitter, TokenBucket>);

impl IneffectiveResolutions {
    /// Takes the first outcome of a request with resolutions that this node has admitted.
    pub fn record_outcome(&mut self, outcome: &RequestOutcome, now: Instant) {
        let Some(results) = outcome.outcome.get_results() else {
            return;
        };
        let is_ineffective =
            |it: &&TransferResult| it.is_duplicate || it.status.as_outcome().is_none();
        let ineffective_count = results.iter().filter(is_ineffective).count();
        if ineffective_count > 0 {
            let rate = INEFFECTIVE_RESOLUTIONS_PER_S;
            let bucket = self.0.entry(outcome.submitter);
            let bucket = bucket.or_insert_with(|| TokenBucket::new(rate, rate, now));
            bucket.charge(ineffective_count as f64, now);
        }
    }

    pub fn is_over_limit(&mut self, bank: Submitter, now: Instant) -> bool {
        (self.0.get_mut(&bank)).is_some_and(|bucket| !bucket.charge(0.0, now).is_zero())
    }
}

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

    /// Refuses a request with old ids while the limit is used up, and never one without.
    pub fn charge_request(
        &mut self,
        item_count: usize,
        estimate_read_time_us: impl FnOnce() -> f64,
        now: Instant,
    ) -> Result<(), Refusal> {
        // A bank cannot choose the microsecond in which its request is read.
        let phase = (now - self.created_at).subsec_micros() as usize % SAMPLING_PERIOD;
        let is_unused = self.bucket.used_tokens() <= 0.0;
        if is_unused && phase >= item_count.max(1) {
            return Ok(());
        }
        let time_us = estimate_read_time_us();
        if time_us <= 0.0 {
            self.bucket.charge(time_us, now);
            return Ok(());
        }
        let is_allowed = self.bucket.try_take(time_us, now);
        self.limit.set_usage(self.bucket.used_tokens() as usize);
        if !is_allowed {
            self.limit.record_hit();
            return Err(Refusal::RateLimited);
        }
        Ok(())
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
