//! Where the nodes of a run listen, which of them this host runs, and what shapes their links.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use dimora_types::Digest;
use tokio::net::TcpSocket;

use crate::load::{BankPlacement, BankRoute};
use crate::network::{Backend, PacketNetwork, Proxies, Shaper, Topology};
use crate::scenario::Scenario;

/// An estimate.
const PRELOADED_IDS_PER_S: u64 = 10_000_000;

pub struct Layout {
    /// All keys are derived from it.
    pub key_seed: Digest,
    /// When the load is expected to start. The ages of preloaded ids count from it.
    pub load_start: SystemTime,
    /// By node. These addresses bypass the shaper.
    pub addresses: Vec<SocketAddr>,
    pub listen_host: Ipv4Addr,
    pub local_nodes: Vec<usize>,
    pub shaper: Option<Shaper>,
    pub placement: BankPlacement,
    /// Bound and not listening, so that no other socket takes a port while its node is down.
    pub _port_reservations: Vec<TcpSocket>,
}

fn reserve_port() -> Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

impl Layout {
    /// With `uses_packets`, the process must have a network namespace of its own.
    pub fn place_on_this_host(scenario: &Scenario, uses_packets: bool) -> Result<Self> {
        let reservations: Vec<_> = (0..scenario.node_count())
            .map(|_| reserve_port())
            .collect::<Result<_>>()?;
        let addresses: Vec<_> = reservations
            .iter()
            .map(TcpSocket::local_addr)
            .collect::<Result<_, _>>()?;
        let network = scenario.get_network();
        let topology = Topology::new(&network, network.region_count());
        let (backend, route, listen_host) = if uses_packets {
            let endpoints: Vec<_> = (0..topology.endpoint_count()).collect();
            let backend =
                Backend::Packets(PacketNetwork::start(topology.clone(), &endpoints, None)?);
            (Some(backend), BankRoute::Packets, Ipv4Addr::UNSPECIFIED)
        } else if scenario.needs_link_shaping() {
            let proxies =
                Proxies::start(&topology, &addresses).context("cannot start the link proxies")?;
            let backend = Backend::Proxies(proxies);
            (Some(backend), BankRoute::Relayed, Ipv4Addr::LOCALHOST)
        } else {
            let route = BankRoute::Direct { region: None };
            (None, route, Ipv4Addr::LOCALHOST)
        };
        Ok(Self {
            key_seed: Digest(rand::random()),
            load_start: SystemTime::now()
                + Duration::from_secs(scenario.cluster.preloaded_id_count / PRELOADED_IDS_PER_S),
            addresses,
            listen_host,
            local_nodes: (0..scenario.node_count()).collect(),
            shaper: backend.map(|backend| Shaper { topology, backend }),
            placement: BankPlacement::place_on_this_host(route),
            _port_reservations: reservations,
        })
    }
}
