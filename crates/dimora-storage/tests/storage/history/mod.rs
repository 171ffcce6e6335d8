//! The accounts' entries, and their rebuild after a loss.

mod large_chunks;
pub mod losses;
pub mod migration;
mod pruned_rebuild;
pub mod queries;
pub mod read_errors;
mod write_interval;
