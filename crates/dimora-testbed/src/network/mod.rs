//! Link shaping in user space: delay, jitter, bandwidth, packet loss and silent partitions.
//!
//! A [`Topology`] decides what happens to the data on each link. One of two backends moves it:
//!
//! - TCP proxies in the runner relay the nodes' byte streams, and need nothing of the host. A bank's
//!   connection is then relayed inside its load generator, which saves two sockets and four system
//!   calls per request.
//! - A packet network forwards IP packets between TUN devices. Only it can lose data.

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
pub use packets::{ForwarderStatistics, enter_namespace, get_packet_address};
pub use partition::{Partition, Reachability};
pub use proxy::connect_tcp;
pub use relay::relay_connection;
pub use shaper::Shaper;
pub use topology::{Impairment, Topology};
