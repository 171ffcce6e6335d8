//! Account statements, balances and feeds.

mod cursors;
mod periods;
pub mod pruned_entries;
mod selections;
