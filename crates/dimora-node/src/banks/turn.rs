//! Divides the thread among the sessions, and notices when it cannot keep up with them.
//!
//! Unread requests wait in the sockets, where no other limit sees them. Without a refusal their banks
//! would go on sending, until each request is read only after its timeout.

use std::time::Duration;

use tokio::time::Instant;

use crate::monitor::limit::Limit;

/// The charged bytes after which the thread's other sessions get a turn.
pub const TARGET_TURN_BYTES: usize = 32 << 10;

/// A session that waits longer for two turns in a row is behind. One late turn is a pause of the
/// thread, after which the socket's backlog is short.
pub const MAX_TURN_DELAY_MS: usize = 250;

pub struct Turn {
    byte_count: usize,
    last_delay: Duration,
    behind_until: Instant,
    delay_ms: Limit,
}

impl Turn {
    pub fn new(delay_ms: Limit) -> Self {
        Self {
            byte_count: 0,
            last_delay: Duration::ZERO,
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
        self.record_delay(yielded_at.elapsed());
    }

    fn record_delay(&mut self, turn_delay: Duration) {
        let delay = turn_delay.min(std::mem::replace(&mut self.last_delay, turn_delay));
        self.delay_ms.set_usage(delay.as_millis() as usize);
        if delay > Duration::from_millis(self.delay_ms.capacity() as u64) {
            self.delay_ms.record_hit();
            self.behind_until = Instant::now() + delay;
        }
    }

    /// Returns true for as long after two late turns as both were late.
    pub fn is_behind(&self) -> bool {
        Instant::now() < self.behind_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::limit::Limits;

    #[test]
    fn session_is_behind_only_after_two_late_turns_in_a_row() {
        let mut turn = Turn::new(Limits::default().create("test", MAX_TURN_DELAY_MS));
        let states = [3600, 0, 3600, 3600].map(|delay_s| {
            turn.record_delay(Duration::from_secs(delay_s));
            turn.is_behind()
        });
        assert_eq!(states, [false, false, false, true]);
    }
}
