//! A bounded set of connections in which a new one evicts the oldest.
//!
//! Refusing the new connection instead would let idle or half-open ones lock out their owner.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::monitor::limit::Limit;

#[derive(Clone)]
pub struct ConnectionPool(Arc<Mutex<Slots>>);

struct Slots {
    limit: Limit,
    next_id: u64,
    eviction_signals: BTreeMap<u64, CancellationToken>,
}

/// One connection's membership, which ends when it is dropped.
pub struct Slot {
    pool: ConnectionPool,
    id: u64,
    eviction_signal: CancellationToken,
}

impl ConnectionPool {
    pub fn new(limit: Limit) -> Self {
        Self(Arc::new(Mutex::new(Slots {
            limit,
            next_id: 0,
            eviction_signals: BTreeMap::new(),
        })))
    }

    pub fn insert(&self) -> Slot {
        let mut slots = self.0.lock();
        if slots.eviction_signals.len() >= slots.limit.capacity()
            && let Some((_, oldest)) = slots.eviction_signals.pop_first()
        {
            oldest.cancel();
            slots.limit.record_hit();
        }
        let (id, eviction_signal) = (slots.next_id, CancellationToken::new());
        slots.next_id += 1;
        slots.eviction_signals.insert(id, eviction_signal.clone());
        slots.limit.set_usage(slots.eviction_signals.len());
        Slot {
            pool: self.clone(),
            id,
            eviction_signal,
        }
    }
}

impl Slot {
    /// Returns the result of `task`, or `None` if the connection is evicted first.
    pub async fn run_until_evicted<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        let result = self.eviction_signal.run_until_cancelled(task).await;
        result.filter(|_| !self.eviction_signal.is_cancelled())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut slots = self.pool.0.lock();
        slots.eviction_signals.remove(&self.id);
        slots.limit.set_usage(slots.eviction_signals.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::limit::Limits;

    #[tokio::test]
    async fn new_connection_evicts_the_oldest_open_one() {
        let pool = ConnectionPool::new(Limits::default().create("test", 2));
        let (first, second) = (pool.insert(), pool.insert());
        drop(second);
        let third = pool.insert();
        assert_eq!(first.run_until_evicted(async { 1 }).await, Some(1));
        let _fourth = pool.insert();
        assert_eq!(first.run_until_evicted(async { 1 }).await, None);
        assert_eq!(third.run_until_evicted(async { 3 }).await, Some(3));
    }
}
