//! Divides a thread among its sessions.
//!
//! The thread serves its ready sessions in rounds, and a request waits for one round to be read and for another to be
//! answered. In an overload hundreds of busy sessions are ready in every round. So they then queue for a few slots per
//! round, which keeps the rounds short for the others.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_service::{ServiceLimits, TurnMonitor};
use tokio::sync::Semaphore;

/// The busy sessions that one round serves while the thread is late.
const BUSY_SLOT_COUNT: usize = 8;

/// The other sessions may fill the thread by themselves, and must not starve the busy ones.
const MAX_SLOT_WAIT: Duration = Duration::from_millis(250);

thread_local! {
    static BUSY_SLOTS: Arc<Semaphore> = Semaphore::new(BUSY_SLOT_COUNT).into();
}

pub struct Turn {
    byte_count: usize,
    monitor: TurnMonitor,
}

impl Turn {
    pub fn new(limits: &ServiceLimits) -> Self {
        Self {
            byte_count: 0,
            monitor: TurnMonitor::new(limits, Instant::now()),
        }
    }

    /// Counts across reads, since a read that finds data never suspends the session.
    pub async fn charge_bytes(&mut self, byte_count: usize) {
        let needs_slot = byte_count > 0 && self.monitor.record_read(byte_count, Instant::now());
        self.byte_count += byte_count;
        let is_turn_full = self.byte_count >= self.get_turn_bytes();
        if needs_slot {
            let slots = BUSY_SLOTS.with(Arc::clone);
            let _slot = tokio::time::timeout(MAX_SLOT_WAIT, slots.acquire()).await;
            tokio::task::yield_now().await;
        } else if is_turn_full {
            tokio::task::yield_now().await;
        }
        if is_turn_full {
            self.byte_count = 0;
            self.monitor.handle_turn(Instant::now());
        }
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

#[cfg(test)]
mod tests {
    use std::num::NonZeroUsize;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use dimora_service::{BankLimits, Limit, QueueDelays};

    use super::*;

    #[tokio::test]
    async fn round_of_a_late_thread_serves_few_of_its_busy_sessions() {
        let create_limit = |_, capacity| Limit::new(capacity);
        let delays = QueueDelays::new(create_limit);
        let scale = NonZeroUsize::MIN;
        let limits = ServiceLimits::new(BankLimits::default(), 1, scale, delays, create_limit);
        limits.record_thread_delay(Duration::from_millis(100));
        let turn_count = Arc::new(AtomicUsize::new(0));
        for _ in 0..40 {
            let (mut turn, turn_count) = (Turn::new(&limits), turn_count.clone());
            tokio::spawn(async move {
                loop {
                    turn.charge_bytes(128 << 10).await;
                    turn_count.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        let other_session = tokio::spawn(async move {
            for _ in 0..100 {
                tokio::task::yield_now().await;
            }
            turn_count.load(Ordering::Relaxed)
        });
        let turns_per_round = other_session.await.unwrap() / 100;
        assert!(
            (1..=2 * BUSY_SLOT_COUNT).contains(&turns_per_round),
            "{turns_per_round} busy sessions per round"
        );
    }
}
