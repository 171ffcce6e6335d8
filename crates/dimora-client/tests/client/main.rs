//! The client against mock nodes that lie.

mod feeds;
mod history_queries;
mod mock;
mod receipts;
mod statements;
mod timeouts;
mod updates;
