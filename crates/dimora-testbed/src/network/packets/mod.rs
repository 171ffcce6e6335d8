//! Carries real IP packets, so that the kernel's TCP sees loss, reordering and full queues.
//!
//! Each endpoint on this host has a TUN device and a thread that forwards what the device receives.
//! Endpoint `a` talks to `b` from the local address 198.18.a.b to the remote address 198.19.b.a,
//! which is routed into the device of `a`. The forwarder exchanges 18 and 19 in both addresses,
//! which changes no checksum, and the packet arrives from 198.19.a.b at the local 198.18.b.a. One
//! network namespace therefore holds any number of endpoints. Packets for an endpoint on another
//! host go there in UDP datagrams.

mod forwarder;
mod namespace;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rustix::net::sockopt::{set_socket_recv_buffer_size, set_socket_recv_buffer_size_force};
use tun_rs::{DeviceBuilder, SyncDevice};

use self::forwarder::Forwarder;
pub use self::namespace::enter_namespace;
use self::namespace::run_ip_commands;
use super::Topology;
use crate::histogram::Histogram;

/// The second bytes of the two halves of 198.18.0.0/15, the range for benchmarks of RFC 2544.
const LOCAL_PREFIX: u8 = 18;
const REMOTE_PREFIX: u8 = 19;
const ETHERNET_MTU: usize = 1500;
const DEVICE_QUEUE_PACKET_COUNT: usize = 20_000;
const TUNNEL_BUFFER_BYTES: usize = 32 << 20;

/// How the endpoints of other hosts are reached.
#[derive(Clone)]
pub struct Tunnels {
    /// By endpoint.
    pub addresses: Vec<SocketAddr>,
    /// The largest UDP payload. It also limits the MTU of the devices.
    pub max_datagram_bytes: usize,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ForwarderStatistics {
    /// How long after its due time each packet was forwarded.
    pub lateness: Histogram,
    pub packet_count: u64,
    /// By loss, a partition or a full queue.
    pub dropped_count: u64,
    pub tunnel_sent_count: u64,
    pub tunnel_received_count: u64,
}

impl ForwarderStatistics {
    pub fn merge(&mut self, other: &Self) {
        self.lateness.merge(&other.lateness);
        self.packet_count += other.packet_count;
        self.dropped_count += other.dropped_count;
        self.tunnel_sent_count += other.tunnel_sent_count;
        self.tunnel_received_count += other.tunnel_received_count;
    }
}

/// What the forwarders of one host share.
struct Shared {
    topology: Arc<Topology>,
    /// By endpoint, for those on this host.
    devices: BTreeMap<usize, SyncDevice>,
    tunnels: Option<Tunnels>,
    is_stopped: AtomicBool,
    statistics: Vec<Mutex<ForwarderStatistics>>,
}

/// Dropping it removes the devices, and with them their routes.
pub struct PacketNetwork {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

fn build_address(prefix: u8, endpoint: usize, peer: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, prefix, endpoint as u8 + 1, peer as u8 + 1)
}

/// Returns the address at which `source` reaches `target`.
pub fn get_packet_address(source: usize, target: usize) -> Ipv4Addr {
    build_address(REMOTE_PREFIX, target, source)
}

fn create_device(endpoint: usize, endpoint_count: usize, mtu: usize) -> Result<SyncDevice> {
    let device = DeviceBuilder::new().mtu(mtu as u16).build_sync().context(
        "cannot create a TUN device, which needs /dev/net/tun and the capability CAP_NET_ADMIN",
    )?;
    device.set_nonblocking(true)?;
    let name = device.name()?;
    let mut commands = format!("link set {name} up txqueuelen {DEVICE_QUEUE_PACKET_COUNT}\n");
    for peer in (0..endpoint_count).filter(|peer| *peer != endpoint) {
        let local = build_address(LOCAL_PREFIX, endpoint, peer);
        let remote = get_packet_address(endpoint, peer);
        // A host that defaults to BBR would hide what loss does on a stock kernel.
        writeln!(
            commands,
            "address add {local}/32 dev {name}\n\
             route add {remote}/32 dev {name} src {local} congctl lock cubic"
        )?;
    }
    run_ip_commands(&commands)?;
    Ok(device)
}

fn bind_tunnel(port: u16) -> Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))
        .with_context(|| format!("cannot bind UDP port {port}"))?;
    socket.set_nonblocking(true)?;
    // Only the host's root may exceed the kernel's limit. The report counts what a full buffer drops.
    set_socket_recv_buffer_size_force(&socket, TUNNEL_BUFFER_BYTES)
        .or_else(|_| set_socket_recv_buffer_size(&socket, TUNNEL_BUFFER_BYTES))?;
    Ok(socket)
}

impl PacketNetwork {
    /// `tunnels` is needed unless `local_endpoints` are all endpoints.
    pub fn start(
        topology: Arc<Topology>,
        local_endpoints: &[usize],
        tunnels: Option<Tunnels>,
    ) -> Result<Self> {
        let mtu = (tunnels.iter().map(|it| it.max_datagram_bytes)).fold(ETHERNET_MTU, usize::min);
        let endpoint_count = topology.endpoint_count();
        let mut devices = BTreeMap::new();
        for &endpoint in local_endpoints {
            devices.insert(endpoint, create_device(endpoint, endpoint_count, mtu)?);
        }
        let shared = Arc::new(Shared {
            topology,
            devices,
            tunnels,
            is_stopped: AtomicBool::new(false),
            statistics: (0..endpoint_count).map(|_| Mutex::default()).collect(),
        });
        let mut network = Self {
            shared: shared.clone(),
            threads: Vec::new(),
        };
        for &endpoint in local_endpoints {
            let port = (shared.tunnels.as_ref()).map(|it| it.addresses[endpoint].port());
            let socket = port.map(bind_tunnel).transpose()?;
            let forwarder = Forwarder::new(shared.clone(), endpoint, socket);
            let builder = thread::Builder::new().name("forwarder".to_owned());
            network.threads.push(builder.spawn(|| forwarder.run())?);
        }
        Ok(network)
    }

    pub fn get_statistics(&self) -> ForwarderStatistics {
        let mut total = ForwarderStatistics::default();
        for statistics in &self.shared.statistics {
            total.merge(&statistics.lock());
        }
        total
    }
}

impl Drop for PacketNetwork {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            // A panic of the thread has been printed already.
            let _ = thread.join();
        }
    }
}
