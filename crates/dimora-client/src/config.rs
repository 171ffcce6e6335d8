//! The settings of one client.

use std::sync::Arc;
use std::time::Duration;

use dimora_dispatch::DispatchConfig;
use dimora_transport::{Connector, TcpConnector};
use dimora_types::{NodeId, Submitter};

/// The defaults suit round trips of up to about 100 ms between nodes.
#[derive(Clone)]
pub struct ClientConfig {
    /// The key's owner, for a key that was registered after the cluster file was written.
    pub submitter: Option<Submitter>,
    /// The bank's region, as the cluster file spells it. Its nodes are tried first.
    pub region: Option<String>,
    /// The node to try first, whatever its region.
    pub entry_node: Option<NodeId>,
    /// The time after which a request fails with [`ClientError::Timeout`](crate::ClientError).
    pub timeout: Duration,
    /// The time after which a request fails early if f+1 nodes are down or have no quorum.
    /// `None` keeps retrying until `timeout`.
    pub unavailable_timeout: Option<Duration>,
    /// The age at which f+1 other nodes are asked where an unanswered request is. It grows up to
    /// fourfold while the cluster is slow through every node.
    pub resend_delay: Duration,
    /// The limit on the TCP connection and the TLS handshake together. It triples after failures,
    /// and grows while the client's own timer runs late.
    pub connect_timeout: Duration,
    /// The time without a request after which the connections are closed.
    pub idle_timeout: Duration,
    /// For how long requests may arrive faster than the nodes give credit, before the excess fails with
    /// [`ClientError::Overloaded`](crate::ClientError). `None` queues them until `timeout`.
    pub overload_timeout: Option<Duration>,
    /// The limit on unanswered requests. Further ones fail at once, and are not sent.
    pub max_pending_count: usize,
    /// Opens the byte streams that TLS runs over. Replace it to go through a proxy.
    pub connector: Arc<dyn Connector>,
}

impl Default for ClientConfig {
    fn default() -> Self {
        let defaults = DispatchConfig::default();
        Self {
            submitter: None,
            region: None,
            timeout: defaults.timeout,
            unavailable_timeout: defaults.unavailable_timeout,
            resend_delay: defaults.resend_delay,
            connect_timeout: defaults.connect_timeout,
            idle_timeout: defaults.idle_timeout,
            overload_timeout: defaults.overload_timeout,
            max_pending_count: defaults.max_pending_count,
            entry_node: defaults.entry_node,
            connector: Arc::new(TcpConnector),
        }
    }
}

impl ClientConfig {
    pub(crate) fn to_dispatch_config(&self) -> DispatchConfig {
        DispatchConfig {
            timeout: self.timeout,
            unavailable_timeout: self.unavailable_timeout,
            resend_delay: self.resend_delay,
            connect_timeout: self.connect_timeout,
            idle_timeout: self.idle_timeout,
            overload_timeout: self.overload_timeout,
            max_pending_count: self.max_pending_count,
            entry_node: self.entry_node,
        }
    }
}
