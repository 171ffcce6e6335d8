//! The client against mock nodes that lie.

mod cursors;
mod details;
mod feeds;
mod forks;
mod history_queries;
mod mock;
mod periods;
mod receipts;
mod statements;
mod timeouts;
mod updates;
