//! The measurements that keep state from one poll to the next. Those of banks are in [`crate::banks`].

pub mod late_time;
pub mod overtake;
pub mod reachability;
pub mod takeover;
pub mod throughput;
pub mod worst_latencies;
