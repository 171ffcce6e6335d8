//! The state of one named limit, which the node exports as metrics.

/// A member may always hold this fraction of a shared capacity, even beyond that capacity.
const MIN_SHARE_DIVISOR: usize = 8192;

#[derive(Clone, Copy, Debug)]
pub struct Gauge {
    pub name: &'static str,
    pub capacity: usize,
    pub usage: usize,
    pub hit_count: u64,
}

impl Gauge {
    pub(crate) fn new(name: &'static str, capacity: usize) -> Self {
        Self {
            name,
            capacity,
            usage: 0,
            hit_count: 0,
        }
    }

    /// Returns the most that one member may hold: as much as is still free. Each flooding member halves
    /// that, so without a minimum a few of them would leave the others nothing (T4).
    pub(crate) fn compute_member_share(&self) -> usize {
        (self.capacity.saturating_sub(self.usage)).max(self.capacity / MIN_SHARE_DIVISOR)
    }
}
