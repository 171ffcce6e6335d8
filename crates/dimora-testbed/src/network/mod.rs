//! Link shaping in user space: delay, jitter, bandwidth and silent partitions on byte streams.
//!
//! Traffic between nodes passes through TCP proxies in the runner. A bank's connection is shaped
//! inside its load generator, which saves two sockets and four system calls per request.

mod event_loop;
mod link;
mod partition;
mod proxy;
mod relay;
#[cfg(test)]
mod tests;

pub use event_loop::{EventLoop, sleep_until};
pub use link::{Link, LinkConditions};
pub use partition::{Partition, Reachability};
pub use proxy::{PeerNetwork, connect_tcp};
pub use relay::relay_connection;
