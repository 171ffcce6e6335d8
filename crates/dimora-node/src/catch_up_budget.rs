//! The one byte rate under which a node reads from its disk for all lagging peers (T4).

use std::time::{Duration, Instant};

use dimora_service::TokenBucket;
use parking_lot::Mutex;

/// The burst, which makes up for a late timer.
const BURST_DURATION: Duration = Duration::from_millis(20);

/// One read should delay the others by no more than this, which is far below their timeouts.
const MAX_READ_DURATION: Duration = Duration::from_millis(100);

pub struct CatchUpBudget {
    bucket: Mutex<TokenBucket>,
    max_read_bytes: usize,
}

impl CatchUpBudget {
    pub fn new(bytes_per_s: u64) -> Self {
        let bytes_per_s = bytes_per_s.max(1) as f64;
        let burst_bytes = bytes_per_s * BURST_DURATION.as_secs_f64();
        Self {
            bucket: TokenBucket::new(bytes_per_s, burst_bytes, Instant::now()).into(),
            max_read_bytes: (bytes_per_s * MAX_READ_DURATION.as_secs_f64()) as usize,
        }
    }

    pub fn max_read_bytes(&self) -> usize {
        self.max_read_bytes
    }

    /// Returns the time until the next read may start.
    pub fn get_delay(&self) -> Duration {
        self.bucket.lock().charge(0.0, Instant::now())
    }

    pub fn charge_bytes(&self, byte_count: usize) {
        self.bucket.lock().charge(byte_count as f64, Instant::now());
    }
}
