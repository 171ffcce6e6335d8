//! A node's stored blocks and history.

mod maintenance;
mod pruned_history;
mod unagreed_blocks;
