//! What all connections of one bank or operator share, apart from the limits on its requests.

use std::sync::Arc;

use dimora_service::TrafficLimits;
use parking_lot::Mutex;

use super::placement::Placement;
use crate::connection_pool::ConnectionPool;
use crate::monitor::limit::Limit;

pub struct Member {
    pub connections: ConnectionPool,
    pub placement: Placement,
    /// Held while one of the member's queries reads the disk, or waits for a thread.
    pub disk_turn: Arc<tokio::sync::Mutex<()>>,
    pub traffic: Mutex<TrafficLimits>,
}

impl Member {
    pub fn new(connection_limit: Limit, thread_count: usize, traffic: TrafficLimits) -> Self {
        Self {
            connections: ConnectionPool::new(connection_limit),
            placement: Placement::new(thread_count),
            disk_turn: Arc::default(),
            traffic: traffic.into(),
        }
    }
}
