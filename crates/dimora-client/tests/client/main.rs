//! The client against mock nodes that lie.

mod feeds;
mod history_queries;
mod mock;
mod receipts;
mod statement_exports;
mod statements;
mod timeouts;
mod updates;
