//! Carries real IP packets, so that the kernel's TCP sees loss and full queues.
//!
//! Each endpoint has a TUN device and a thread that forwards what the device receives. Endpoint `a`
//! talks to `b` from the local address 198.18.a.b to the remote address 198.19.b.a, which is routed
//! into the device of `a`. The forwarder exchanges 18 and 19 in both addresses, which changes no
//! checksum, and the packet arrives from 198.19.a.b at the local 198.18.b.a. One network namespace
//! therefore holds any number of endpoints.

mod forwarder;
mod namespace;

use std::fmt::Write;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use tun_rs::{DeviceBuilder, SyncDevice};

use self::forwarder::Forwarder;
pub use self::namespace::enter_namespace;
use self::namespace::run_ip_commands;
use super::topology::Topology;

/// The second bytes of the two halves of 198.18.0.0/15, the range for benchmarks of RFC 2544.
const LOCAL_PREFIX: u8 = 18;
const REMOTE_PREFIX: u8 = 19;
const ETHERNET_MTU: usize = 1500;
const DEVICE_QUEUE_PACKET_COUNT: usize = 20_000;
/// An endpoint's index is one byte of its addresses.
const MAX_ENDPOINT_COUNT: usize = 256;

#[derive(Debug)]
pub struct ForwarderStatistics {
    /// How long after its due time each packet was delivered.
    pub lateness_us: Histogram<u64>,
    pub packet_count: u64,
    /// By loss, a partition or a full queue.
    pub dropped_count: u64,
}

impl Default for ForwarderStatistics {
    fn default() -> Self {
        Self {
            lateness_us: Histogram::new(2).expect("a histogram has up to 5 significant digits"),
            packet_count: 0,
            dropped_count: 0,
        }
    }
}

/// What the forwarders share. Both lists are by endpoint.
struct Shared {
    devices: Vec<SyncDevice>,
    statistics: Vec<Mutex<ForwarderStatistics>>,
    is_stopped: AtomicBool,
}

/// Dropping it removes the devices, and with them their routes.
pub struct PacketNetwork {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

fn build_address(prefix: u8, endpoint: usize, peer: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, prefix, endpoint as u8, peer as u8)
}

/// Returns the address at which the endpoint `source` reaches `target`.
pub fn get_packet_address(source: usize, target: usize) -> Ipv4Addr {
    build_address(REMOTE_PREFIX, target, source)
}

fn create_device(topology: &Topology, endpoint: usize, lacks_bbr: bool) -> Result<SyncDevice> {
    let device = DeviceBuilder::new().mtu(ETHERNET_MTU as u16).build_sync();
    let device =
        device.context("cannot create a TUN device, which needs access to /dev/net/tun")?;
    device.set_nonblocking(true)?;
    let name = device.name()?;
    let mut commands = format!("link set {name} up txqueuelen {DEVICE_QUEUE_PACKET_COUNT}\n");
    let algorithm = if lacks_bbr { "lock cubic" } else { "cubic" };
    for (peer, _) in topology.list_links(endpoint) {
        let local = build_address(LOCAL_PREFIX, endpoint, peer);
        let remote = get_packet_address(endpoint, peer);
        // A host that defaults to BBR would hide what loss does on a stock kernel.
        writeln!(
            commands,
            "address add {local}/32 dev {name}\n\
             route add {remote}/32 dev {name} src {local} congctl {algorithm}"
        )?;
    }
    run_ip_commands(&commands)?;
    Ok(device)
}

impl PacketNetwork {
    pub fn start(topology: &Topology, lacks_bbr: bool) -> Result<Self> {
        let endpoint_count = topology.endpoint_count();
        ensure!(
            endpoint_count <= MAX_ENDPOINT_COUNT,
            "the scenario has {endpoint_count} nodes and regions, and packets support {MAX_ENDPOINT_COUNT}"
        );
        let devices =
            (0..endpoint_count).map(|endpoint| create_device(topology, endpoint, lacks_bbr));
        let mut network = Self {
            shared: Arc::new(Shared {
                devices: devices.collect::<Result<_>>()?,
                statistics: (0..endpoint_count).map(|_| Mutex::default()).collect(),
                is_stopped: AtomicBool::new(false),
            }),
            threads: Vec::new(),
        };
        for endpoint in 0..endpoint_count {
            let forwarder = Forwarder::new(network.shared.clone(), topology, endpoint);
            let builder = thread::Builder::new().name("forwarder".to_owned());
            network.threads.push(builder.spawn(|| forwarder.run())?);
        }
        Ok(network)
    }

    /// Returns the sums of all forwarders since the last call.
    pub fn take_statistics(&self) -> ForwarderStatistics {
        let mut total = ForwarderStatistics::default();
        for statistics in &self.shared.statistics {
            let statistics = std::mem::take(&mut *statistics.lock());
            total.lateness_us += statistics.lateness_us;
            total.packet_count += statistics.packet_count;
            total.dropped_count += statistics.dropped_count;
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
