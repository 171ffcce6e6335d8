//! The dispatcher's settings.

use std::time::Duration;

use dimora_types::NodeId;

/// `ClientConfig` of `dimora-client` describes each field, and limits each duration to a year.
#[derive(Clone, Copy, Debug)]
pub struct DispatchConfig {
    pub entry_node: Option<NodeId>,
    pub timeout: Duration,
    pub unavailable_timeout: Option<Duration>,
    pub resend_delay: Duration,
    pub connect_timeout: Duration,
    pub idle_timeout: Duration,
    pub probe_interval: Option<Duration>,
    pub max_pending_count: usize,
}

impl Default for DispatchConfig {
    fn default() -> Self {
        Self {
            entry_node: None,
            timeout: Duration::from_secs(10),
            unavailable_timeout: Some(Duration::from_secs(3)),
            resend_delay: Duration::from_millis(500),
            connect_timeout: Duration::from_secs(2),
            idle_timeout: Duration::from_secs(60),
            probe_interval: Some(Duration::from_secs(20)),
            max_pending_count: 1 << 17,
        }
    }
}
