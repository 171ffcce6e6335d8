//! The settings of one client.

use std::sync::Arc;
use std::time::Duration;

use dimora_dispatch::DispatchConfig;
use dimora_transport::{Connector, TcpConnector};
use dimora_types::{NodeId, Submitter};

/// A much longer duration would overflow the clock when it is multiplied or added.
const MAX_DURATION: Duration = Duration::from_hours(365 * 24);

/// The defaults suit round trips of up to about 100 ms between nodes. A duration above a year counts
/// as a year.
#[derive(Clone)]
pub struct ClientConfig {
    /// The key's owner, for a key that was registered after the cluster file was written.
    pub submitter: Option<Submitter>,
    /// The bank's region, as the cluster file spells it. Its nodes are tried first.
    pub region: Option<String>,
    /// The node to try first, whatever its region. A busy bank then uses no further entry nodes.
    pub entry_node: Option<NodeId>,
    /// The time after which a request fails with [`ClientError::Timeout`](crate::ClientError). It does not
    /// run while large requests or answers are crossing a slow link.
    pub timeout: Duration,
    /// The time after which a request fails early if f+1 nodes are down or have no quorum.
    /// `None` keeps retrying until `timeout`.
    pub unavailable_timeout: Option<Duration>,
    /// The time after which a request fails with [`ClientError::Overloaded`](crate::ClientError) if f+2
    /// nodes refuse the bank and none has room for it. A retry of the same signed request waits three
    /// times as long, and a resolution eight times. `None` keeps it until `timeout`.
    pub overload_timeout: Option<Duration>,
    /// The time by which an unanswered request goes to a second node. It goes to f+1 by twice this
    /// time, and up to 40% earlier if recent requests were fast.
    pub resend_delay: Duration,
    /// The limit on each of a handshake's three round trips. It triples after failures,
    /// and grows while the client's own timer runs late. A node with a new key takes further
    /// handshakes, and each of their round trips has at least twice this time.
    pub connect_timeout: Duration,
    /// The time without a request after which the connections are closed.
    pub idle_timeout: Duration,
    /// The mean time between comparisons of the entry node with another node, while the client is
    /// in use. Each costs one signed read. `None` turns them off.
    pub probe_interval: Option<Duration>,
    /// The limit on unanswered requests. Further ones fail at once, and are not sent.
    pub max_pending_count: usize,
    /// Opens the byte streams that TLS runs over. Replace it to go through a proxy.
    pub connector: Arc<dyn Connector>,
}

impl ClientConfig {
    pub(crate) fn to_dispatch_config(&self) -> DispatchConfig {
        let clamp = |duration: Duration| duration.min(MAX_DURATION);
        DispatchConfig {
            entry_node: self.entry_node,
            timeout: clamp(self.timeout),
            unavailable_timeout: self.unavailable_timeout.map(clamp),
            overload_timeout: self.overload_timeout.map(clamp),
            resend_delay: clamp(self.resend_delay),
            connect_timeout: clamp(self.connect_timeout),
            idle_timeout: clamp(self.idle_timeout),
            probe_interval: self.probe_interval.map(clamp),
            max_pending_count: self.max_pending_count,
            ..DispatchConfig::default()
        }
    }
}

impl Default for ClientConfig {
    fn default() -> Self {
        let defaults = DispatchConfig::default();
        Self {
            submitter: None,
            region: None,
            entry_node: defaults.entry_node,
            timeout: defaults.timeout,
            unavailable_timeout: defaults.unavailable_timeout,
            overload_timeout: defaults.overload_timeout,
            resend_delay: defaults.resend_delay,
            connect_timeout: defaults.connect_timeout,
            idle_timeout: defaults.idle_timeout,
            probe_interval: defaults.probe_interval,
            max_pending_count: defaults.max_pending_count,
            connector: Arc::new(TcpConnector),
        }
    }
}
