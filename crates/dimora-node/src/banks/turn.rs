//! Divides a thread among its sessions.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Instant;

use dimora_service::{ServiceLimits, TurnMonitor};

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
        if self.byte_count < self.get_turn_bytes() {
            return;
        }
        self.byte_count = 0;
        tokio::task::yield_now().await;
        self.monitor.handle_turn(Instant::now());
    }

    /// Awaits `read`, and notes if the connection has nothing to read.
    pub async fn monitor_read<T>(&mut self, read: impl Future<Output = T>) -> T {
        let mut read = pin!(read);
        poll_fn(|context| {
            let result = read.as_mut().poll(context);
            if result.is_pending() {
                self.monitor.handle_idle();
            }
            result
        })
        .await
    }

    pub fn record_barrier(&mut self) {
        self.monitor.handle_barrier();
    }

    pub fn get_turn_bytes(&self) -> usize {
        self.monitor.get_turn_bytes()
    }

    pub fn is_behind(&self) -> bool {
        self.monitor.is_behind()
    }
}
