//! Assigns a scenario's nodes and banks to the machines.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, ensure};

use super::timetable::Slot;
use super::{MachineArguments, Shaping};
use crate::load::{BankPlacement, BankRoute};
use crate::local::Layout;
use crate::network::{Backend, PacketNetwork, Shaper, Topology, Tunnels};
use crate::scenario::Action;

/// Node N listens on the first port plus N, and endpoint N's tunnel this far above that.
const TUNNEL_PORT_OFFSET: usize = 100;
/// Many packets share one datagram, which saves system calls.
const LARGE_DATAGRAM_BYTES: usize = 32 << 10;
/// Real links that lose packets must lose them one at a time, so nothing may be fragmented.
const ETHERNET_DATAGRAM_BYTES: usize = 1472;

/// Returns the IPv4 address of each machine, in index order.
pub fn resolve_hosts(arguments: &MachineArguments) -> Result<Vec<IpAddr>> {
    let resolve_host = |host: &String| {
        let addresses = (host.as_str(), 0).to_socket_addrs();
        let mut addresses = addresses.with_context(|| format!("cannot resolve host {host:?}"))?;
        let address = addresses.find(SocketAddr::is_ipv4);
        Ok(address
            .with_context(|| format!("host {host:?} has no IPv4 address"))?
            .ip())
    };
    let hosts = arguments.node_hosts.iter().chain(&arguments.bank_hosts);
    hosts.map(resolve_host).collect()
}

pub fn build_layout(arguments: &MachineArguments, hosts: &[IpAddr], slot: &Slot) -> Result<Layout> {
    let (scenario, node_host_count) = (&slot.scenario, arguments.node_hosts.len());
    let (network, is_shaped, max_datagram_bytes) = match arguments.shaping {
        Shaping::All => (
            scenario.get_network(),
            scenario.needs_link_shaping(),
            LARGE_DATAGRAM_BYTES,
        ),
        Shaping::Events => (
            scenario.get_network().remove_conditions(),
            scenario.has_action(Action::changes_network),
            ETHERNET_DATAGRAM_BYTES,
        ),
    };
    let placement = BankPlacement {
        route: match is_shaped {
            true => BankRoute::Packets,
            false => BankRoute::Direct { region: None },
        },
        machine_count: arguments.bank_hosts.len(),
        machine_index: arguments.index.checked_sub(node_host_count),
    };
    let (node_count, group_count) = (scenario.node_count(), placement.count_groups(scenario));
    ensure!(
        node_count + group_count <= TUNNEL_PORT_OFFSET,
        "{node_count} nodes and {group_count} groups of banks exceed {TUNNEL_PORT_OFFSET} endpoints"
    );
    // By endpoint.
    let machines: Vec<_> = (0..node_count)
        .map(|node| node % node_host_count)
        .chain((0..group_count).map(|group| node_host_count + group % placement.machine_count))
        .collect();
    let get_address = |endpoint: usize, port_offset: usize| {
        let port = arguments.first_port + (port_offset + endpoint) as u16;
        SocketAddr::new(hosts[machines[endpoint]], port)
    };
    let list_local = |count| (0..count).filter(|endpoint| machines[*endpoint] == arguments.index);
    let start_shaper = || {
        let topology = Topology::new(&network, group_count);
        let tunnels = Tunnels {
            addresses: (0..machines.len())
                .map(|endpoint| get_address(endpoint, TUNNEL_PORT_OFFSET))
                .collect(),
            max_datagram_bytes,
        };
        let endpoints: Vec<_> = list_local(machines.len()).collect();
        let packets = PacketNetwork::start(topology.clone(), &endpoints, Some(tunnels))?;
        let backend = Backend::Packets(packets);
        anyhow::Ok(Shaper { topology, backend })
    };
    Ok(Layout {
        load_start: slot.get_load_start(),
        key_seed: slot.compute_id(),
        addresses: (0..node_count).map(|node| get_address(node, 0)).collect(),
        listen_host: Ipv4Addr::UNSPECIFIED,
        local_nodes: list_local(node_count).collect(),
        shaper: is_shaped.then(start_shaper).transpose()?,
        placement,
        _port_reservations: Vec::new(),
    })
}
