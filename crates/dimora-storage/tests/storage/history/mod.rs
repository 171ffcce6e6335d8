//! The accounts' entries, and their rebuild after a loss.

pub mod losses;
mod pruned_rebuild;
mod write_interval;
