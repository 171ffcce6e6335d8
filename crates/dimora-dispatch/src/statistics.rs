//! What a client reports about its own connections.

use dimora_types::NodeId;
use serde::Serialize;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ClientStatistics {
    /// The node that new requests go to, or the first of a busy bank's nodes.
    pub entry_node: NodeId,
    /// The number of nodes that share the new requests.
    pub entry_node_count: usize,
    pub pending_count: usize,
    /// Whether the client can reach f+2 nodes without a handshake. It opens those connections
    /// within a few seconds of its first receipt.
    pub has_standby_connections: bool,
    /// The number of times that a request was sent again, to any node.
    pub resend_count: u64,
    /// The number of connections that were established.
    pub connection_count: u64,
    /// The number of times that the client moved away from a node.
    pub move_count: u64,
    /// The most recent of those moves, oldest first.
    pub slow_nodes: Vec<SlowNodeReport>,
}

/// A node that served this bank worse than another node did. It does not show intent.
#[derive(Clone, Debug, Serialize)]
pub struct SlowNodeReport {
    pub node: NodeId,
    pub reason: String,
}
