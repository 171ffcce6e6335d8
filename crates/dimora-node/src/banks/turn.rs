//! Divides the thread among the sessions, and notices when it cannot keep up with them.
//!
//! Unread requests wait in the sockets, where no other limit sees them. Without a refusal their banks
//! would go on sending, until each request is read only after its timeout.

use std::time::Duration;

use tokio::time::Instant;

use crate::monitor::limit::Limit;

/// The charged bytes after which the thread's other sessions get a turn.
pub const TARGET_TURN_BYTES: usize = 32 << 10;

/// A session that waits longer for its next turn is behind.
pub const MAX_TURN_DELAY_MS: usize = 250;

pub struct Turn {
    byte_count: usize,
    behind_until: Instant,
    delay_ms: Limit,
}

impl Turn {
    pub fn new(delay_ms: Limit) -> Self {
        Self {
            byte_count: 0,
            behind_until: Instant::now(),
            delay_ms,
        }
    }

    /// Counts across reads, since a read that finds data never suspends the session.
    pub async fn charge_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        if self.byte_count < TARGET_TURN_BYTES {
            return;
        }
        self.byte_count = 0;
        let yielded_at = Instant::now();
        tokio::task::yield_now().await;
        let delay = yielded_at.elapsed();
        self.delay_ms.set_usage(delay.as_millis() as usize);
        if delay > Duration::from_millis(self.delay_ms.capacity() as u64) {
            self.delay_ms.record_hit();
            self.behind_until = Instant::now() + delay;
        }
    }

    /// Returns true for as long after a late turn as that was late.
    pub fn is_behind(&self) -> bool {
        Instant::now() < self.behind_until
    }
}
