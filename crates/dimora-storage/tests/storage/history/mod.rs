//! The accounts' entries, and their rebuild after a loss.

mod large_chunks;
pub mod losses;
mod migration;
mod pruned_rebuild;
mod queries;
pub mod read_errors;
mod write_interval;
