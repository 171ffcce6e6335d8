//! The settings of the service.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// What one bank may ask of this node. Each rate allows a burst of one second's worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BankLimits {
    /// Signed requests that carry transfers, whatever their number of transfers.
    pub writes_per_s: NonZeroU32,
    /// Signed requests without transfers, most of which are ordered reads.
    pub reads_per_s: NonZeroU32,
    /// Unordered queries: status, history pages and evidence.
    pub queries_per_s: NonZeroU32,
    /// A further connection closes the bank's oldest one.
    pub connection_count: NonZeroU32,
}

impl Default for BankLimits {
    fn default() -> Self {
        const {
            Self {
                writes_per_s: NonZeroU32::new(50_000).unwrap(),
                reads_per_s: NonZeroU32::new(5_000).unwrap(),
                queries_per_s: NonZeroU32::new(200).unwrap(),
                connection_count: NonZeroU32::new(32).unwrap(),
            }
        }
    }
}

/// The bounds of flow control, in units of [`dimora_types::SignedRequest::compute_work`].
#[derive(Clone, Copy, Debug)]
pub struct WorkLimits {
    /// Per second. The window's rate never falls below this, and gains as much in each round trip.
    pub min_rate: f64,
    /// Per second. The rate of an unused window grows to this, so that bursts pass.
    pub idle_rate: f64,
    /// The most credit of one member. Its work goes to every peer ahead of later requests, and the
    /// default takes 50 to 100 ms of a 1 Gbit/s link that serves 12 peers.
    pub max_level: u64,
}

impl Default for WorkLimits {
    fn default() -> Self {
        Self {
            min_rate: 320.0,
            idle_rate: 40_000.0,
            max_level: 16_384,
        }
    }
}

impl WorkLimits {
    /// Returns the limits for a simulation in which each request stands for `scale` requests.
    pub fn divide_work(self, scale: u32) -> Self {
        Self {
            min_rate: self.min_rate / f64::from(scale),
            idle_rate: self.idle_rate / f64::from(scale),
            max_level: self.max_level.div_ceil(scale.into()),
        }
    }
}
