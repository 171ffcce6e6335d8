//! Connects the banks of one region to the nodes over shaped links.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use dimora_transport::{BoxedStream, Channel, ConnectFuture, Connector, Endpoint, TcpConnector};

use crate::network::{Topology, connect_tcp, get_packet_address, relay_connection};

const PIPE_BYTES: usize = 256 << 10;

/// Relays each connection in this process.
pub struct RelayConnector {
    pub topology: Arc<Topology>,
    /// The banks' endpoint in `topology`.
    pub source: usize,
}

/// Dials the address that leads through the runner's packet network.
pub struct PacketConnector {
    /// The banks' endpoint in that network.
    pub source: usize,
}

fn parse_address(endpoint: &Endpoint) -> io::Result<SocketAddr> {
    endpoint.address.parse().map_err(io::Error::other)
}

impl Connector for RelayConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, _channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            let address = parse_address(endpoint)?;
            let [forward, backward] = self
                .topology
                .get_link_pair(self.source, endpoint.node.index());
            forward.cross().await;
            let server = connect_tcp(address).await;
            backward.cross().await;
            let server = server?;
            let (client, relay_end) = tokio::io::duplex(PIPE_BYTES);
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
