//! A topology together with the backend that applies it to the nodes' traffic.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};

use super::packets::{ForwarderStatistics, PacketNetwork, get_packet_address};
use super::proxy::Proxies;
use super::topology::Topology;
use crate::scenario::Scenario;

enum Backend {
    Proxies(Proxies),
    Packets(PacketNetwork),
}

/// Dropping it closes every proxy and removes every device.
pub struct Shaper {
    pub topology: Topology,
    backend: Backend,
}

impl Shaper {
    /// If the scenario needs packets, the process must have a network namespace of its own.
    pub fn start(scenario: &Scenario, node_addresses: &[SocketAddr]) -> Result<Self> {
        let topology = Topology::new(&scenario.get_network());
        let backend = if scenario.needs_packets() {
            Backend::Packets(PacketNetwork::start(
                &topology,
                scenario.get_network().lacks_bbr,
            )?)
        } else {
            let proxies = Proxies::start(&topology, node_addresses);
            Backend::Proxies(proxies.context("cannot start the link proxies")?)
        };
        Ok(Self { topology, backend })
    }

    /// Returns the address at which node `source` reaches node `target`, which listens on `port`,
    /// or `None` if they are equal.
    pub fn get_route(&self, source: usize, target: usize, port: u16) -> Option<SocketAddr> {
        match &self.backend {
            Backend::Proxies(proxies) => proxies.get_address(source, target),
            Backend::Packets(_) => {
                (source != target).then(|| (get_packet_address(source, target), port).into())
            }
        }
    }

    /// Returns the IP address on which a node must listen.
    pub fn get_listen_host(&self) -> Ipv4Addr {
        match self.backend {
            Backend::Proxies(_) => Ipv4Addr::LOCALHOST,
            // Each of the node's links has its own local address, all inside the namespace.
            Backend::Packets(_) => Ipv4Addr::UNSPECIFIED,
        }
    }

    /// Returns what the forwarders have counted since the last call, or `None` for proxies.
    pub fn take_forwarder_statistics(&self) -> Option<ForwarderStatistics> {
        match &self.backend {
            Backend::Proxies(_) => None,
            Backend::Packets(network) => Some(network.take_statistics()),
        }
    }
}
