//! Connects the banks of one region to the nodes over shaped links.

use std::io;
use std::sync::Arc;

use dimora_transport::{BoxedStream, Channel, ConnectFuture, Connector, Endpoint};

use crate::network::{Link, LinkConditions, Reachability, connect_tcp, relay_connection};
use crate::scenario::Network;

const PIPE_BYTES: usize = 256 << 10;

pub struct RegionConnector {
    region: usize,
    /// By node: the link to it, and the link from it.
    links: Vec<[Arc<Link>; 2]>,
}

impl RegionConnector {
    pub fn new(network: &Network, region: usize) -> Arc<Self> {
        let build_link = |source: usize, target: usize| {
            let rtt = network.rtt_ms[source][target].as_milliseconds()
                + network.bank_rtt_ms.as_milliseconds();
            let jitter = network.jitter_ms.as_milliseconds() / 2;
            Link::new(LinkConditions {
                delay: rtt / 2,
                jitter,
                ..LinkConditions::default()
            })
        };
        let node_regions = network.get_node_regions().into_iter();
        let links =
            node_regions.map(|other| [build_link(region, other), build_link(other, region)]);
        Arc::new(Self {
            region,
            links: links.collect(),
        })
    }

    pub fn set_reachability(&self, reachability: &Reachability) {
        for (node, [forward, backward]) in self.links.iter().enumerate() {
            forward.update_conditions(|it| {
                it.is_blocked = !reachability.can_bank_send(self.region, node)
            });
            backward.update_conditions(|it| {
                it.is_blocked = !reachability.can_bank_receive(self.region, node)
            });
        }
    }
}

impl Connector for RegionConnector {
    fn connect<'a>(&'a self, endpoint: &'a Endpoint, _channel: Channel) -> ConnectFuture<'a> {
        Box::pin(async move {
            let address = endpoint.address.parse().map_err(io::Error::other)?;
            let [forward, backward] = self.links[endpoint.node.index()].clone();
            forward.cross().await;
            let server = connect_tcp(address).await;
            backward.cross().await;
            let (server, (client, relay_end)) = (server?, tokio::io::duplex(PIPE_BYTES));
            tokio::spawn(
                async move { relay_connection(relay_end, server, &forward, &backward).await },
            );
            Ok(Box::new(client) as BoxedStream)
        })
    }
}
