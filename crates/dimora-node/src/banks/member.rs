//! The limits of one bank or operator, which all of its connections share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_types::{Operation, Refusal, SignedRequest};
use parking_lot::Mutex;

use crate::config::BankLimits;
use crate::connection_pool::ConnectionPool;
use crate::monitor::limit::{Limit, Limits};
use crate::token_bucket::TokenBucket;

const MAX_ANONYMOUS_CONNECTION_COUNT: usize = 256;

/// The rates at which connections are read. Even a refused request costs decoding and hashing.
const MEMBER_BYTES_PER_S: usize = 64 << 20;
const ANONYMOUS_BYTES_PER_S: usize = 2 << 20;

/// The rate of requests other than reads from a suspended bank, an operator or a node. The first
/// moves no money, and execution checks the signatures inside the others on its one thread.
const RESTRICTED_BYTES_PER_S: usize = 64 << 10;

/// The tokens for each byte of an operator or a node: about 40 signatures per second.
const COMMAND_BYTE_COST: usize = 16;

/// No ordered read is larger, so a larger request need not be decoded.
const MAX_READ_BYTES: usize = 512;

/// The bytes that a member may submit per certification time. They go to every peer ahead of other
/// members' requests, and take 50 ms of a 1 Gbit/s link that serves 12 peers.
const WINDOW_BYTES: usize = 512 << 10;

/// The least charge to the window per operation. No encoded transfer is smaller.
const MIN_OPERATION_BYTES: usize = 24;

/// For this long after an invalid signature, a member's requests are verified one by one.
const SUSPICION_DURATION: Duration = Duration::from_secs(30);

/// The tokens that such a request takes. It costs three times the CPU, and is likely worthless.
const SUSPECT_REQUEST_COST: f64 = 20.0;

/// The gauges that all members share, since metrics carry no per-bank label. Each shows the usage
/// of the member that was served last.
#[derive(Clone)]
pub struct MemberLimits {
    window: Limit,
    bytes: Limit,
    restricted_bytes: Limit,
    writes: Limit,
    reads: Limit,
    queries: Limit,
    connections: Limit,
}

impl MemberLimits {
    pub fn new(limits: &Limits, config: BankLimits) -> Self {
        Self {
            window: limits.create("bank_window_bytes", WINDOW_BYTES),
            bytes: limits.create("bank_bytes_per_s", MEMBER_BYTES_PER_S),
            restricted_bytes: limits.create("restricted_bytes_per_s", RESTRICTED_BYTES_PER_S),
            writes: limits.create("bank_writes_per_s", config.writes_per_s.get() as usize),
            reads: limits.create("bank_reads_per_s", config.reads_per_s.get() as usize),
            queries: limits.create("bank_queries_per_s", config.queries_per_s.get() as usize),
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
        let rate = limit.capacity() as f64;
        Self {
            bucket: TokenBucket::new(rate, rate, Instant::now()).into(),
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

/// Estimates a member's uncertified bytes as a bucket that drains one window per certification time.
/// The exact figure is known only after the signature check, which a refusal must not cost.
struct Window {
    /// The bytes in the bucket, and when they were counted.
    level: Mutex<(f64, Instant)>,
    limit: Limit,
}

impl Window {
    fn take(
        &self,
        byte_count: usize,
        certification_time: Duration,
        now: Instant,
    ) -> Result<(), Refusal> {
        let capacity = self.limit.capacity() as f64;
        let (level, counted_at) = &mut *self.level.lock();
        let elapsed = now - std::mem::replace(counted_at, now);
        *level = (*level - capacity * elapsed.div_duration_f64(certification_time)).max(0.0);
        self.limit.set_usage(level.min(capacity) as usize);
        if *level >= capacity {
            self.limit.record_hit();
            return Err(Refusal::Overloaded);
        }
        *level += byte_count as f64;
        Ok(())
    }
}

pub struct Member {
    pub connections: ConnectionPool,
    /// Held while one of the member's queries reads the disk, or waits for a thread.
    pub disk_turn: Arc<tokio::sync::Mutex<()>>,
    window: Window,
    bytes: RateLimit,
    restricted_bytes: RateLimit,
    writes: RateLimit,
    reads: RateLimit,
    queries: RateLimit,
    last_invalid_signature_at: Mutex<Option<Instant>>,
}

impl Member {
    pub fn new(limits: &MemberLimits) -> Self {
        Self {
            connections: ConnectionPool::new(limits.connections.clone()),
            window: Window {
                level: (0.0, Instant::now()).into(),
                limit: limits.window.clone(),
            },
            disk_turn: Arc::default(),
            bytes: RateLimit::new(&limits.bytes),
            restricted_bytes: RateLimit::new(&limits.restricted_bytes),
            writes: RateLimit::new(&limits.writes),
            reads: RateLimit::new(&limits.reads),
            queries: RateLimit::new(&limits.queries),
            last_invalid_signature_at: Mutex::default(),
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

    pub fn record_invalid_signature(&self) {
        *self.last_invalid_signature_at.lock() = Some(Instant::now());
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        self.last_invalid_signature_at
            .lock()
            .is_some_and(|time| now < time + SUSPICION_DURATION)
    }

    /// The further charge for a request of anyone but a bank that may pay.
    pub fn charge_restricted(&self, request: &SignedRequest, now: Instant) -> Result<(), Refusal> {
        let is_read = request.encoded_len() <= MAX_READ_BYTES
            && matches!(request.decode_operation(), Operation::Query { .. });
        if is_read {
            return Ok(());
        }
        let byte_cost = request
            .submitter()
            .as_bank()
            .map_or(COMMAND_BYTE_COST, |_| 1);
        self.restricted_bytes
            .take((byte_cost * request.encoded_len()) as f64, now)
    }

    pub fn charge_request(
        &self,
        request: &SignedRequest,
        certification_time: Duration,
        now: Instant,
    ) -> Result<(), Refusal> {
        let rate = if request.transfer_count() > 0 {
            &self.writes
        } else {
            &self.reads
        };
        rate.take(
            if self.is_suspect(now) {
                SUSPECT_REQUEST_COST
            } else {
                1.0
            },
            now,
        )?;
        let byte_count =
            (request.encoded_len()).max(request.operation_count() * MIN_OPERATION_BYTES);
        self.window.take(byte_count, certification_time, now)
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

    pub fn charge_query(&self, now: Instant) -> Result<(), Refusal> {
        self.queries.take(1.0, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_admits_its_capacity_once_per_certification_time() {
        let (start, time) = (Instant::now(), Duration::from_millis(80));
        let window = Window {
            level: (0.0, start).into(),
            limit: Limits::default().create("test", 1000),
        };
        let count_admitted = |now| {
            (0..50)
                .filter(|_| window.take(100, time, now).is_ok())
                .count()
        };
        let counts = [start, start + time / 2, start + 10 * time].map(count_admitted);
        assert_eq!(counts, [10, 5, 10]);
    }
}
