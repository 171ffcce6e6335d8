//! Link shaping in user space: delay, jitter, bandwidth, loss, reordering and silent partitions.
//!
//! A [`Topology`] decides what happens to the data on each link. One of two forwarders moves it:
//!
//! - [`Proxies`] relay the nodes' sockets, and need nothing of the host. A bank's connection is then
//!   relayed inside its load generator, which saves two sockets and four system calls per request.
//! - A [`PacketNetwork`] forwards IP packets, also between hosts, and needs TUN devices.

mod datagram_relay;
mod event_loop;
mod link;
mod packets;
mod partition;
mod proxy;
mod relay;
mod shaper;
#[cfg(test)]
mod tests;
mod topology;

pub use event_loop::{EventLoop, sleep_until};
pub use packets::{
    ForwarderStatistics, PacketNetwork, Tunnels, enter_namespace, get_packet_address,
};
pub use partition::{Partition, Reachability};
pub use proxy::{Proxies, connect_tcp};
pub use relay::relay_connection;
pub use shaper::{Backend, Shaper};
pub use topology::{Impairment, NetworkState, Topology};
