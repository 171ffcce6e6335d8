//! Connects the banks of one group to the nodes over shaped links.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use dimora_transport::{BoxedStream, Channel, ConnectFuture, Connector, Endpoint, TcpConnector};

use crate::network::{Topology, connect_tcp, get_packet_address, relay_connection};

const PIPE_BYTES: usize = 256 << 10;

/// Relays each connection in this process.
pub struct RelayConnector {
    pub topology: Arc<Topology>,
    /// The group's endpoint in `topology`.
    pub source: usize,
}

/// Dials the address that leads through the packet network.
pub struct PacketConnector {
    pub source: usize,
}

fn parse_address(endpoint: &Endpoint) -> io::Result<SocketAddr> {
    endpoint.address.parse().map_err(io::Error::other)
}

impl Connector for RelayConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, _channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            let target = endpoint.node.index();
            let forward = self.topology.get_link(self.source, target).clone();
            let backward = self.topology.get_link(target, self.source).clone();
            forward.cross().await;
            let server = connect_tcp(parse_address(endpoint)?).await;
            backward.cross().await;
            let (server, (client, relay_end)) = (server?, tokio::io::duplex(PIPE_BYTES));
            tokio::spawn(
                async move { relay_connection(relay_end, server, &forward, &backward).await },
            );
            Ok(Box::new(client) as BoxedStream)
        })
    }
}

impl Connector for PacketConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            let host = get_packet_address(self.source, endpoint.node.index());
            let routed = Endpoint {
                address: format!("{host}:{}", parse_address(endpoint)?.port()),
                ..endpoint.clone()
            };
            TcpConnector.connect(&routed, channel).await
        })
    }
}
