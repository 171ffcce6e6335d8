//! Notices when a thread cannot keep up with the connections that it reads in turn.
//!
//! Unread requests wait in the sockets, where no other limit sees them. A client without barriers
//! would go on sending unless it is refused, until each request is read only after its timeout.

use std::time::{Duration, Instant};

use crate::limit::Limit;
use crate::limits::ServiceLimits;
use crate::token_bucket::TokenBucket;

/// The charged bytes after which the thread's other connections get a turn.
const TURN_BYTES: usize = 8 << 10;

/// The same for a connection that is to be drained. If it is behind, its requests are refused, which is cheap
/// and must be prompt. If it sends barriers, it has at most a window, which the admission queue serves fairly.
const DRAINING_TURN_BYTES: usize = 128 << 10;

/// One turn counts for at most this long, since it may have been a pause of the process.
const MAX_TURN_DELAY: Duration = Duration::from_millis(150);

/// A connection is busy beyond this rate of charged bytes, which is 200 small messages per second.
const BUSY_BYTES_PER_S: f64 = 102_400.0;
const BUSY_BURST_BYTES: f64 = BUSY_BYTES_PER_S / 4.0;

/// A longer round makes the thread count as late. That lasts, since busy connections that give way shorten the rounds.
const MAX_ROUND_MS: usize = 15;
const LATE_THREAD_DURATION: Duration = Duration::from_secs(1);

pub struct TurnMonitor {
    /// For how long the connection has had unread requests without a break.
    backlog_duration: Duration,
    last_turn_at: Option<Instant>,
    has_barriers: bool,
    bytes: TokenBucket,
    thread_late_until: Instant,
    delay_ms: Limit,
    thread_delay_ms: Limit,
}

impl TurnMonitor {
    pub fn new(limits: &ServiceLimits, now: Instant) -> Self {
        Self {
            backlog_duration: Duration::ZERO,
            last_turn_at: None,
            has_barriers: false,
            bytes: TokenBucket::new(BUSY_BYTES_PER_S, BUSY_BURST_BYTES, now),
            thread_late_until: now,
            delay_ms: limits.turn_delay_ms.clone(),
            thread_delay_ms: limits.thread_delay_ms.clone(),
        }
    }

    /// Takes the charged bytes of one read. Returns true if the connection must give way to the others, because
    /// it is busy and their rounds have recently been long.
    pub fn record_read(&mut self, byte_count: usize, now: Instant) -> bool {
        self.bytes
            .try_take(BUSY_BURST_BYTES.min(byte_count as f64), now);
        if self.thread_delay_ms.usage() > MAX_ROUND_MS {
            self.thread_late_until = now + LATE_THREAD_DURATION;
        }
        now < self.thread_late_until && self.bytes.used_tokens() > BUSY_BURST_BYTES / 2.0
    }

    /// A turn starts at `now`, after a full one.
    pub fn handle_turn(&mut self, now: Instant) {
        if let Some(last_turn_at) = self.last_turn_at.replace(now) {
            self.backlog_duration += MAX_TURN_DELAY.min(now - last_turn_at);
        }
        self.delay_ms
            .set_usage(self.backlog_duration.as_millis() as usize);
        if self.is_behind() {
            self.delay_ms.record_hit();
        }
    }

    /// The connection has nothing more to read.
    pub fn handle_idle(&mut self) {
        self.backlog_duration = Duration::ZERO;
        self.last_turn_at = None;
    }

    /// A client that sends barriers keeps its unread requests few, however long it has some.
    pub fn handle_barrier(&mut self) {
        self.has_barriers = true;
        self.handle_idle();
    }

    pub fn get_turn_bytes(&self) -> usize {
        if self.has_barriers || self.is_behind() {
            DRAINING_TURN_BYTES
        } else {
            TURN_BYTES
        }
    }

    pub fn is_behind(&self) -> bool {
        self.backlog_duration > Duration::from_millis(self.delay_ms.capacity() as u64)
    }
}
