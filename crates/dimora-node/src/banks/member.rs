//! The limits of one bank or operator, which all of its connections share.

use std::sync::Arc;
use std::time::Instant;

use dimora_service::BankLimits;
use dimora_storage::LookupCounts;
use dimora_types::{Refusal, TokenBucket};
use parking_lot::Mutex;

use crate::connection_pool::ConnectionPool;
use crate::monitor::limit::{Limit, Limits};

const MAX_ANONYMOUS_CONNECTION_COUNT: usize = 256;

/// The rates at which connections are read. Even a refused request costs decoding and hashing.
const MEMBER_BYTES_PER_S: usize = 64 << 20;
const ANONYMOUS_BYTES_PER_S: usize = 2 << 20;

/// Each old id costs every node two disk reads, for which all banks' transfers wait. Every bank has
/// a small rate of its own, and all share a larger one.
const COLD_IDS_PER_S: usize = 10;
const SHARED_COLD_IDS_PER_S: usize = 200;
const COLD_ID_BURST_COUNT: f64 = 1000.0;

/// This share of a bank's ids is free. It exceeds the false positive rate of the id index's filters.
const FREE_COLD_ID_RATIO: f64 = 1.0 / 16.0;

/// The gauges that all members share, since metrics carry no per-bank label. Each shows the usage
/// of the member that was served last.
#[derive(Clone)]
pub struct MemberLimits {
    bytes: Limit,
    queries: Limit,
    cold_ids: Limit,
    shared_cold_ids: Arc<RateLimit>,
    connections: Limit,
}

impl MemberLimits {
    pub fn new(limits: &Limits, config: BankLimits) -> Self {
        Self {
            bytes: limits.create("bank_bytes_per_s", MEMBER_BYTES_PER_S),
            queries: limits.create("bank_queries_per_s", config.queries_per_s.get() as usize),
            cold_ids: limits.create("bank_old_ids_per_s", COLD_IDS_PER_S),
            shared_cold_ids: Arc::new(RateLimit::new(
                &limits.create("shared_old_ids_per_s", SHARED_COLD_IDS_PER_S),
            )),
            connections: limits.create("bank_connections", config.connection_count.get() as usize),
        }
    }
}

struct RateLimit {
    bucket: Mutex<TokenBucket>,
    limit: Limit,
}

impl RateLimit {
    fn new(limit: &Limit) -> Self {
        Self::with_burst(limit, limit.capacity() as f64)
    }

    fn with_burst(limit: &Limit, burst_count: f64) -> Self {
        Self {
            bucket: TokenBucket::new(limit.capacity() as f64, burst_count, Instant::now()).into(),
            limit: limit.clone(),
        }
    }

    fn take(&self, token_count: f64, now: Instant) -> Result<(), Refusal> {
        let mut bucket = self.bucket.lock();
        let is_allowed = bucket.try_take(token_count, now);
        self.limit.set_usage(bucket.used_tokens() as usize);
        if !is_allowed {
            self.limit.record_hit();
            return Err(Refusal::Overloaded);
        }
        Ok(())
    }
}

pub struct Member {
    pub connections: ConnectionPool,
    bytes: RateLimit,
    /// The FIFO queue of [`Self::wait_for_bytes`].
    byte_queue: tokio::sync::Mutex<()>,
    queries: RateLimit,
    cold_ids: RateLimit,
    shared_cold_ids: Arc<RateLimit>,
}

impl Member {
    pub fn new(limits: &MemberLimits) -> Self {
        Self {
            connections: ConnectionPool::new(limits.connections.clone()),
            bytes: RateLimit::new(&limits.bytes),
            byte_queue: Default::default(),
            queries: RateLimit::new(&limits.queries),
            cold_ids: RateLimit::with_burst(&limits.cold_ids, COLD_ID_BURST_COUNT),
            shared_cold_ids: limits.shared_cold_ids.clone(),
        }
    }

    pub fn new_anonymous(limits: &Limits, member_limits: &MemberLimits) -> Self {
        let connections = limits.create("anonymous_connections", MAX_ANONYMOUS_CONNECTION_COUNT);
        Self::new(&MemberLimits {
            connections,
            bytes: limits.create("anonymous_bytes_per_s", ANONYMOUS_BYTES_PER_S),
            ..member_limits.clone()
        })
    }

    /// Charges bytes that have been read. Over the limit, returns when reading may resume.
    pub fn charge_bytes(&self, byte_count: usize, now: Instant) -> Option<Instant> {
        let mut bucket = self.bytes.bucket.lock();
        let debt = bucket.charge(byte_count as f64, now);
        self.bytes.limit.set_usage(bucket.used_tokens() as usize);
        (!debt.is_zero()).then(|| {
            self.bytes.limit.record_hit();
            now + debt
        })
    }

    /// Waits for the earlier callers and for their debt, and then charges `byte_count`. So the debt holds
    /// only one caller's bytes, however many wait or are cancelled.
    pub async fn wait_for_bytes(&self, byte_count: usize) {
        let _turn = self.byte_queue.lock().await;
        if let Some(resume_at) = self.charge_bytes(0, Instant::now()) {
            tokio::time::sleep_until(resume_at.into()).await;
        }
        self.charge_bytes(byte_count, Instant::now());
    }

    pub fn charge_lookups(&self, counts: LookupCounts, now: Instant) -> Result<(), Refusal> {
        let cost = counts.cold_count as f64 - counts.total_count as f64 * FREE_COLD_ID_RATIO;
        if cost > 0.0 {
            let shared_charge = self.shared_cold_ids.take(cost, now);
            let charge = shared_charge.or_else(|_| self.cold_ids.take(cost, now));
            return charge.map_err(|_| Refusal::TooManyOldIds);
        }
        self.cold_ids.bucket.lock().charge(cost, now);
        Ok(())
    }

    pub fn charge_query(&self, now: Instant) -> Result<(), Refusal> {
        self.queries.take(1.0, now)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn create_limits() -> MemberLimits {
        MemberLimits::new(&Limits::default(), BankLimits::default())
    }

    fn is_admitted(member: &Member, total_count: usize, cold_count: usize, now: Instant) -> bool {
        let counts = LookupCounts {
            total_count,
            cold_count,
        };
        member.charge_lookups(counts, now).is_ok()
    }

    #[test]
    fn old_ids_are_limited_and_false_positives_are_not() {
        let (member, now) = (Member::new(&create_limits()), Instant::now());
        assert!((0..1_000_000).all(|it| is_admitted(&member, 1, usize::from(it % 20 == 0), now)));
        let admitted = (0..100).filter(|_| is_admitted(&member, 100, 100, now));
        assert_eq!(admitted.count(), 11);
        assert!(is_admitted(&member, 100, 5, now));
        assert!(is_admitted(&member, 100, 100, now + Duration::from_secs(1)));
    }

    #[test]
    fn many_replaying_banks_share_one_rate_and_leave_another_bank_its_own() {
        let limits = create_limits();
        let members: Vec<_> = (0..20).map(|_| Member::new(&limits)).collect();
        let start = Instant::now();
        let count_admitted = |now| {
            let attempts = members.iter().flat_map(|it| std::iter::repeat_n(it, 2000));
            attempts.filter(|it| is_admitted(it, 1, 1, now)).count()
        };
        count_admitted(start);
        let now = start + Duration::from_secs(1);
        assert!((400..450).contains(&count_admitted(now)));
        assert!(is_admitted(&Member::new(&limits), 1, 1, now));
    }
}
