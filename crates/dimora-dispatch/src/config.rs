//! The dispatcher's settings. The library's `ClientConfig` documents each.

use std::time::Duration;

use dimora_types::NodeId;

#[derive(Clone, Debug)]
pub struct DispatchConfig {
    pub entry_node: Option<NodeId>,
    pub timeout: Duration,
    pub unavailable_timeout: Option<Duration>,
    pub resend_delay: Duration,
    pub connect_timeout: Duration,
    pub idle_timeout: Duration,
    pub overload_timeout: Option<Duration>,
    pub max_pending_count: usize,
}

impl Default for DispatchConfig {
    fn default() -> Self {
        Self {
            entry_node: None,
            timeout: Duration::from_secs(10),
            unavailable_timeout: Some(Duration::from_secs(3)),
            resend_delay: Duration::from_millis(350),
            connect_timeout: Duration::from_secs(2),
            idle_timeout: Duration::from_secs(60),
            overload_timeout: Some(Duration::from_millis(500)),
            max_pending_count: 1 << 17,
        }
    }
}
