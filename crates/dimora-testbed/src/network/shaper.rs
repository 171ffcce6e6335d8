//! A topology together with the backend that applies it.

use std::net::SocketAddr;
use std::sync::Arc;

use super::{ForwarderStatistics, PacketNetwork, Proxies, Topology, get_packet_address};

pub enum Backend {
    Proxies(Proxies),
    Packets(PacketNetwork),
}

pub struct Shaper {
    pub topology: Arc<Topology>,
    pub backend: Backend,
}

impl Shaper {
    /// Returns the address at which node `source` reaches node `target`, which listens on `port`.
    pub fn get_route(&self, source: usize, target: usize, port: u16) -> Option<SocketAddr> {
        match &self.backend {
            Backend::Proxies(proxies) => proxies.get_address(source, target),
            Backend::Packets(_) => {
                (source != target).then(|| (get_packet_address(source, target), port).into())
            }
        }
    }

    pub fn get_forwarder_statistics(&self) -> Option<ForwarderStatistics> {
        match &self.backend {
            Backend::Proxies(_) => None,
            Backend::Packets(network) => Some(network.get_statistics()),
        }
    }
}
