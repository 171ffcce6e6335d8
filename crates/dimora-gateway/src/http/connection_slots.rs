//! Bounds the callers' connections.
//!
//! Invariant: a connection that has presented a token is never closed for another one, and one
//! that has not never keeps another one out.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

pub struct ConnectionSlots {
    permits: Arc<Semaphore>,
    anonymous: AnonymousConnections,
    next_id: u64,
}

/// The eviction signal of each connection that has presented no token, oldest first.
#[derive(Clone, Default)]
struct AnonymousConnections(Arc<Mutex<BTreeMap<u64, CancellationToken>>>);

/// Must be held for as long as its connection is open.
pub struct ConnectionSlot {
    id: u64,
    anonymous: AnonymousConnections,
    pub eviction_signal: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl AnonymousConnections {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, CancellationToken>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ConnectionSlots {
    pub fn new(max_count: usize) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(max_count)),
            anonymous: AnonymousConnections::default(),
            next_id: 0,
        }
    }

    /// At the limit, evicts the oldest connection without a token, and waits until it is closed.
    /// Returns `None` if there is none.
    pub async fn acquire_slot(&mut self) -> Option<ConnectionSlot> {
        if self.permits.available_permits() == 0 {
            self.anonymous.lock().pop_first()?.1.cancel();
        }
        let permit = self.permits.clone().acquire_owned().await;
        let eviction_signal = CancellationToken::new();
        self.next_id += 1;
        (self.anonymous.lock()).insert(self.next_id, eviction_signal.clone());
        Some(ConnectionSlot {
            id: self.next_id,
            anonymous: self.anonymous.clone(),
            eviction_signal,
            _permit: permit.expect("the semaphore is never closed"),
        })
    }
}

impl ConnectionSlot {
    pub fn exempt_from_eviction(&self) {
        self.anonymous.lock().remove(&self.id);
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.exempt_from_eviction();
    }
}
