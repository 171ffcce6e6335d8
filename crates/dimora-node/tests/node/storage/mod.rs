//! A node's stored blocks and history.

mod backups;
mod maintenance;
mod pruned_history;
pub mod retention;
mod unagreed_blocks;
