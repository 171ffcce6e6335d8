//! Divides a thread among its sessions.

use std::time::Instant;

use dimora_service::{ServiceLimits, TARGET_TURN_BYTES, TurnMonitor};

pub struct Turn {
    byte_count: usize,
    monitor: TurnMonitor,
}

impl Turn {
    pub fn new(limits: &ServiceLimits) -> Self {
        Self {
            byte_count: 0,
            monitor: TurnMonitor::new(limits),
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
        let now = Instant::now();
        self.monitor.handle_turn(now - yielded_at, now);
    }

    pub fn is_behind(&self) -> bool {
        self.monitor.is_behind(Instant::now())
    }
}
