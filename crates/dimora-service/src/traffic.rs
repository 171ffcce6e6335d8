//! The rates at which one key's connections are read and its queries are answered.

use std::time::Instant;

use dimora_types::Refusal;

use crate::limit::Limit;
use crate::limits::ServiceLimits;
use crate::token_bucket::TokenBucket;

/// A rate with a burst of one second's worth.
pub(crate) struct RateLimit {
    bucket: TokenBucket,
    limit: Limit,
}

impl RateLimit {
    pub fn new(limit: &Limit, now: Instant) -> Self {
        let rate = limit.capacity() as f64;
        Self {
            bucket: TokenBucket::new(rate, rate, now),
            limit: limit.clone(),
        }
    }

    pub fn get_tokens_per_s(&self) -> usize {
        self.limit.capacity()
    }

    pub fn take_tokens(&mut self, token_count: f64, now: Instant) -> Result<(), Refusal> {
        let is_allowed = self.bucket.try_take(token_count, now);
        self.limit.set_usage(self.bucket.used_tokens() as usize);
        if !is_allowed {
            self.limit.record_hit();
            return Err(Refusal::Overloaded);
        }
        Ok(())
    }
}

/// All connections of a key share these limits.
pub struct TrafficLimits {
    bytes: RateLimit,
    queries: RateLimit,
}

impl TrafficLimits {
    pub fn for_member(limits: &ServiceLimits, now: Instant) -> Self {
        Self {
            bytes: RateLimit::new(&limits.member_bytes, now),
            queries: RateLimit::new(&limits.queries, now),
        }
    }

    /// Returns the limits that all unregistered keys share.
    pub fn for_anonymous_keys(limits: &ServiceLimits, now: Instant) -> Self {
        Self {
            bytes: RateLimit::new(&limits.anonymous_bytes, now),
            ..Self::for_member(limits, now)
        }
    }

    /// Charges bytes that have been read. Over the limit, returns when reading may resume.
    pub fn charge_bytes(&mut self, byte_count: usize, now: Instant) -> Option<Instant> {
        let RateLimit { bucket, limit } = &mut self.bytes;
        let debt = bucket.charge(byte_count as f64, now);
        limit.set_usage(bucket.used_tokens() as usize);
        (!debt.is_zero()).then(|| {
            limit.record_hit();
            now + debt
        })
    }

    pub fn charge_query(&mut self, now: Instant) -> Result<(), Refusal> {
        self.queries.take_tokens(1.0, now)
    }
}
