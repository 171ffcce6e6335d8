//! The dispatcher's settings.

use std::num::NonZeroUsize;
use std::time::Duration;

use dimora_types::NodeId;

/// `ClientConfig` of `dimora-client` describes the fields that it repeats, and limits each duration to a year.
#[derive(Clone, Copy, Debug)]
pub struct DispatchConfig {
    pub entry_node: Option<NodeId>,
    pub timeout: Duration,
    pub unavailable_timeout: Option<Duration>,
    pub overload_timeout: Option<Duration>,
    pub resend_delay: Duration,
    pub connect_timeout: Duration,
    pub idle_timeout: Duration,
    pub probe_interval: Option<Duration>,
    pub max_pending_count: usize,
    /// The bank uses one more entry node for each such rate of requests. The default is 200 Mbit/s for
    /// a node with 12 peers, or about 11,000 requests/s of one transfer each. A node also gets the time to
    /// relay a large request at 1.5 times this rate.
    pub entry_node_bytes_per_s: NonZeroUsize,
}

impl Default for DispatchConfig {
    fn default() -> Self {
        Self {
            entry_node: None,
            timeout: Duration::from_secs(10),
            unavailable_timeout: Some(Duration::from_secs(3)),
            overload_timeout: Some(Duration::from_millis(250)),
            resend_delay: Duration::from_millis(500),
            // It exceeds a round trip of 2 s, the longest that a client must work with.
            connect_timeout: Duration::from_millis(2200),
            idle_timeout: Duration::from_secs(60),
            probe_interval: Some(Duration::from_secs(20)),
            max_pending_count: 1 << 17,
            entry_node_bytes_per_s: const { NonZeroUsize::new(2 << 20).unwrap() },
        }
    }
}
