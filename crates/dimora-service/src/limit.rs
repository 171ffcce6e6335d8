//! A limit's capacity, with a gauge of its usage and a count of the times it was hit.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

/// Clones share the usage and the hits, also across threads.
#[derive(Clone)]
pub struct Limit {
    capacity: usize,
    usage: Gauge,
    hits: Counter,
}

impl Limit {
    /// Returns a limit that no registry exports.
    pub fn new(capacity: usize) -> Self {
        Self::with_metrics(capacity, Gauge::default(), Counter::default())
    }

    pub fn with_metrics(capacity: usize, usage: Gauge, hits: Counter) -> Self {
        Self {
            capacity,
            usage,
            hits,
        }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    pub fn usage(&self) -> usize {
        self.usage.get() as usize
    }

    pub fn set_usage(&self, usage: usize) {
        self.usage.set(usage as i64);
    }

    pub fn add_usage(&self, amount: usize) {
        self.usage.inc_by(amount as i64);
    }

    pub fn subtract_usage(&self, amount: usize) {
        self.usage.dec_by(amount as i64);
    }

    pub fn record_hit(&self) {
        self.hits.inc();
    }
}
