//! Notices when a thread cannot keep up with the connections that it reads in turn.
//!
//! Unread requests wait in the sockets, where no other limit sees them. Without a refusal their banks
//! would go on sending, until each request is read only after its timeout.

use std::time::{Duration, Instant};

use crate::limit::Limit;
use crate::limits::ServiceLimits;

/// The charged bytes after which the thread's other connections get a turn.
pub const TARGET_TURN_BYTES: usize = 32 << 10;

pub struct TurnMonitor {
    last_delay: Duration,
    behind_until: Option<Instant>,
    delay_ms: Limit,
}

impl TurnMonitor {
    pub fn new(limits: &ServiceLimits) -> Self {
        Self {
            last_delay: Duration::ZERO,
            behind_until: None,
            delay_ms: limits.turn_delay_ms.clone(),
        }
    }

    /// `turn_delay` is the time from the end of a full turn to the start of the next, which is `now`.
    pub fn handle_turn(&mut self, turn_delay: Duration, now: Instant) {
        let delay = turn_delay.min(self.last_delay);
        self.last_delay = turn_delay;
        self.delay_ms.set_usage(delay.as_millis() as usize);
        if delay > Duration::from_millis(self.delay_ms.capacity() as u64) {
            self.delay_ms.record_hit();
            self.behind_until = Some(now + delay);
        }
    }

    /// Returns true for as long after two late turns as both were late.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.behind_until.is_some_and(|time| now < time)
    }
}
