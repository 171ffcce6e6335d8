//! A node's stored blocks and history.

mod backups;
mod maintenance;
mod pruned_history;
mod refilling;
mod retention;
mod unagreed_blocks;
