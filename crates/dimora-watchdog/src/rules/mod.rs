//! The rules that keep state of their own. `bank_latency` is in [`crate::banks`].

pub mod lag;
pub mod liveness;
pub mod overtake;
pub mod throughput;
